package latchkey.model;

import static latchkey.model.LeaseTimes.CATCH_UP_MS;
import static latchkey.model.LeaseTimes.COMFORTABLE_LEASE_MS;
import static latchkey.model.LeaseTimes.DEADLINE_AFTER_A_HEAL_MS;
import static latchkey.model.LeaseTimes.DEADLINE_MS;
import static latchkey.model.LeaseTimes.LEASE_MS;
import static latchkey.model.LeaseTimes.LONG_LEASE_MS;
import static latchkey.model.LeaseTimes.MISSES_FOR_A_CUT;
import static latchkey.model.LeaseTimes.NOTICE_A_HEAL_MS;
import static latchkey.model.LeaseTimes.OUTLINES_AFTER_A_HEAL_MS;
import static latchkey.model.LeaseTimes.POLL_HOLD_MS;
import static latchkey.model.LeaseTimes.RECONNECT_MS;
import static latchkey.model.LeaseTimes.ROUND_PERIOD_MS;
import static latchkey.model.LeaseTimes.ROUND_TIMEOUT_MS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LeaseTimesTest {
  @Test
  void aLeaseEndsBeforeAMarkThatItMissedIsDue() {
    assertThat(LEASE_MS).isLessThan(DEADLINE_MS);
    assertThat(LONG_LEASE_MS + CATCH_UP_MS + NOTICE_A_HEAL_MS)
        .isLessThanOrEqualTo(DEADLINE_AFTER_A_HEAL_MS);
    assertThat(LEASE_MS + RECONNECT_MS).isLessThan(DEADLINE_AFTER_A_HEAL_MS);
  }

  @Test
  void theNextLeaseComesBeforeTheLastOneEnds() {
    assertThat(MISSES_FOR_A_CUT * ROUND_PERIOD_MS + ROUND_TIMEOUT_MS).isLessThan(LEASE_MS);
    assertThat(POLL_HOLD_MS).isLessThan(COMFORTABLE_LEASE_MS);
    assertThat(OUTLINES_AFTER_A_HEAL_MS + COMFORTABLE_LEASE_MS)
        .isLessThan(LONG_LEASE_MS + CATCH_UP_MS);
  }
}
