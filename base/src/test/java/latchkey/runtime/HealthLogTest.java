package latchkey.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HealthLogTest {
  private final StillLoop loop = new StillLoop(0);
  private final List<String> lines = new ArrayList<>();
  private final HealthLog log =
      new HealthLog(loop, "a", (level, line) -> lines.add(level + " " + line));

  @Test
  void aTroubleIsLoggedAtOnceThenEachMinuteAndItsEndOnce() {
    log.well();
    for (int second = 0; second < 300; second++) {
      if (second < 90) {
        log.unwell("no lease");
      } else {
        log.well();
      }
      loop.skip(1000);
    }

    assertThat(lines)
        .containsExactly(
            "WARN a is unwell: no lease", "WARN a is unwell: no lease", "INFO a is well again");
  }

  @Test
  void flappingIsLoggedAtABoundedRate() {
    for (int flap = 0; flap < 600; flap++) {
      log.unwell("no lease");
      loop.skip(50);
      log.well();
      loop.skip(50);
    }

    assertThat(lines).hasSizeBetween(10, 12);
  }
}
