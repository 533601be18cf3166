package latchkey.drill.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalLong;
import latchkey.drill.workload.Fault.Action;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadFileTest {
  private static final Path STORM = Path.of("src/test/resources/workloads/cut-and-storm.json");
  private static final Path DISKS = Path.of("src/test/resources/workloads/lost-disks.json");

  @TempDir Path dir;

  @Test
  void scaleMultipliesRatesFleetAndMarksButNotTimes() {
    Workload workload = WorkloadFile.read(STORM, 0.5, OptionalLong.of(77));

    assertThat(workload.seed()).isEqualTo(77);
    assertThat(workload.fleet()).isEqualTo(new Workload.Fleet(300, 60, 20, 1000));
    assertThat(workload.sessionsPerS()).isEqualTo(30);
    assertThat(workload.revocationsPerS()).isEqualTo(2);
    assertThat(workload.faults().getFirst().count()).isEqualTo(200);
    assertThat(workload.faults().getFirst().atS()).isEqualTo(7);
    assertThat(workload.durationS()).isEqualTo(60);
  }

  @Test
  void everyFullSizeWorkloadCanBeRead() throws IOException {
    try (var files = Files.newDirectoryStream(Path.of("bench"), "*.json")) {
      assertThat(files.iterator())
          .toIterable()
          .contains(Path.of("bench/crowd-storm.json"))
          .allMatch(file -> WorkloadFile.read(file, 1, OptionalLong.empty()).sessionsPerS() > 0);
    }
  }

  @Test
  void aTinyScaleKeepsEveryPlatformAndRole() {
    assertThat(WorkloadFile.read(STORM, 0.0001, OptionalLong.empty()).fleet())
        .isEqualTo(new Workload.Fleet(42, 4, 4, 1));
  }

  @Test
  void onlyALostDiskRebootsByDefault() {
    var faults = WorkloadFile.read(DISKS, 1, OptionalLong.empty()).faults();

    assertThat(faults.getFirst())
        .extracting(Fault::action, Fault::reboot, Fault::lengthS)
        .containsExactly(Action.KILL, false, 3.0);
    assertThat(faults.get(2))
        .extracting(Fault::action, Fault::reboot, Fault::lengthS)
        .containsExactly(Action.WIPE, true, 0.0);
  }

  @Test
  void aHalfFailureTakesItsOwnKeysAndLastsUntilItIsUndone() throws IOException {
    assertThat(firstFault("\"slow_disk\", \"sync_ms\": -1"))
        .extracting(Fault::syncMs, Fault::lengthS)
        .containsExactly(-1L, Double.POSITIVE_INFINITY);
    assertThat(firstFault("\"isolate\", \"from\": \"peers\", \"one_way\": true"))
        .extracting(Fault::from, Fault::oneWay)
        .containsExactly(Optional.of(Fault.Side.PEERS), true);
    assertThat(firstFault("\"starve\", \"cpu_share\": 0.05").cpuShare()).isEqualTo(0.05);

    assertThatThrownBy(() -> firstFault("\"slow_disk\", \"sync_ms\": -0.5"))
        .hasMessageContaining("sync_ms must be -1");
    assertThatThrownBy(() -> firstFault("\"starve\", \"cpu_share\": 0"))
        .hasMessageContaining("cpu_share must be at least");
    assertThatThrownBy(() -> firstFault("\"isolate\""))
        .hasMessageContaining("lacks the key \"from\"");
  }

  private Fault firstFault(String action) throws IOException {
    String fault = "{\"at_s\": 1, \"region\": 0, \"role\": \"store\", \"do\": " + action + "},";
    String text = Files.readString(STORM).replace("\"faults\": [", "\"faults\": [" + fault);
    Path file = Files.writeString(dir.resolve("w.json"), text);
    return WorkloadFile.read(file, 1, OptionalLong.empty()).faults().getFirst();
  }

  @Test
  void aFileSavedOnWindowsReadsLikeACleanOne() throws IOException {
    Path saved =
        Files.writeString(
            dir.resolve("w.json"), "\uFEFF" + Files.readString(STORM).replace("\n", "\r\n"));

    assertThat(WorkloadFile.read(saved, 1, OptionalLong.empty()))
        .isEqualTo(WorkloadFile.read(STORM, 1, OptionalLong.empty()));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "jump_host_share"       | "jumphost_share"       | has the unknown key "jumphost_share"
          "sessions_per_s": 60,   | ''                     | lacks the key "sessions_per_s"
          "sessions_per_s": 60    | "sessions_per_s": "60" | sessions_per_s must be a number from 0
          "accounting_share": 0.7 | "accounting_share": 70 | accounting_share must be a number from 0 to 1
          "warmup_s": 5           | "warmup_s": 60         | warmup_s must be below duration_s
          "p99": 40               | "p99": 4               | commands_per_session has a p99 below its median
          [0.5, 0.3, 0.2]         | [0.5, 0.5]             | region_share must have three numbers
          "jobs": 40              | "jobs": 0              | fleet needs jobs
          "cut_region"            | "cut"                  | faults[1].do must be one of [cut_region,
          "cut_region"            | "overload"             | faults[1].do is measured, not caused
          "peer": 2               | "peer": 1              | faults[6] cuts a region from itself
          "region": 2             | "region": 3            | faults[0].region must be a number from 0 to 2
          "seed": 2,              | "seed": 2              | w.json:4:
          "seed": 2,              | "seed": 2, "seed": 3,  | Duplicate
          """)
  void anErrorNamesItsPlaceAndCause(String good, String bad, String complaint) throws IOException {
    Path file =
        Files.writeString(dir.resolve("w.json"), Files.readString(STORM).replace(good, bad));

    assertThatThrownBy(() -> WorkloadFile.read(file, 1, OptionalLong.empty()))
        .hasMessageStartingWith(file.toString())
        .hasMessageContaining(complaint);
  }
}
