package latchkey.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SlowestTest {
  @Test
  void itAgreesWithALookAtEveryStep() {
    var random = new Random(1);
    var slowest = new Slowest(500);
    var tookByEnd = new TreeMap<Long, Long>();
    for (long nowMs = 0; nowMs < 100_000; nowMs += 1 + random.nextInt(100)) {
      long tookMs = random.nextInt(1000);
      slowest.add(nowMs - tookMs, nowMs);
      tookByEnd.put(nowMs, tookMs);

      long sinceMs = nowMs + 20 - random.nextInt(520);
      assertThat(slowest.msSince(sinceMs))
          .isEqualTo(tookByEnd.tailMap(sinceMs).values().stream().reduce(0L, Math::max));
    }
  }
}
