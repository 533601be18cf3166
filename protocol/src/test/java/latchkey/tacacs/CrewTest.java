package latchkey.tacacs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CrewTest {
  private static final long STEP_NS = 5_000_000;

  private final List<Integer> sizes = new ArrayList<>();
  private long nowNs;
  private long busyNs;
  private double queuedNs;
  private final Crew crew = new Crew(Threads.forCpus(9), () -> busyNs, sizes::add, 0);

  @Test
  void anIdleServerStaysReady() {
    run(0.01, 60_000);
    assertThat(sizes).isEmpty();
    assertThat(crew.size()).isEqualTo(6);
  }

  @Test
  void aLightLoadIsLeftToFewThreadsAndARushBringsTheOthersBackAtOnce() {
    run(1, 10_000);
    assertThat(sizes).containsExactly(5, 4, 3, 2);
    run(5, 100);
    assertThat(crew.size()).isEqualTo(6);
  }

  @Test
  void collectionsAtThePeakChangeNothing() {
    for (int second = 0; second < 20; second++) {
      queuedNs += 5 * 15e6;
      run(5, 1000);
    }
    assertThat(sizes).isEmpty();
  }

  @Test
  void anOverloadGetsEveryCpuForAsLongAsItLasts() {
    run(8, 20_000);
    assertThat(sizes).containsExactly(9);
    run(5, 5000);
    assertThat(sizes).containsExactly(9, 8, 7, 6);
  }

  /** Offers the work of so many threads. */
  private void run(double threads, long forMs) {
    for (long endNs = nowNs + forMs * 1_000_000; nowNs < endNs; ) {
      queuedNs += threads * STEP_NS;
      long doneNs = Math.min((long) queuedNs, crew.size() * STEP_NS);
      queuedNs -= (double) doneNs;
      busyNs += doneNs;
      nowNs += STEP_NS;
      crew.review(nowNs);
    }
  }
}
