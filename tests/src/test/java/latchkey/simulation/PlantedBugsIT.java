package latchkey.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** The random runs catch a sample of the planted bugs, and every bug still fits the sources. */
class PlantedBugsIT {
  @Test
  void theSampleIsCaught() throws IOException, InterruptedException {
    var script =
        new ProcessBuilder(
            "scripts/plant_bugs.py",
            "--sample",
            "--seeds=200",
            "--classpath=" + System.getProperty("java.class.path"));
    script.environment().put("JAVA_HOME", System.getProperty("java.home"));

    Process run = script.redirectErrorStream(true).start();
    String report = new String(run.getInputStream().readAllBytes(), UTF_8);

    System.out.print(report);
    assertThat(run.waitFor()).withFailMessage(report).isZero();
  }
}
