package latchkey.server.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StallsTest {
  private static final long MS = 1_000_000;

  private long nowMs = 1000;
  private final Stalls stalls = new Stalls(() -> nowMs * MS);

  @Test
  void whileTheThreadRunsBytesArriveWhenTheyAreRead() {
    run(10);

    assertThat(earliestMs(5000)).isEqualTo(nowMs);
    assertThat(stalls.anySince(1000 * MS)).isFalse();
  }

  @Test
  void whatIsReadFirstAfterAPauseDatesFromItsStartWhetherOrNotATickCameBefore() {
    nowMs += 2000;
    assertThat(earliestMs(0)).isEqualTo(1000);
    assertThat(stalls.anySince(1000 * MS)).isTrue();

    stalls.tick();
    assertThat(earliestMs(0)).isEqualTo(1000);
  }

  @Test
  void laterTheKernelTellsTheBacklogFromNewRequests() {
    nowMs += 2000;
    stalls.tick();
    run(5);

    assertThat(earliestMs(900)).isEqualTo(1000);
    assertThat(earliestMs(1)).isEqualTo(nowMs);
    assertThat(stalls.anySince(nowMs * MS)).isFalse();
    assertThat(stalls.anySince(990 * MS)).as("a request read before the pause").isTrue();
  }

  @Test
  void pausesWithNoFullTurnBetweenThemAreOne() {
    for (int pause = 0; pause < 3; pause++) {
      nowMs += 1000;
      stalls.tick();
    }

    assertThat(earliestMs(0)).isEqualTo(1000);
  }

  @Test
  void aTimeWithNoConnectionsIsNoStall() {
    nowMs += 60_000;
    stalls.resume();
    stalls.accepted(() -> 4);

    assertThat(earliestMs(4)).isEqualTo(nowMs);
    assertThat(stalls.anySince(nowMs * MS)).isFalse();
  }

  @Test
  void butAnyConnectionThatWaitedInItShowsOne() {
    nowMs += 60_000;
    stalls.resume();
    stalls.accepted(() -> 4);
    run(2);
    stalls.accepted(() -> 2000);

    long cameMs = nowMs - 2000;
    assertThat(earliestMs(2000)).isEqualTo(cameMs);
    run(5);
    assertThat(stalls.anySince(cameMs * MS)).isTrue();
  }

  private void run(int ticks) {
    for (int i = 0; i < ticks; i++) {
      nowMs += Stalls.TICK_MS;
      stalls.tick();
    }
  }

  private long earliestMs(long quietMs) {
    return stalls.earliestArrivalNanos(() -> quietMs) / MS;
  }
}
