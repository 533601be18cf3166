package latchkey.interop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import latchkey.api.TokenReply;
import latchkey.cli.Launcher;
import latchkey.client.Client;
import latchkey.client.HttpsTransport;
import latchkey.config.LabFile;
import latchkey.lab.Lab;
import latchkey.lab.LabOptions;
import latchkey.lab.demo.TestFleet;
import latchkey.runtime.Patience;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Platforms that a running lab gets from files alone, as scapy and radclient meet them. */
class PlatformsIT {
  private static final Path EXAMPLE = Path.of("examples/platform.yaml");
  private static final String SCRIPTS = "tests/src/test/resources/interop/";
  private static final String SECRET = "only-for-this-example";
  private static final String ACME = "127.251.0.1";
  private static final String[] LIST = {"service=acme-cli", "cmd=list", "cmd-arg=ports | only up"};

  @TempDir static Path dir;
  private static Lab lab;
  private static LabFile.Server server;
  private static HttpsTransport transport;
  private static Client client;

  @BeforeAll
  static void startLab() throws Exception {
    Tool.SCAPY.require();
    Tool.RADCLIENT.require();
    lab = Lab.up(dir.resolve("lab"), new LabOptions().servers(1));
    server = lab.file().region("west").servers().getFirst();
    transport = new HttpsTransport(Path.of(lab.file().ca()), 1);
    client = new Client(transport, List.of(URI.create(server.api())));
  }

  @AfterAll
  static void stopLab() {
    try (var _ = lab;
        var _ = transport) {
      // Closes whichever of them started.
    }
  }

  @Test
  void anInventedPlatformLogsInAndIsRevokedOverTacacsWhateverIsDoneToItsRecord() throws Exception {
    String job = newJob("over-tacacs");
    TokenReply first = mint(job, "acme-1");
    assertThat(scapy(job, "pap", first.token())).isEqualTo("pass");
    assertThat(scapy(job, "authorize", "service=acme-cli"))
        .isEqualTo("pass add acme-level=3 acme-view=ports");
    assertThat(scapy(job, "start", "task_id=1", "start_time=1", "cmd=session opened"))
        .isEqualTo("success");
    assertThat(scapy(job, "authorize", LIST)).isEqualTo("pass add");
    assertThat(scapy(job, "authorize", "service=acme-cli", "cmd=list | only up | keep x"))
        .isEqualTo("fail");

    change("revoke", first.id());
    assertThat(scapy(job, "authorize", LIST)).isEqualTo("fail");

    String example = Files.readString(EXAMPLE);
    for (String refused :
        List.of(
            example.replace("line: shared", "line: unasked"), "remove: {platforms: [acme-os]}")) {
      assertThat(latchkey("apply", file(refused)).status()).as(refused).isNotZero();
    }
    change("apply", file(example.replace("[keep]", "[keep, send]")));
    assertBarredBesideANewLogin(job);

    // The device leaves, the platform comes back with other lines, and all is then as it was.
    String elsewhere = example.replace("platform: acme-os, region", "platform: eos, region");
    change("apply", file(elsewhere));
    change("apply", file(example.replace("line: shared", "line: unasked")));
    assertThat(scapy(job, "pap", mint(job, "acme-1").token())).isEqualTo("pass");
    assertThat(scapy(job, "authorize", LIST)).isEqualTo("fail");
    change("apply", file(elsewhere.replace("line: shared", "line: unasked")));
    change("apply", EXAMPLE);
    assertBarredBesideANewLogin(job);

    assertThat(scapy(job, "stop", "task_id=1", "stop_time=9", "cmd=session closed by peer"))
        .isEqualTo("success");
    assertThat(latchkey("logins", "--user", job).output()).doesNotContain(first.id());
  }

  private static void assertBarredBesideANewLogin(String job) throws IOException {
    TokenReply next = mint(job, "acme-1");
    assertThat(next.user()).startsWith(job + "+");
    assertThat(scapy(job, "pap", mint(job, "acme-1").token())).isEqualTo("fail");
    assertThat(scapy(next.user(), "pap", next.token())).isEqualTo("pass");
    assertThat(scapy(next.user(), "authorize", LIST)).isEqualTo("pass add");
    assertThat(scapy(job, "authorize", LIST)).isEqualTo("fail");
  }

  @Test
  void andOverRadius() throws Exception {
    String job = newJob("over-radius");
    Process port = Tool.SCAPY.start(List.of(SCRIPTS + "scapy_disconnect.py", ACME, SECRET));
    try (var printed = port.inputReader()) {
      String withPort = "disconnect_port: " + printed.readLine() + ", secret:";
      change("apply", file(Files.readString(EXAMPLE).replace("secret:", withPort)));
      String unspent = mint(job, "acme-1").token();
      assertThat(radclient(ACME, job, mint(job, "acme-1").token()))
          .containsSubsequence(
              "Access-Accept", "Attr-26.32473.1 = 0x00000003", "Attr-26.32473.2 = 0x706f727473");

      change("revoke", job);

      assertThat(printed.lines()).contains("Disconnect-Request", "User-Name=b'" + job + "'");
      assertThat(radclient(ACME, job, unspent)).containsSubsequence("Access-Reject", "revoked");
    } finally {
      port.destroy();
    }
  }

  /** The names are from radclient's own dictionaries. */
  @Test
  void radclientReadsTheAttributesOfTheOtherShippedPlatforms() throws Exception {
    var attributes =
        new TreeMap<>(
            Map.of(
                "sros", "Timetra-Profile = \"acme-viewer\"",
                "vrp", "Huawei-Exec-Privilege = 3",
                "asa", "ASA-Privilege-Level = 3",
                "aoscx", "Aruba-Admin-Role = \"operators\"",
                "fortios", "Fortinet-Access-Profile = \"acme-viewer\"",
                "panos", "PaloAlto-Admin-Role = \"acme-viewer\"",
                "bigip", "F5-LTM-User-Info-1 = \"acme-viewer\""));
    var addresses = new TreeMap<String, String>();
    var devices = new StringBuilder("devices:\n");
    for (String platform : attributes.keySet()) {
      addresses.put(platform, "127.251.1." + (addresses.size() + 1));
      devices.append(
          "  - {name: %s, platform: %s, address: %s, region: west, groups: [acme], secret: %s}\n"
              .formatted(platform, platform, addresses.get(platform), SECRET));
    }
    change("apply", file(devices.toString()));
    String job = newJob("everywhere");

    for (String platform : attributes.keySet()) {
      assertThat(radclient(addresses.get(platform), job, mint(job, platform).token()))
          .containsSubsequence("Access-Accept", attributes.get(platform));
    }
  }

  @Test
  void anInventorySyncFindsTheEstatesOwnPlatformByName() throws Exception {
    assertThat(Launcher.run(dir, "new", "job", "sync", "--dir", dir).status()).isZero();
    String sync =
        Files.readString(dir.resolve("sync.yaml"))
            .replaceFirst("( +)kind:", "$1admin_rights: [inventory]\n$0");
    change("apply", file(sync + "\nplatforms: [{name: ios-switch, like: ios, line: shared}]"));
    Path export =
        Files.writeString(
            dir.resolve("export.csv"),
            "Name,IP Address,Platform,Region,Secret\ns1,192.0.2.1/24,IOS Switch,west,"
                + SECRET
                + "\n");

    assertThat(latchkey("apply", "--key-file", dir.resolve("sync.key"), export).output())
        .contains("\"platform\":\"ios-switch\"", "Saved");
  }

  /** It is in the group to which the example grants its role. */
  private static String newJob(String name) throws Exception {
    assertThat(Launcher.run(dir, "new", "job", name, "--groups", "noc", "--dir", dir).status())
        .isZero();
    change("apply", EXAMPLE, dir.resolve(name + ".yaml"));
    return name;
  }

  private static TokenReply mint(String job, String device) throws IOException {
    String key = Files.readString(dir.resolve(job + ".key")).strip();
    return client.mint(TestFleet.signIn(client, key), device).join();
  }

  private static Path file(String yaml) throws IOException {
    return Files.writeString(dir.resolve("change.yaml"), yaml);
  }

  /** Returns once the server has it. */
  private static void change(Object... arguments) throws Exception {
    Launcher.Result result = latchkey(arguments);
    Matcher saved = Pattern.compile("Saved at index (\\d+)").matcher(result.output());
    assertThat(saved.find()).as(result.output()).isTrue();
    long index = Long.parseLong(saved.group(1));
    Patience.await(
        TestFleet.PATIENCE, () -> client.status().join().markIndex() >= index, () -> "no change");
  }

  private static Launcher.Result latchkey(Object... arguments) throws Exception {
    var all = new ArrayList<>(List.of(arguments));
    all.addAll(List.of("--lab", dir.resolve("lab")));
    return Launcher.run(dir, all.toArray());
  }

  private static String scapy(String user, String verb, String... words) throws IOException {
    var arguments =
        new ArrayList<>(
            List.of(SCRIPTS + "scapy_client.py", server.tacacs(), ACME, SECRET, user, "cli", verb));
    arguments.addAll(List.of(words));
    return Tool.SCAPY.run("", arguments);
  }

  private static String radclient(String device, String user, String token) throws IOException {
    return Tool.RADCLIENT.run(
        "User-Name=%s,User-Password=%s,NAS-Port=7,Message-Authenticator=0x00,Packet-Src-IP-Address=%s\n"
            .formatted(user, token, device),
        List.of("-x", "-r1", "-t4", server.radius(), "auth", SECRET));
  }
}
