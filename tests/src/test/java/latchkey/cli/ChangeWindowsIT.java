package latchkey.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import latchkey.config.LabFile;
import latchkey.lab.Lab;
import latchkey.lab.LabOptions;
import latchkey.lab.demo.TestFleet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** Rights for a time, by an admin's grant and by a request, with the real commands. */
class ChangeWindowsIT {
  private static final String SHOW = "show version";
  private static final String ESTATE =
      """
      principals:
        - {name: job-1, kind: job, groups: [night]}
        - {name: job-2, kind: job, groups: [night]}
        - {name: job-3, kind: job, groups: [vendor]}
        - {name: job-4, kind: job, groups: [vendor]}
      roles:
        - {name: change, privilege: 15, rules: [{permit: ".*"}]}
      grants:
        - name: night
          principal_groups: [night]
          device_groups: ["*"]
          role: change
          on_request: {approver_groups: [night], longest: 4h}
        - {name: here, principals: [job-4], devices: [west-ios-0], role: change, from_addresses: [0.0.0.0/0]}
        - {name: away, principals: [job-4], devices: [west-ios-1], role: change, from_addresses: ["2001:db8::/32"]}
      """;

  @TempDir Path dir;
  private Lab lab;
  private TestFleet fleet;

  @Test
  void rightsBeginAndEnd() throws Exception {
    try (Lab started = Lab.up(dir, new LabOptions().brief().servers(1));
        var devices = new TestFleet(started.file())) {
      lab = started;
      fleet = devices;
      apply(0, ESTATE);
      assertThat(fleet.logIn("job-4", fleet.device("west-ios-0"), "tty4")).isEqualTo("yes");
      assertThat(fleet.logIn("job-4", fleet.device("west-ios-1"), "tty4")).startsWith("no");
      aSecondPersonApprovesAndEndsARequest();
      slipsAreRefused();
      aWindowClosesAndAnotherOpensInsideACut();
    }
  }

  private void aSecondPersonApprovesAndEndsARequest() throws Exception {
    LabFile.Device router = fleet.device("west-ios-0");
    assertThat(request(1, 3, "1h")).contains("No one grant");
    assertThat(request(1, 1, "5h")).contains("4h");
    String id =
        JsonMapper.shared().readTree(request(0, 1, "1h")).at("/diff/entries/0/name").asString();
    assertThat(as(1, 1, "token", router.name())).contains("role");
    assertThat(as(1, 1, "approve", id)).contains("their own");
    assertThat(as(1, 3, "approve", id)).contains("no approver");
    assertThat(as(0, 3, "requests")).doesNotContain(id);
    assertThat(as(0, 2, "requests")).containsPattern(id + " +pending +job-1 .* CHG-7");

    as(0, 2, "approve", id, "--retry", "0123456789abcdef");
    as(0, 2, "approve", id, "--retry", "0123456789abcdef");
    assertThat(fleet.logIn("job-1", router, "tty1")).isEqualTo("yes");
    assertThat(as(0, 1, "access")).contains(router.name(), id).doesNotContain("west-ios-1");
    assertThat(as(0, 1, "whoami")).contains("on request for up to 4h", id);
    String exported = run(0, "export");
    assertThat(exported).contains("on_request").doesNotContain(id);
    assertThat(apply(0, exported, "--prune", "grants")).contains("0 added, 0 changed, 0 removed");
    assertThat(fleet.run("job-1", router, "tty1", SHOW)).isEqualTo("yes");

    as(0, 2, "deny", id);
    assertThat(fleet.run("job-1", router, "tty1", SHOW)).isEqualTo("no (no_role)");
    assertThat(run(0, "audit", "--event", "edit", "--user", "job-1").lines())
        .filteredOn(record -> record.contains(id) && record.contains("CHG-7"))
        .hasSize(3);
  }

  private void slipsAreRefused() throws Exception {
    String grant = "grants: [{name: g, role: change, device_groups: ['*'], principals: %s}]";
    assertThat(apply(1, grant.formatted("[ghost]"))).contains("no principal ghost");
    assertThat(apply(1, grant.formatted("[job-3], until: 2031-01-01T05:00:00"))).contains("offset");
    assertThat(apply(1, grant.formatted("[job-3], from_addresses: []"))).contains("is empty");
    assertThat(apply(1, grant.formatted("[job-3], until: "))).contains("until");
  }

  private void aWindowClosesAndAnotherOpensInsideACut() throws Exception {
    LabFile.Device first = fleet.device("west-ios-0");
    LabFile.Device second = fleet.device("west-ios-1");
    Instant edge = Instant.now().plusSeconds(25);
    apply(
        0,
        """
        grants:
          - {name: early, principals: [job-3], devices: [west-ios-0], role: change, until: %s}
          - {name: late, principals: [job-3], devices: [west-ios-1], role: change, from: %1$s}
        """
            .formatted(edge));
    assertThat(fleet.logIn("job-3", first, "tty3")).isEqualTo("yes");
    assertThat(fleet.run("job-3", first, "tty3", SHOW)).isEqualTo("yes");
    String spare = fleet.mint("job-3", first);
    assertThat(
            run(3, "policy", "explain", "job-3", second.name(), SHOW, "--at", edge.minusMillis(1)))
        .contains("another time");
    assertThat(run(0, "policy", "explain", "job-3", second.name(), SHOW, "--at", edge))
        .contains("late");

    lab.cut("west");
    Thread.sleep(Duration.between(Instant.now(), edge.plusSeconds(2)));
    assertThat(fleet.run("job-3", first, "tty3", SHOW)).isEqualTo("no (no_role)");
    assertThat(fleet.logIn("job-3", first, "tty5", spare)).startsWith("no");
    assertThat(fleet.logIn("job-3", second, "tty3")).isEqualTo("yes");
    assertThat(fleet.run("job-3", second, "tty3", SHOW)).isEqualTo("yes");
  }

  private String request(int exitCode, int job, String time) throws Exception {
    return as(
        exitCode,
        job,
        "request",
        "--role=change",
        "--device=west-ios-0",
        "--for=" + time,
        "--reason=CHG-7",
        "--json");
  }

  private String apply(int exitCode, String yaml, Object... options) throws Exception {
    Object[] command = {"apply", Files.writeString(dir.resolve("change.yaml"), yaml)};
    return run(exitCode, with(command, options));
  }

  private String as(int exitCode, int job, Object... words) throws Exception {
    Path key = Files.writeString(dir.resolve("job.key"), lab.file().jobs().get(job).key());
    return run(exitCode, with(words, "--key-file", key));
  }

  private String run(int exitCode, Object... words) throws Exception {
    var result = Launcher.run(dir, with(words, "--lab", dir, "--region", "west"));
    assertThat(result.status()).as(result.output()).isEqualTo(exitCode);
    return result.output();
  }

  private static Object[] with(Object[] words, Object... more) {
    var all = new ArrayList<>(List.of(words));
    all.addAll(List.of(more));
    return all.toArray();
  }
}
