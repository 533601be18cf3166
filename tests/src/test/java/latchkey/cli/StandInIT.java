package latchkey.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import latchkey.config.LabFile;
import latchkey.lab.Lab;
import latchkey.lab.LabOptions;
import latchkey.lab.demo.Terminal;
import latchkey.lab.demo.TestFleet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** West loses its power, or is cut off, and another region stands in with no operator. */
@Timeout(value = 6, unit = TimeUnit.MINUTES)
class StandInIT {
  @TempDir Path dir;

  @Test
  void theCommandGetsATokenWhoseShellOutlastsTheOutageAndIsListed() throws Exception {
    try (Lab lab = Lab.up(dir, new LabOptions().servers(1));
        var fleet = new TestFleet(lab.file())) {
      var operator = new Operator(lab, dir);
      LabFile.Region west = lab.file().region("west");
      var processes = new ArrayList<>(List.of(west.directory().id(), "west-server-0"));
      west.stores().forEach(store -> processes.add(store.id()));
      LabFile.Device router = fleet.device("west-ios-0");
      LabFile.Server east = lab.file().region("east").servers().getFirst();

      lab.pause(processes);
      String output = operator.run("token", router.name(), "--lab", dir, "--json");
      assertThat(output).contains("central stands in");
      JsonNode token = JsonMapper.shared().readTree(output.substring(output.indexOf('{')));
      String name = token.path("user").asString();
      var terminal = new Terminal(router, name, "tty1");
      assertThat(terminal.logIn(east, token.path("token").asString()).word()).isEqualTo("yes");
      assertThat(terminal.run(east, "show version").word()).isEqualTo("yes");

      lab.kill(processes, true);
      operator.start(processes);
      assertThat(fleet.run(name, router, "tty1", "show version")).isEqualTo("yes");
      assertThat(operator.run("logins", "--device", router.name(), "--lab", dir)).contains(name);

      assertThat(operator.run("revoke", name, "--lab", dir)).contains("west: enforced");
      assertThat(fleet.run(name, router, "tty1", "show version")).isEqualTo("no (revoked)");
    }
  }

  @Test
  void promisesHoldUnderLoadAndLoginsGoOnWithinTenSeconds() throws Exception {
    Path file = dir.resolve("report.json");

    Launcher.Result result =
        Launcher.run(
            dir,
            "drill",
            "src/test/resources/workloads/stand-ins.json",
            "--wan-rtt=40ms",
            "--report=" + file);

    assertThat(result.status()).as(result.output()).isZero();
    JsonNode report = JsonMapper.shared().readTree(file);
    assertThat(report.at("/ended_shells/stand_in/good").asLong()).isGreaterThan(50);
    assertThat(report.at("/longest_gap_ms").asLong()).isLessThan(10_000);
  }
}
