package latchkey.consensus;

import static latchkey.consensus.Urgency.AT_ONCE;
import static latchkey.consensus.Urgency.LAST;
import static latchkey.consensus.Urgency.SOON;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import latchkey.consensus.Offers.Offer;
import org.junit.jupiter.api.Test;

class OffersTest {
  private static final int BYTES = 500;
  private static final long QUICK_SYNC_MS = 1;

  private final Offers<String> offers = new Offers<>();

  @Test
  void theGroupsOwnWorkPassesAFullQueueOfItsCallers() {
    while (offers.add(offer("mint", LAST, 7, 0))) {}
    offers.add(offer("redemption", SOON, 7, 1));
    offers.add(offer("record", SOON, 7, 2));

    assertThat(offers.add(offer("mark", AT_ONCE, 7, 3))).isTrue();

    assertThat(offers.takeAnEntry(QUICK_SYNC_MS))
        .extracting(Offer::plain)
        .startsWith("mark", "redemption", "record", "mint");
  }

  @Test
  void anEntryHoldsWhatIsAppliedInAFewDozenMilliseconds() {
    applyTenEachMillisecond();
    addMints(5000, 0);

    assertThat(offers.takeAnEntry(QUICK_SYNC_MS)).hasSize(250);
  }

  @Test
  void onASlowDiskItHoldsMore() {
    applyTenEachMillisecond();
    addMints(5000, 0);

    assertThat(offers.takeAnEntry(400)).hasSize(2000);
  }

  @Test
  void onlyAWaitForTheCpuIsASurplus() {
    applyTenEachMillisecond();
    addMints(300, 100);
    assertThat(offers.surplusWaitMs(900)).isZero();

    offers.takeAnEntry(QUICK_SYNC_MS);
    assertThat(offers.surplusWaitMs(900)).isEqualTo(800);

    offers.takeAnEntry(QUICK_SYNC_MS);
    addMints(1, 100);
    assertThat(offers.surplusWaitMs(900)).isZero();
  }

  @Test
  void anEntryIsOfOneLevel() {
    offers.add(offer("mint", LAST, 6, 0));
    offers.add(offer("upgrade", AT_ONCE, 7, 0));

    assertThat(offers.takeAnEntry(QUICK_SYNC_MS)).extracting(Offer::level).containsExactly(7);
    assertThat(offers.takeAnEntry(QUICK_SYNC_MS)).extracting(Offer::level).containsExactly(6);
    assertThat(offers.isEmpty()).isTrue();
  }

  private void applyTenEachMillisecond() {
    addMints(30, 0);
    List<Offer<String>> entry = offers.takeAll();
    offers.applied(entry, 3);
  }

  private void addMints(int count, long atMs) {
    for (int added = 0; added < count; added++) {
      offers.add(offer("mint", LAST, 7, atMs));
    }
  }

  private static Offer<String> offer(String name, Urgency urgency, int level, long atMs) {
    return new Offer<>(new byte[BYTES], name, level, urgency, atMs, new CompletableFuture<>());
  }
}
