package latchkey.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import latchkey.lab.FleetSize;
import latchkey.lab.Lab;
import latchkey.lab.LabFile;
import latchkey.lab.LabOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The runbook's rolling restart, replacement and rotations, under a checked load. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class MaintenanceIT {
  private static final String WORKLOAD = "src/test/resources/workloads/maintenance.json";
  private static final FleetSize FLEET = new FleetSize(300, 40, 20, List.of(1.0, 1.0, 1.0));
  private static final String ALL_RESEALED = "0 added, 340 changed, 0 removed, 0 unchanged.";

  @TempDir Path dir;

  @Test
  void noPromiseBreaksWhileEveryProcessAndKeyIsReplaced() throws Exception {
    try (Lab lab = Lab.up(dir, new LabOptions().brief().fleet(FLEET))) {
      var operator = new Operator(lab, dir);
      beginRotations(operator, lab.file());
      Process load = startLoad();
      boolean allUnderLoad;
      try {
        maintain(operator, lab.file());
        allUnderLoad = load.isAlive();
        assertThat(load.waitFor()).isZero();
      } finally {
        load.destroyForcibly();
      }

      JsonNode report = check(operator);

      for (String promise : List.of("P1", "P2", "P3", "P6", "P11")) {
        assertThat(report.at("/checked/" + promise).asLong()).as(promise).isPositive();
      }
      assumeTrue(allUnderLoad, "this machine is so slow that the load ended before the work did");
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

    applyDevices(operator, lab, "a-new-secret,%s");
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

  private Process startLoad() throws IOException, InterruptedException {
    Process load =
        Launcher.command(
                dir,
                "drill",
                WORKLOAD,
                "--cluster",
                LabFile.in(dir),
                "--source-addresses",
                "--history",
                dir.resolve("load.history"))
            .redirectErrorStream(false)
            .redirectError(Redirect.INHERIT)
            .start();
    assertThat(load.inputReader(UTF_8).readLine()).isEqualTo("ready");
    Instant start = Instant.ofEpochSecond(Instant.now().getEpochSecond() + 2);
    load.outputWriter(UTF_8).append(start.getEpochSecond() + "\n").flush();
    Thread.sleep(Duration.between(Instant.now(), start));
    return load;
  }

  /** The drill exits 0 only if no promise broke. */
  private JsonNode check(Operator operator) throws IOException, InterruptedException {
    Path faults = dir.resolve("faults.json");
    Path report = dir.resolve("report.json");
    JsonMapper.shared().writeValue(faults, operator.faults());
    System.out.println(
        operator.run(
            "drill",
            "--check",
            dir.resolve("load.history"),
            "--faults",
            faults,
            "--report",
            report));
    return JsonMapper.shared().readTree(report);
  }
}
