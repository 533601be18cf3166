package latchkey.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EntryTimesTest {
  private final EntryTimes times = new EntryTimes(new Replica.Pace(3, 1, 2, 250));

  @Test
  void aBusyLeaderKeepsToTheMeanGap() {
    int entries = 0;
    for (long nowMs = 0; nowMs < 10_000; nowMs++) {
      for (; times.nextAtMs(false) <= nowMs; entries++) {
        times.appended(nowMs);
      }
    }

    assertThat(entries).isBetween(5000, 5040);
  }

  @Test
  void aQuietOneHoldsNoRedemptionBackBehindItsMint() {
    for (long nowMs = 0; nowMs < 10_000; nowMs += 5) {
      times.appended(nowMs);
      assertThat(times.nextAtMs(false)).isLessThanOrEqualTo(nowMs);
      times.appended(nowMs);
    }
  }

  @Test
  void aRunOfFullEntriesHoldsUpTheNextForOneGap() {
    for (int full = 0; full < 1000; full++) {
      times.appended(7);
    }

    assertThat(times.nextAtMs(true)).isEqualTo(9);
  }
}
