package latchkey.cli;

import static latchkey.lab.demo.TestFleet.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import latchkey.client.Client;
import latchkey.config.LabFile;
import latchkey.lab.Lab;
import latchkey.lab.LabOptions;
import latchkey.lab.demo.TestFleet;
import latchkey.runtime.Patience;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A responder shuts a job out of a cut region, and marks whole groups, with the real commands. */
class LocalLockIT {
  private static final String SHOW = "show version";

  @TempDir Path dir;

  @Test
  void aLockInACutIsLocalAndIsSavedOrHeldAfterTheHeal() throws Exception {
    try (Lab lab = Lab.up(dir, new LabOptions().servers(1).set("staleness_ceiling", "25s"));
        var fleet = new TestFleet(lab.file())) {
      var operator = new Operator(lab, dir);
      LabFile.Device router = fleet.device("west-ios-0");
      Path estate =
          Files.writeString(
              dir.resolve("team.yaml"),
              """
          principals:
            - {name: job-1, kind: job, admin_rights: [revoke]}
            - {name: job-5, kind: job, admin_rights: [inventory]}
            - {name: job-2, kind: job, groups: [operator, vendors]}
            - {name: job-3, kind: job, groups: [operator, vendors]}
            - {name: job-6, kind: job, groups: [interns]}
          """);
      Path responder = Files.writeString(dir.resolve("key"), lab.file().jobs().get(1).key());
      operator.run("apply", estate, "--lab", dir);
      assertThat(inWest(1, "lock", "ghost", "job-0", "device:gone"))
          .contains("has no principal:ghost, device:gone.");
      assertThat(inWest(1, "revoke", "group:none", "group:vendors", "ghost"))
          .contains("has no group:none, principal:ghost.");
      assertThat(inWest(1, "unlock", "group:vendors")).contains("An unlock names each subject");
      assertThat(inWest(0, "revoke", "group:vendors"))
          .contains("Saved", "principal:job-2 principal:job-3", "latchkey lock job-2 job-3");
      assertThat(fleet.logIn("job-2", router, "tty1")).isEqualTo("yes");
      aRetryGetsItsFirstAnswerWhoeverHasJoinedTheGroup(operator);

      lab.cut("west");
      assertThat(inWest(3, "lock", "job-2")).contains("latchkey lock --here");
      assertThat(inWest(1, "login", "engineer-0"))
          .contains("The code may be spent", "No code signs in here", "lock --here");
      assertThat(fleet.run("job-2", router, "tty1", SHOW)).isEqualTo("yes");
      assertThat(inWest(1, "lock", "--here", "ghost", "device:gone"))
          .contains("ghost, device:gone.");
      assertThat(inWest(0, "lock", "--here", "job-0", "device:west-ios-1", "--key-file", responder))
          .contains("Locked in west only")
          .doesNotContain("Saved");
      operator.run("lock", "job-1", "--lab", dir, "--region", "east", "--no-report");
      assertThat(removeAsTheSync(lab, "west-ios-1")).contains("west does not answer");
      assertThat(inWest(0, "lock", "--here", "group:vendors", "--json", "--reason", "ticket 7"))
          .contains("\"local\"", "\"west\"", "principal:job-3");
      assertThat(fleet.run("job-2", router, "tty1", SHOW)).isNotEqualTo("yes");

      Client west = fleet.client(router);
      Patience.await(
          PATIENCE, () -> west.status().join().state().equals("stale"), () -> "not stale");
      assertThat(inWest(3, "lock", "job-4")).contains("latchkey lock --here");
      assertThat(inWest(0, "lock", "--here", "job-4")).contains("Locked in west only");

      lab.heal("west");
      Patience.await(
          PATIENCE,
          () -> west.localLocks(lab.file().adminKey()).join().locks().size() == 2,
          () -> "the admin's locks were never saved");
      assertThat(inWest(0, "status"))
          .contains("local locks: 2")
          .containsPattern("on principal:job-0 in west, by sign-in:.*:job-1 at .*: held");
      assertThat(fleet.run("job-2", router, "tty1", SHOW)).isEqualTo("no (locked)");
      assertThat(inWest(0, "get", "locks")).containsPattern("principal:job-0 +local:west");
      assertThat(removeAsTheSync(lab, "west-ios-1")).contains("remove the locked device");
      assertThat(removeAsTheSync(lab, "west-eos-0")).contains("1 removed");
      operator.run("unlock", "job-0", "--lab", dir, "--region", "east");
      assertThat(inWest(0, "audit", "--event", "local_lock", "--user", "job-2"))
          .contains("ticket 7");
      assertThat(inWest(0, "audit", "--event", "mark", "--json").lines())
          .filteredOn(record -> record.contains("local_lock"))
          .anyMatch(record -> record.contains("\"asked\""))
          .filteredOn(record -> !record.contains("\"asked\""))
          .hasSize(4);
      assertThat(fleet.logIn("job-0", router, "tty2")).isEqualTo("yes");

      assertThat(fleet.logIn("job-0", fleet.device("west-junos-0"), "")).isEqualTo("yes");
      Path leaver = Files.writeString(dir.resolve("leaver.yaml"), "remove: {principals: [job-0]}");
      assertThat(inWest(0, "apply", leaver)).contains("revoke principal:job-0", "west-junos-0");
    }
  }

  private void aRetryGetsItsFirstAnswerWhoeverHasJoinedTheGroup(Operator operator)
      throws Exception {
    Object[] revoke = {"revoke", "group:interns", "--retry", "0123456789abcdef", "--no-report"};
    String first = inWest(0, revoke);
    assertThat(first).contains("Saved", "principal:job-6").doesNotContain("job-7");
    String joiner = "principals: [{name: job-7, kind: job, groups: [interns]}]";
    operator.run("apply", Files.writeString(dir.resolve("joiner.yaml"), joiner), "--lab", dir);
    assertThat(inWest(0, revoke)).isEqualTo(first);
  }

  private String removeAsTheSync(Lab lab, String device) throws IOException, InterruptedException {
    Path key = Files.writeString(dir.resolve("sync.key"), lab.file().jobs().get(5).key());
    Path file = Files.writeString(dir.resolve("sync.yaml"), "remove: {devices: [" + device + "]}");
    return Launcher.run(dir, "apply", file, "--lab", dir, "--region", "east", "--key-file", key)
        .output();
  }

  private String inWest(int exitCode, Object... words) throws IOException, InterruptedException {
    Object[] all =
        Stream.concat(Stream.of(words), Stream.of("--lab", dir, "--region", "west")).toArray();
    Launcher.Result result = Launcher.run(dir, all);
    assertThat(result.status()).as(result.output()).isEqualTo(exitCode);

    return result.output();
  }
}
