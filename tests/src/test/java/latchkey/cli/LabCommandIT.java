package latchkey.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import latchkey.client.Client;
import latchkey.client.HttpsTransport;
import latchkey.config.ClusterFolder;
import latchkey.config.LabFile;
import latchkey.config.StoreConfig;
import latchkey.lab.Lab;
import latchkey.runtime.Patience;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The lab's commands, each in its own process, on one lab that outlives them. */
@Timeout(300)
class LabCommandIT {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @TempDir static Path temporary;
  private static Path dir;
  private static Lab lab;

  @BeforeAll
  static void up() throws Exception {
    dir = temporary.resolve("a lab");
    succeeds(
        "up",
        "--servers",
        "2,1,1",
        "--devices",
        "100",
        "--jobs",
        "3",
        "--wan-rtt",
        "10ms",
        "--brief");
    lab = Lab.open(dir);
  }

  @AfterAll
  static void down() throws Exception {
    succeeds("down");

    assertThat(Launcher.processesIn(temporary)).isEmpty();
    assertThat(runDir("east-store-0-0")).doesNotExist();
    assertThat(lab("start", "west-server-0").output()).contains("is down");
  }

  @Test
  void labJsonDescribesWhatWasAskedFor() {
    LabFile file = lab.file();

    assertThat(file.regions()).map(region -> region.servers().size()).containsExactly(2, 1, 1);
    assertThat(file.devices()).hasSize(100);
    assertThat(file.jobs()).hasSize(3);
    assertThat(Path.of(file.region("east").stores().getFirst().dataDir())).isNotEmptyDirectory();
    assertThat(LabFile.in(dir)).content().contains("\"admin_key\"", "\"totp_secret\"");
  }

  @Test
  void aCutRegionSaysSoUntilItIsHealed() throws Exception {
    succeeds("cut", "central");
    awaitState("central", "cut");
    awaitState("west", "current");

    succeeds("heal", "central");
    awaitState("central", "current");
  }

  @Test
  void onlyARebootLosesThePromiseRecord() throws Exception {
    String member = "west-store-0-1";
    Path runDir = runDir(member);

    succeeds("kill", member);
    assertThat(lab.pid(member)).isEmpty();
    assertThat(runDir).isNotEmptyDirectory();

    succeeds("kill", "--reboot", member);
    assertThat(runDir).doesNotExist();

    succeeds("start", member);
    assertThat(lab.pid(member)).isPresent();
  }

  @Test
  void aServerStopsOnSigtermAndComesBackOnItsPorts() throws Exception {
    String server = "west-server-1";
    ProcessHandle.of(lab.pid(server).orElseThrow()).orElseThrow().destroy();
    Patience.await(PATIENCE, () -> lab.pid(server).isEmpty(), () -> "the server runs on");
    assertThat(lab.log(server)).content().contains("has stopped");

    succeeds("start", server);
    succeeds("pause", server);
    succeeds("resume", server);
    lab.awaitServing(List.of(server), PATIENCE);
  }

  @Test
  void aSecondCopyOfAServerStopsBeforeItTouchesTheAuditLog() throws Exception {
    Path config = new ClusterFolder(dir).config("east-server-0");

    Launcher.Result second = Launcher.run(temporary, "server", "--config", config);

    assertThat(second.status()).isOne();
    assertThat(second.output()).contains("is in use by another running server");
  }

  @Test
  void everyGroupHasALeader() {
    List<String> witness =
        lab.file().region("east").stores().stream().map(LabFile.Member::id).toList();
    List<String> directory =
        lab.file().regions().stream().map(region -> region.directory().id()).toList();

    for (List<String> group : List.of(witness, directory)) {
      assertThat(Patience.awaitValue(PATIENCE, () -> lab.leader(group), () -> "no leader"))
          .isIn(group);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "west, slow-disk --sync-ms -1",
    "central, starve --cpu-share 0.002",
    "east, isolate --from peers --one-way"
  })
  void aLeaderWithAHandicapIsReplaced(String region, String fault) throws Exception {
    List<String> witness =
        lab.file().region(region).stores().stream().map(LabFile.Member::id).toList();
    String old = Patience.awaitValue(PATIENCE, () -> lab.leader(witness), () -> "no leader");
    List<String> others = witness.stream().filter(id -> !id.equals(old)).toList();

    succeeds((fault + " " + old).split(" "));
    Patience.awaitValue(PATIENCE, () -> lab.leader(others), () -> old + " still leads");
    succeeds("mend", old);

    awaitState(region, "current");
  }

  @Test
  void aMistakeGetsOneLineAndChangesNothing() throws Exception {
    assertThat(lab("kill", "east-server-0", "north-server-0"))
        .isEqualTo(new Launcher.Result(1, "latchkey: the lab has no process north-server-0\n"));
    assertThat(lab("cut", "north").output()).contains("not north").hasLineCount(1);
    assertThat(lab("starve", "east-server-0", "--cpu-share", "5").output())
        .contains("from 0.001 to 1")
        .hasLineCount(1);
    assertThat(lab("isolate", "east-server-0", "--from", "devices").output())
        .contains("servers, peers or all")
        .hasLineCount(1);
    assertThat(lab("up").output()).contains("a lab is running").hasLineCount(1);
    assertThat(lab.pid("east-server-0")).isPresent();
  }

  private static void awaitState(String region, String state) throws IOException {
    try (var transport = new HttpsTransport(Path.of(lab.file().ca()), 1)) {
      var api = URI.create(lab.file().region(region).servers().getFirst().api());
      var client = new Client(transport, List.of(api));
      Patience.await(
          PATIENCE,
          () -> client.status().join().state().equals(state),
          () -> region + " is not " + state);
    }
  }

  private static Path runDir(String member) throws IOException {
    return StoreConfig.read(new ClusterFolder(dir).config(member)).runDir();
  }

  private static void succeeds(String... arguments) throws Exception {
    Launcher.Result result = lab(arguments);
    assertThat(result.status()).as(result.output()).isZero();
  }

  private static Launcher.Result lab(String... arguments) throws Exception {
    var all = new ArrayList<Object>(List.of("lab"));
    all.addAll(List.of(arguments));
    all.addAll(List.of("--dir", dir));
    return Launcher.run(temporary, all.toArray());
  }
}
