package latchkey.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import latchkey.config.LabFile;
import latchkey.lab.FleetSize;
import latchkey.lab.Lab;
import latchkey.lab.LabOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The runbook's rolling restart, replacement and rotations, under a checked load. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class MaintenanceIT {
  private static final String WORKLOAD = "src/test/resources/workloads/maintenance.json";
  private static final FleetSize FLEET = new FleetSize(300, 40, 20, List.of(1.0, 1.0, 1.0));
  private static final String ALL_RESEALED = "0 added, 340 changed, 0 removed, 0 unchanged.";

  @TempDir Path dir;

  @Test
  void noPromiseBreaksWhileEveryProcessAndKeyIsReplaced() throws Exception {
    Cpus.require(12);
    try (Lab lab = Lab.up(dir, new LabOptions().brief().fleet(FLEET))) {
      var operator = new Operator(lab, dir);
      beginRotations(operator, lab.file());
      try (var load = new CheckedLoad(dir, Path.of(WORKLOAD), LabFile.in(dir))) {
        Instant began = Instant.now();
        maintain(operator, lab.file());
        System.out.println("Maintained in " + Duration.between(began, Instant.now()));
        boolean allUnderLoad = load.isRunning();

        load.check(operator, "P1", "P2", "P3", "P6", "P11");
        assertThat(allUnderLoad).as("the load lasted as long as the work").isTrue();
      }
    }
  }

  /**
   * A sealing key is dropped only when its sign-ins have expired, which no test can wait for. So
   * the load finishes one rotation, and then begins another. And it reads the authorities once.
   */
  private static void beginRotations(Operator operator, LabFile lab) throws Exception {
    List<String> servers = lab.servers().stream().map(LabFile.Server::id).toList();
    operator.rotate("keyring", "add");
    operator.rotate("keyring", "use");
    operator.issue();
    operator.stop(servers);
    operator.start(servers);
    operator.rotate("authority", "add");
  }

  private void maintain(Operator operator, LabFile lab) throws Exception {
    assertThat(operator.run("reseal", "--lab", dir)).contains(ALL_RESEALED);
    operator.rotate("keyring", "drop");
    operator.issue();
    operator.restartEverything();

    applyDevices(operator, lab, "a-new-and-longer-secret,%s");
    operator.rotate("keyring", "add");
    operator.rotate("authority", "use");
    operator.issue();
    operator.restartEverything();

    applyDevices(operator, lab, "%s,");
    operator.replaceMachinesOf("west-store-0-0", "east-directory");

    operator.rotate("keyring", "use");
    operator.rotate("authority", "drop");
    operator.issue();
    operator.restartEverything();
    assertThat(operator.run("reseal", "--lab", dir)).contains(ALL_RESEALED);
  }

  /** The load's devices cannot change their secret, so theirs moves from second place to first. */
  private void applyDevices(Operator operator, LabFile lab, String secrets) throws Exception {
    var csv = new StringBuilder("name,address,platform,region,secret,second_secret\n");
    for (LabFile.Device each : lab.devices()) {
      csv.append(
              String.join(
                  ",",
                  each.name(),
                  each.address(),
                  each.platform(),
                  each.region(),
                  secrets.formatted(each.secret())))
          .append('\n');
    }
    Path file = Files.writeString(dir.resolve("devices.csv"), csv);
    assertThat(operator.run("apply", file, "--lab", dir)).contains("300 changed");
  }
}
