package latchkey.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.ZstdInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import latchkey.api.AuditQuery;
import latchkey.api.AuditReply;
import latchkey.api.ChangeReply;
import latchkey.api.ChangesRequest;
import latchkey.api.Json;
import latchkey.api.ListReply;
import latchkey.api.PrincipalSpec;
import latchkey.audit.Records;
import latchkey.client.Client;
import latchkey.config.LabFile;
import latchkey.lab.Folders;
import latchkey.lab.Lab;
import latchkey.lab.LabOptions;
import latchkey.lab.demo.TestFleet;
import latchkey.runtime.Patience;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** P13 and {@code latchkey audit}, with real processes and disks. */
class AuditIT {
  @TempDir static Path dir;
  private static Lab lab;
  private static TestFleet fleet;

  @BeforeAll
  static void start() throws IOException {
    lab =
        Lab.up(
            dir.resolve("lab"),
            new LabOptions().brief().servers(1).set("audit_retention", "36500d"));
    fleet = new TestFleet(lab.file());
  }

  @AfterAll
  static void stop() {
    fleet.close();
    lab.close();
  }

  @Test
  void recordsOutliveTheirServerAndThenEachMemberInTurn() throws Exception {
    LabFile.Device device = fleet.device("east-ios-0");
    for (int port = 0; port < 10; port++) {
      assertThat(fleet.logIn("job-0", device, "tty" + port)).isEqualTo("yes");
    }
    destroy("east-server-0");
    List<JsonNode> found = withoutSecondCopies(search("--user JOB-0 --device east-ios-0"));
    assertThat(found).hasSize(20);
    assertThat(found.stream().map(it -> it.get("time").asString()).toList()).isSorted();

    List<String> members =
        lab.file().regions().get(2).stores().stream().map(it -> it.id()).toList();
    for (String member : members) {
      for (JsonNode record : found) {
        Patience.await(
            TestFleet.PATIENCE,
            () ->
                members.stream().filter(id -> copiesOf(id).contains(record.toString())).count()
                    >= 2,
            () -> record + " is not on two members");
      }
      destroy(member);
      Patience.await(
          TestFleet.PATIENCE, () -> Files.exists(copies(member)), () -> member + " did not start");
      run(0, "status --wait 60");
    }
    assertThat(withoutSecondCopies(search("--user job-0 --device east-ios-0"))).isEqualTo(found);
  }

  @Test
  void anEditIsFoundByItsPrincipalAndItsValuesCanBeAppliedAgain() throws Exception {
    Client client = fleet.client(fleet.device("central-ios-0"));
    String admin = TestFleet.signIn(client, lab.file().adminKey());
    Function<String, ChangeReply> put =
        values -> {
          var spec = Json.readReply(values.getBytes(UTF_8), PrincipalSpec.class);
          return client
              .apply(
                  admin,
                  ChangesRequest.upserting(
                      Client.newRequestId(), List.of(spec), List.of(), List.of(), List.of()))
              .join();
        };
    String job = "{\"name\": \"mallory\", \"kind\": \"job\", \"admin\": false}";
    assertThat(put.apply(job).diff().added()).isOne();
    assertThat(put.apply(job.replace("false", "true")).diff().changed()).isOne();

    JsonNode promotion = search("--user mallory --event edit").getLast();
    assertThat(promotion.get("changed").asString()).isEqualTo("admin");
    assertThat(promotion.get("sign_in").asString()).endsWith(":admin");
    assertThat(put.apply(promotion.get("after").asString()).diff().unchanged()).isOne();
    assertThat(put.apply(promotion.get("before").asString()).diff().changed()).isOne();
    assertThat(search("--device west-ios-0 --event edit"))
        .singleElement()
        .asString()
        .doesNotContain(fleet.device("west-ios-0").secret());
  }

  @Test
  void loginsGoOnAndAreRecordedWhicheverDiskHangs() throws Exception {
    LabFile.Device device = fleet.device("central-ios-0");
    var disks = new ArrayList<>(List.of("central-server-0"));
    List<String> members =
        lab.file().regions().get(1).stores().stream().map(it -> it.id()).toList();
    String leader = lab.leader(members).orElseThrow();
    members.stream().filter(id -> !id.equals(leader)).forEach(disks::add);
    for (String id : disks) {
      lab.slowDisk(id, -1);
      assertThat(fleet.logIn("job-2", device, id)).isEqualTo("yes");
      lab.slowDisk(id, 0);
    }
    assertThat(search("--user job-2 --event redeem"))
        .allMatch(it -> it.has("roles") && it.path("took_ms").asLong(-1) >= 0)
        .map(it -> it.get("port").asString())
        .isEqualTo(disks);
  }

  @Test
  void theEarlierReleasesFilesAreFoundByTimeAndInPagesAndTheirTextStaysText() throws Exception {
    var lines = new StringBuilder();
    long dayMs = Instant.parse("2026-03-01T00:00:00Z").toEpochMilli();
    for (int hour = 0; hour < 48; hour++) {
      String fields = Records.command("Old", "gone-1") + ",\"command\":\"a \\u001B[2J\\u202E\\n\"";
      lines
          .append(Records.unnumbered("west-server-9", dayMs + hour * 3_600_000L, fields))
          .append('\n');
    }
    String secret = Records.command("older", "gone-2") + ",\"command\":\"enable secret hunter2\"";
    lines.append(Records.unnumbered("west-server-9", dayMs + 48 * 3_600_000L, secret)).append('\n');
    Path file = Files.writeString(dir.resolve("old"), lines);
    Files.move(file, lab.auditDir("west-server-0").resolve("audit-000000001.jsonl"));

    Client client = fleet.client(fleet.device("central-ios-0"));
    String admin = TestFleet.signIn(client, lab.file().adminKey());
    var query = new AuditQuery("old", null, null, null, null);
    Patience.await(
        TestFleet.PATIENCE,
        () -> client.audit(admin, query, null, 99).join().records().size() == 48,
        () -> "the old file is not searchable");
    AuditReply first = client.audit(admin, query, null, 40).join();
    AuditReply rest = client.audit(admin, query, first.next(), 40).join();
    assertThat(Stream.concat(first.records().stream(), rest.records().stream()))
        .hasSize(48)
        .doesNotHaveDuplicates();
    assertThat(rest.next()).isNull();
    assertThat(client.audit(admin, query, "junk", 1).handle((_, failure) -> failure).join())
        .hasMessageContaining("'after' must be");

    assertThat(run(0, "audit --device gone-1 --since 2026-03-02 --until 2026-03-02T02:00+01:00"))
        .isEqualTo(
            "2026-03-02T00:00:00.000Z west-server-9 account device=gone-1 user=Old"
                + " command=\"a \\u001B[2J\\u202E\\n\"\n");
    assertThat(run(0, "audit --device gone-1 --since 1h")).isEqualTo("No records found.\n");
    assertThat(run(2, "audit --since yesterday")).contains("give a time like");
    assertThat(run(0, "audit --device gone-2"))
        .contains("enable secret [secret]")
        .doesNotContain("hunter2");
    assertThat(search("--command hunter")).isEmpty();
    assertThat(search("--command ^ENABLE.+secret")).hasSize(1);
    assertThat(run(0, "audit --event search_audit")).doesNotContain("hunter");

    var byCommand = new AuditQuery(null, null, null, null, null, "^a \\x1b", null);
    first = client.audit(admin, byCommand, null, 40).join();
    assertThat(first.records()).hasSize(40);
    assertThat(client.audit(admin, byCommand, first.next(), 40).join().records())
        .isEqualTo(rest.records());
    assertThat(run(0, "audit --device gone-1 --csv")).startsWith("\uFEFFtime,").hasLineCount(49);
    assertThat(run(0, "audit --device gone-1 --outcome ok --csv")).hasLineCount(1);
    assertThat(run(1, "audit --csv --json")).contains("not both");
  }

  @Test
  void aMarkIsFoundByItsAuthorAndAnUnknownEventIsAnError() throws Exception {
    run(0, "revoke job-9 --no-report");

    assertThat(run(0, "audit --user admin --event mark"))
        .containsPattern("subject=principal:job-9 .*sign_in=\\S+:admin");
    assertThat(run(1, "audit --event login")).contains("no such event", "redeem");
  }

  @Test
  void accessAtAnEarlierTimeIsWhatWasListedThen() throws Exception {
    Path key = Files.writeString(dir.resolve("job-5.key"), lab.file().jobs().get(5).key());
    var saved = new LinkedHashMap<Instant, Map<String, String>>();
    saveAccess(saved);
    apply(
        """
        roles: [{name: night, privilege: 15, rules: [{permit: reload}]}]
        devices: [{name: past-1, address: 192.0.2.77, platform: ios, region: west, groups: [past], secret: a-long-and-random-secret-1}]
        principals: [{name: carol, kind: engineer, groups: [owls]}]
        grants:
          - {name: owls, principal_groups: [owls], device_groups: [past], role: night}
          - {name: named, principals: [carol], devices: [west-ios-0], role: night}
          - {name: asking, principals: [job-5], devices: [west-ios-0], role: night, on_request: {approvers: [admin], longest: 4h}}
        """);
    saveAccess(saved);
    String asked =
        run(0, "request --role night --device west-ios-0 --for 2h --reason x --key-file " + key);
    String id = asked.replaceFirst("(?s).*?(req-\\w+).*", "$1");
    saveAccess(saved);
    run(0, "approve " + id);
    run(0, "lock carol");
    saveAccess(saved);
    assertThat(saved.lastEntry().getValue().get("job-5")).contains(id);
    run(0, "deny " + id);
    run(0, "unlock carol");
    saveAccess(saved);
    apply(
        "remove: {principals: [carol], devices: [past-1], grants: [owls, named, asking], roles: [night]}");
    saveAccess(saved);

    for (var then : saved.entrySet()) {
      for (var listing : then.getValue().entrySet()) {
        assertThat(access(listing.getKey() + " --at " + then.getKey()))
            .as("%s", then.getKey())
            .isEqualTo(listing.getValue());
      }
    }
    Instant second = List.copyOf(saved.keySet()).get(1);
    assertThat(run(0, "access device:west-ios-0 --at " + second))
        .containsPattern("(?m)^job-5 .* night *$");
    assertThat(run(0, "access carol --at " + second)).contains("past-1");
    assertThat(run(1, "access job-5 --at " + second + " --key-file " + key))
        .contains("Only an admin");
    assertThat(run(1, "access job-5 --at 2999-01-01")).contains("future");
  }

  private static void apply(String yaml) throws Exception {
    run(0, "apply " + Files.writeString(dir.resolve("change.yaml"), yaml));
  }

  private static void saveAccess(Map<Instant, Map<String, String>> saved) throws Exception {
    saved.put(
        Instant.now(),
        Map.of("job-5", access("job-5"), "device:west-ios-0", access("device:west-ios-0")));
  }

  /** What a listing of now and one of the past both have. */
  private static String access(String words) throws Exception {
    var query = new HashMap<String, String>();
    String[] parts = words.split(" --at ", -1);
    query.put(
        parts[0].startsWith("device:") ? "device" : "principal", parts[0].replace("device:", ""));
    if (parts.length > 1) {
      query.put("at", parts[1]);
    }
    Client client = fleet.client(fleet.device("west-ios-0"));
    ListReply page =
        client
            .list(TestFleet.signIn(client, lab.file().adminKey()), "access", query, null, 1000)
            .join();
    return page.records().stream()
        .filter(it -> it.has("privilege"))
        .map(
            it ->
                List.of(
                    it.path("name"),
                    it.path("privilege"),
                    it.path("roles"),
                    it.path("grants"),
                    it.path("status").path("locked")))
        .toList()
        .toString();
  }

  /** A lab's servers keep four closed files. */
  @Test
  void aServersOldestFilesGoOnceMembersHoldThemAndExpiredOnesAreNotCopied() throws Exception {
    Path folder = lab.auditDir("central-server-0");
    for (int number = 1; number <= 7; number++) {
      long timeMs = number == 7 ? Instant.parse("1900-01-01T00:00:00Z").toEpochMilli() : number;
      String line = Records.unnumbered("central-server-9", timeMs, Records.command("aged", "r1"));
      Path file = Files.writeString(dir.resolve("aged"), line + '\n');
      Files.move(file, folder.resolve("audit-00000000" + number + ".jsonl"));
    }
    Patience.await(
        TestFleet.PATIENCE,
        () -> {
          List<String> names =
              List.of(folder.toFile().list((_, name) -> name.startsWith("audit-")));
          return names.size() <= 4
              && names.stream().allMatch(it -> it.matches(".*[3-6].jsonl.zst"));
        },
        () -> "the folder has " + List.of(folder.toFile().list()));
    assertThat(search("--user aged --since 1800-01-01")).hasSize(6);
  }

  @Test
  void onlyAnAdminSearchesAndACutRegionIsNamed() throws Exception {
    Path key = Files.writeString(dir.resolve("key"), lab.file().jobs().get(4).key());
    assertThat(run(1, "audit --key-file " + key)).contains("Only an admin");
    lab.cut("east");
    try {
      assertThat(run(4, "audit --event search_audit --region west"))
          .contains("outcome=not_admin", "east did not answer");
    } finally {
      lab.heal("east");
      run(0, "status --wait 60");
    }
  }

  private static void destroy(String id) {
    lab.kill(List.of(id), false);
    Folders.delete(lab.auditDir(id));
    lab.start(List.of(id));
    if (id.contains("server")) {
      lab.awaitServing(List.of(id), TestFleet.PATIENCE);
    }
  }

  private static Path copies(String member) {
    return lab.auditDir(member).resolve("copies/audit.jsonl");
  }

  private static String copiesOf(String member) {
    var text = new StringBuilder();
    try (var files = Files.newDirectoryStream(copies(member).getParent(), "audit*.{jsonl,zst}")) {
      for (Path file : files) {
        try (var raw = Files.newInputStream(file);
            var in = file.toString().endsWith(".zst") ? new ZstdInputStream(raw) : raw) {
          text.append(new String(in.readAllBytes(), UTF_8));
        }
      }
      return text.toString();
    } catch (IOException e) {
      return "";
    }
  }

  /**
   * Only a record that was recovered from the shard may repeat another, and it may be the older.
   */
  private static List<JsonNode> withoutSecondCopies(List<JsonNode> records) {
    Function<JsonNode, List<JsonNode>> deed = it -> List.of(it.path("event"), it.path("token"));
    var seen = new HashSet<List<JsonNode>>();
    records.stream().filter(it -> !it.has("recovered_from")).map(deed).forEach(seen::add);
    return records.stream()
        .filter(it -> !it.has("recovered_from") || seen.add(deed.apply(it)))
        .toList();
  }

  private static List<JsonNode> search(String filters) throws Exception {
    return run(0, "audit --json " + filters).lines().map(JsonMapper.shared()::readTree).toList();
  }

  private static String run(int exit, String line) throws Exception {
    Object[] words = (line + " --lab " + dir.resolve("lab")).split(" ", -1);
    Launcher.Result result = Launcher.run(dir, words);
    assertThat(result.status()).as("%s: %s", line, result.output()).isEqualTo(exit);
    return result.output();
  }
}
