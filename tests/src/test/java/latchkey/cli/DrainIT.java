package latchkey.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import latchkey.config.LabFile;
import latchkey.drill.history.History;
import latchkey.lab.Lab;
import latchkey.lab.LabOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Regions are drained for maintenance, and called lost, in real labs. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class DrainIT {
  @TempDir Path dir;

  @Test
  void aRegionIsDrainedAndSwitchedOffPastTheCeilingAtNoCost() throws Exception {
    JsonNode report = drill("drain.json", "staleness_ceiling=15s");

    assertThat(report.get("explained_denials").propertyNames()).isNotEmpty();
    assertThat(report.at("/explained_denials/fault").asLong(0)).isZero();
    assertThat(report.at("/explained_denials/ceiling").asLong(0)).isZero();
    assertThat(report.get("longest_gap_ms").asDouble()).isLessThan(2000);
    assertThat(report.at("/operations/mint/max_ms").asDouble()).isBetween(0.1, 2000.0);
    assertThat(RedemptionWaits.longestMs(history())).isBetween(0.1, 2000.0);
  }

  @Test
  void noPromiseBreaksIfALostRegionIsOnlyCutOff() throws Exception {
    drill("lost-but-cut.json", "staleness_ceiling=4h");
  }

  @Test
  void theCommandsWaitForNoLostRegion() throws Exception {
    try (Lab lab = Lab.up(dir, new LabOptions().brief())) {
      var operator = new Operator(lab, dir);
      LabFile.Region east = lab.file().regions().getLast();
      List<String> ids =
          Stream.concat(
                  Stream.concat(Stream.of(east.directory()), east.stores().stream())
                      .map(LabFile.Member::id),
                  east.servers().stream().map(LabFile.Server::id))
              .toList();
      lab.kill(ids, true);
      assertThat(Launcher.run(dir, "logins", "--lab", dir).status()).isEqualTo(4);
      assertThat(
              Launcher.run(dir, "drain", "east", "--to", "west", "--lab", dir, "--wait", 0)
                  .output())
          .contains("not begun", "shard 0 of east does not answer");

      for (int times = 0; times < 2; times++) {
        assertThat(operator.run("drain", "east", "--to", "west", "--lost", "--lab", dir))
            .contains("east is lost, and drained to west.");
      }

      assertThat(operator.run("status", "--wait", 30, "--lab", dir)).contains("lost, and drained");
      assertThat(operator.run("logins", "--lab", dir)).contains("east is lost");
      operator.run("get", "locks", "--lab", dir);
      operator.run("upgrade", "--dry-run", "--lab", dir);
      assertThat(Launcher.run(dir, "audit", "--event", "drain", "--lab", dir).output())
          .contains("drained=east", "east did not answer");

      operator.start(ids);
      assertThat(operator.run("undrain", "east", "--lab", dir)).contains("home to its devices");
      assertThat(operator.run("status", "--wait", 60, "--lab", dir)).doesNotContain("drained");
    }
  }

  private History history() throws IOException {
    try (var files = Files.list(dir.resolve("lab/drill"))) {
      return History.open(files.filter(it -> it.toString().endsWith(".history")).toList());
    }
  }

  private JsonNode drill(String workload, String setting) throws Exception {
    Path file = Path.of("src/test/resources/workloads", workload).toAbsolutePath();
    Path out = dir.resolve("report.json");
    Launcher.Result result =
        Launcher.run(
            dir,
            "drill",
            file,
            "--brief",
            "--wan-rtt",
            "80ms",
            "--set",
            setting,
            "--report",
            out,
            "--dir",
            dir.resolve("lab"));
    assertThat(result.status()).as(result.output()).isZero();
    JsonNode report = JsonMapper.shared().readTree(out);
    for (String promise : List.of("P1", "P2", "P6")) {
      assertThat(report.get("checked").get(promise).asLong()).as(promise).isPositive();
    }
    return report;
  }
}
