package latchkey.linux;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class SpareTimeTest {
  @Test
  void workGoesToTheIdleThreads() {
    var spare = new SpareTime(Thread.ofPlatform().name("idle")::start, Duration.ofMinutes(1));

    assertThat(spare.compute(() -> Thread.currentThread().getName())).isEqualTo("idle");
  }

  @Test
  void onceTheyStarveTheCallerComputesAndWaitsForThemNoMore() {
    var neverRun = new ArrayList<Runnable>();
    var spare = new SpareTime(neverRun::add, Duration.ofMillis(500));

    assertThat(spare.compute(() -> "first")).isEqualTo("first");
    assertThat(spare.compute(() -> "second")).isEqualTo("second");
    assertThat(neverRun).hasSize(1);
  }
}
