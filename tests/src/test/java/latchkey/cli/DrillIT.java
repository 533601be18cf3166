package latchkey.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import latchkey.config.LabFile;
import latchkey.lab.FleetSize;
import latchkey.lab.Lab;
import latchkey.lab.LabOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Short drills that between them cause every fault, and put every promise to the test. */
@Timeout(value = 6, unit = TimeUnit.MINUTES)
class DrillIT {
  private static final String WORKLOADS = "src/test/resources/workloads/";

  @TempDir Path dir;

  @Test
  void promisesHoldThroughACutAFloodAndARestartStorm() throws Exception {
    Cpus.require(12);
    JsonNode report =
        drill(
            WORKLOADS + "cut-and-storm.json",
            "--servers=3,2,2",
            "--wan-rtt=40ms",
            "--set=snapshot_interval=1s",
            "--set=staleness_ceiling=22s");

    assertTested(report, "P1", "P2", "P3", "P4", "P6", "P7", "P8", "P9", "P10", "P15");
    assertThat(report.at("/time_to_deny_ms/after_heal_cases").asLong()).isPositive();
    assertThat(report.at("/restart_to_answer_max_ms").asDouble()).isPositive();
  }

  @Test
  void promisesHoldThroughKillsPausesAndLostDisks() throws Exception {
    Cpus.require(12);
    JsonNode report = drill(WORKLOADS + "lost-disks.json");

    assertTested(report, "P1", "P2", "P3", "P5", "P6", "P9", "P11", "P12");
    for (String role : List.of("server", "store", "directory", "load")) {
      assertThat(report.at("/cpu_s/" + role).asDouble()).as(role).isPositive();
      assertThat(report.at("/peak_pss_mb/" + role).asDouble()).as(role).isPositive();
    }
    assertThat(Launcher.processesIn(dir)).isEmpty();
  }

  @Test
  void noRevokedShellRunsAgainAfterItsLoginHasExpired() throws Exception {
    Cpus.require(8);
    JsonNode report =
        drill(
            WORKLOADS + "expired-shells.json",
            "--servers=2,1,1",
            "--set=login_lifetime=5s",
            "--set=remembered_shells=40");
    assertThat(report.at("/logins/revoked_and_expired_cases").asLong()).isPositive();
    assertThat(report.at("/logins/numbered").asLong()).isPositive();
  }

  @Test
  void emergencyAccessAndAServicesPasswordsHoldThroughACutPastTheCeiling() throws Exception {
    Cpus.require(8);
    JsonNode report =
        drill(WORKLOADS + "emergency.json", "--servers=2,1,1", "--set=staleness_ceiling=8s");

    assertTested(report, "P6", "P7", "P9");
  }

  @Test
  void twoLoadProcessesDriveARunningClusterAndTheirHistoriesAreCheckedTogether() throws Exception {
    Cpus.require(12);
    var fleet = new FleetSize(600, 120, 40, List.of(1.0, 1.0, 1.0));
    Path faults = dir.resolve("faults.json");
    try (Lab lab = Lab.up(dir.resolve("lab"), new LabOptions().shards(2).fleet(fleet))) {
      List<Process> parts = List.of(launchPart(1), launchPart(2));
      try {
        long startS = startTogether(parts);
        Thread.sleep(Duration.between(Instant.now(), Instant.ofEpochSecond(startS + 6)));
        double beginS = System.currentTimeMillis() / 1000.0;
        lab.kill(List.of("east-server-1"), false);
        Files.writeString(
            faults,
            """
            [{"do": "kill", "region": 2, "processes": ["east-server-1"], "begin": %s, "applied": %s}]
            """
                .formatted(beginS, (System.currentTimeMillis() + 1) / 1000.0));
        for (Process part : parts) {
          assertThat(part.waitFor()).isZero();
        }
      } finally {
        parts.forEach(Process::destroyForcibly);
      }
    }

    JsonNode report =
        drill("--check", dir.resolve("1.history"), dir.resolve("2.history"), "--faults", faults);

    assertTested(report, "P1", "P2", "P6");
    assertThat(report.at("/operations/authorize/unavailable").asLong()).isPositive();
  }

  private Process launchPart(int number) throws IOException {
    return Launcher.command(
            dir,
            "drill",
            WORKLOADS + "calm.json",
            "--cluster=" + LabFile.in(dir.resolve("lab")),
            "--part=" + number + "/2",
            "--history=" + dir.resolve(number + ".history"))
        .redirectErrorStream(false)
        .redirectError(Redirect.INHERIT)
        .start();
  }

  private static long startTogether(List<Process> parts) throws IOException {
    for (Process part : parts) {
      assertThat(part.inputReader(UTF_8).readLine()).isEqualTo("ready");
    }
    long startS = Instant.now().getEpochSecond() + 4;
    for (Process part : parts) {
      part.outputWriter(UTF_8).append(startS + "\n").flush();
    }
    return startS;
  }

  private JsonNode drill(Object... arguments) throws IOException, InterruptedException {
    Path report = dir.resolve("report.json");
    var all = new ArrayList<Object>(List.of("drill", "--report=" + report));
    all.addAll(List.of(arguments));

    Launcher.Result result = Launcher.run(dir, all.toArray());

    assertThat(result.status()).as(result.output()).isZero();
    assertThat(dir.resolve("report.html")).isNotEmptyFile();
    return JsonMapper.shared().readTree(report);
  }

  private static void assertTested(JsonNode report, String... promises) {
    for (String promise : promises) {
      assertThat(report.at("/checked/" + promise).asLong()).as("cases of " + promise).isPositive();
    }
  }
}
