package latchkey.cli;

import static latchkey.lab.demo.TestFleet.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import latchkey.config.LabFile;
import latchkey.lab.Lab;
import latchkey.lab.LabOptions;
import latchkey.lab.demo.TestFleet;
import latchkey.runtime.Patience;
import latchkey.tacacs.AuthorizationReply.Status;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** West's members lose power while central is cut off, and an operator follows the runbook. */
class PowerLossIT {
  private static final String JOB = "job-0";

  @TempDir Path dir;

  @Test
  void devicesAndOperatorsAreToldAndAnOperatorsWordRestoresTheMajority() throws Exception {
    try (Lab lab = Lab.up(dir, new LabOptions().servers(1));
        var fleet = new TestFleet(lab.file())) {
      var operator = new Operator(lab, dir);
      LabFile.Region west = lab.file().region("west");
      String member = west.directory().id();
      var members = new ArrayList<>(List.of(member));
      west.stores().forEach(store -> members.add(store.id()));
      LabFile.Device plain = fleet.device("west-ios-0");
      LabFile.Device strict = fleet.device("west-ios-1");
      fleet.setNoFallback(strict);
      assertThat(fleet.logIn(JOB, strict, "tty1")).isEqualTo("yes");
      assertThat(fleet.authorize(JOB, strict, "tty1", "reload")).isEqualTo(Status.FAIL);

      // A server that was up before its witness has logged the same words once already.
      Patience.await(PATIENCE, () -> troubles(lab).isEmpty(), () -> troubles(lab));
      lab.cut("central");
      lab.kill(members, true);
      Patience.await(
          PATIENCE,
          () -> troubles(lab).contains("it has no lease, so it refuses. Its witness is silent"),
          () -> "the server never said that its witness is silent: " + troubles(lab));
      assertThat(fleet.authorize(JOB, plain, "tty1", "show version")).isEqualTo(Status.FAIL);
      assertThat(fleet.authorize(JOB, strict, "tty1", "show version")).isEqualTo(Status.ERROR);

      lab.start(members);
      awaitLog(lab, member, "an answer from central-directory, or 'latchkey vouch'");
      assertThat(operator.run("status", "--lab", dir))
          .contains("The directory has no majority", "latchkey vouch");

      int logged = read(lab.log("west-server-0")).length();
      Path config = dir.resolve(member).resolve("config.yaml");
      operator.run("vouch", "--config", config, "--reason", "the hall lost power");

      Patience.await(
          PATIENCE,
          () -> read(lab.log("west-server-0")).indexOf("is well again", logged) >= 0,
          () -> "west never became current");
      operator.run("revoke", "job-1", "--lab", dir);
      assertThat(fleet.run(JOB, strict, "tty1", "show version")).isEqualTo("yes");
      assertThat(lab.auditDir(member).resolve("audit.jsonl"))
          .content()
          .contains("\"vouch\"", "the hall lost power");
    }
  }

  /** What west's server has logged since it became unwell, or nothing if it is well again. */
  private static String troubles(Lab lab) {
    String log = read(lab.log("west-server-0"));
    int since = log.indexOf("is unwell: ", log.lastIndexOf("is well again"));
    return since < 0 ? "" : log.substring(since);
  }

  private static void awaitLog(Lab lab, String id, String words) {
    Patience.await(
        PATIENCE, () -> read(lab.log(id)).contains(words), () -> id + " never logged: " + words);
  }

  private static String read(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
