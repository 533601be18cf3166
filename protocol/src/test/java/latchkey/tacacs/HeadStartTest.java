package latchkey.tacacs;

import static org.assertj.core.api.Assertions.assertThat;

import latchkey.runtime.Pauses;
import org.junit.jupiter.api.Test;

class HeadStartTest {
  private Pauses.Reading reading = Pauses.Reading.at(0);
  private boolean leased;
  private final HeadStart headStart = new HeadStart(() -> reading, () -> leased);

  @Test
  void itEndsWithTheLease() {
    assertThat(isRunningAfter(0, 6000)).isTrue();
    leased = true;
    assertThat(isRunningAfter(5, 0)).isFalse();
  }

  @Test
  void itOutlastsACollectionButNotTheTimeToAsk() {
    assertThat(isRunningAfter(0, 6000)).isTrue();
    assertThat(isRunningAfter(10, 60)).isTrue();
    assertThat(isRunningAfter(70, 0)).isFalse();
  }

  @Test
  void aShortStopGivesNoneAndNorDoesEachOfManyLongOnes() {
    assertThat(isRunningAfter(0, 1500)).isFalse();
    assertThat(isRunningAfter(100, 2000)).isFalse();
  }

  private boolean isRunningAfter(long ranMs, long stopMs) {
    reading = reading.plus(ranMs, stopMs);
    return headStart.isRunning();
  }
}
