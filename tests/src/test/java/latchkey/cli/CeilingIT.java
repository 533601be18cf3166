package latchkey.cli;

import static latchkey.lab.demo.TestFleet.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import latchkey.config.LabFile;
import latchkey.lab.Lab;
import latchkey.lab.LabOptions;
import latchkey.lab.demo.TestFleet;
import latchkey.runtime.Patience;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whoever can restart one server cannot lift its region's ceiling, and the attempt shows (P7). */
class CeilingIT {
  private static final String SERVER = "west-server-0";
  private static final String LOW = "staleness_ceiling: 5s";
  private static final String HIGH = "staleness_ceiling: 8h";

  @TempDir Path dir;

  @Test
  void oneServerWithAHigherCeilingStaysStaleAndIsAuditedAndNamed() throws Exception {
    try (Lab lab = Lab.up(dir, new LabOptions().servers(1).set("staleness_ceiling", "5s"));
        var fleet = new TestFleet(lab.file())) {
      var operator = new Operator(lab, dir);
      LabFile.Device router = fleet.device("west-ios-0");
      assertThat(fleet.logIn("job-2", router, "tty1")).isEqualTo("yes");
      lab.cut("west");
      awaitStale(fleet, router);

      restartWith(lab, LOW, HIGH);

      awaitStale(fleet, router);
      assertThat(fleet.run("job-2", router, "tty1", "show clock")).isEqualTo("no (stale)");

      lab.heal("west");
      lab.awaitServing(List.of(SERVER), PATIENCE);
      Patience.await(
          PATIENCE,
          () -> fleet.run("job-2", router, "tty1", "show clock").equals("yes"),
          () -> "west does not serve after the heal");
      operator.run("status", "--lab", dir, "--wait", 60, "--changing-settings");
      Launcher.Result status = Launcher.run(dir, "status", "--lab", dir, "--wait", 1);
      assertThat(status.status()).isNotZero();
      assertThat(status.output()).contains("staleness_ceiling is 8h at " + SERVER);
      assertThat(operator.run("audit", "--event", "start", "--json", "--lab", dir).lines())
          .filteredOn(it -> it.contains("\"staleness_ceiling\":\"8h\""))
          .singleElement()
          .asString()
          .contains(SERVER);
    }
  }

  private void restartWith(Lab lab, String before, String after) throws IOException {
    new Operator(lab, dir).stop(List.of(SERVER));
    Path config = dir.resolve(SERVER).resolve("config.yaml");
    assertThat(config).content().contains(before);
    Files.writeString(config, Files.readString(config).replace(before, after));
    lab.start(List.of(SERVER));
  }

  private static void awaitStale(TestFleet fleet, LabFile.Device router) {
    Patience.await(
        PATIENCE,
        () ->
            fleet
                .client(router)
                .status()
                .handle((it, _) -> it != null && it.state().equals("stale"))
                .join(),
        () -> "west is not stale");
  }
}
