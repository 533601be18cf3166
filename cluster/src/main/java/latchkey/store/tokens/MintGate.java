package latchkey.store.tokens;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import latchkey.link.Identity;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.runtime.Backlog;
import latchkey.runtime.HogsFirst;
import latchkey.runtime.Loop;
import latchkey.runtime.Throttle;
import latchkey.store.StoreCommand;
import latchkey.store.StoreState;
import latchkey.store.tables.Holdings;

/** What a shard's leader holds back before a mint reaches its log (P14). Call it on the loop. */
public final class MintGate {
  /** How mints are throttled in servers. */
  public static final Throttle.Limits LIMITS = waitingUpTo(1500);

  /** P12's 2 s must also cover the way between regions, and a new leader's slow first commits. */
  private static final Throttle.Limits FROM_OTHER_REGIONS = waitingUpTo(500);

  private static final long PROBE_GAP_MS = 20;

  /** A token, a receipt or a login takes up to 450 bytes, and a quarter of the heap is spared. */
  private static final long HEAP_BYTES_EACH = 600;

  /**
   * A principal may hold a third of what is still free. So one alone gets a quarter of the room,
   * the next a little less, and some is always left for those that hold little.
   */
  private static final int SHARE_OF_FREE_ONE_IN = 3;

  private final Loop loop;
  private final StoreState state;
  private final long room;
  private final String region;
  private final HogsFirst fromOtherRegions;
  private final LongSupplier surplusWaitMs;
  private final LongSupplier regionBacklogMs;
  private final StallPasses passes = new StallPasses();
  private final Backlog backlog = new Backlog();
  private long nextProbeMs = Long.MIN_VALUE;

  public MintGate(
      Loop loop,
      String region,
      StoreState state,
      long heapBytes,
      LongSupplier surplusWaitMs,
      LongSupplier regionBacklogMs) {
    this.surplusWaitMs = surplusWaitMs;
    this.state = state;
    room = heapBytes / HEAP_BYTES_EACH;
    this.loop = loop;
    this.region = region;
    this.regionBacklogMs = regionBacklogMs;
    fromOtherRegions = new HogsFirst(loop, FROM_OTHER_REGIONS, regionBacklogMs, this::backlogMs);
  }

  /** A region's own servers hear how late it is, and have already held back their mints. */
  public CompletableFuture<?> admit(Identity caller, StoreCommand.Mint mint) {
    String principal = mint.signIn().principal();
    if (!hasRoom(principal, List.of(state.tokens.unspentHeld), Tokens.MAX_UNSPENT)
        || !hasRoom(principal, state.holdings(), room)) {
      return failedFuture(
          new Refused(
              Refusal.THROTTLED,
              "You hold too many unused tokens or open logins on these devices. Use or end some, or ask an admin."));
    }
    return caller.region().equals(region)
            || passes.take(regionBacklogMs.getAsLong(), loop.monotonicMs())
        ? completedFuture(true)
        : fromOtherRegions.enter(principal).thenAccept(this::requireAdmitted);
  }

  /** Call it for each request. Now and then it times one round of the loop. */
  public void noteRequest() {
    long askedAtMs = loop.monotonicMs();
    if (askedAtMs >= nextProbeMs) {
      nextProbeMs = Long.MAX_VALUE;
      loop.schedule(
          0,
          () -> {
            long nowMs = loop.monotonicMs();
            backlog.note(Math.max(nowMs - askedAtMs, surplusWaitMs.getAsLong()), nowMs);
            nextProbeMs = askedAtMs + PROBE_GAP_MS;
          });
    }
  }

  /** Of this member's loop, and of the commands for which it has no time. */
  public long backlogMs() {
    return backlog.ms(loop.monotonicMs());
  }

  private static Throttle.Limits waitingUpTo(long patienceMs) {
    return new Throttle.Limits(Throttle.Limits.ANY_NUMBER, 10_000, 20, patienceMs, 50);
  }

  private static boolean hasRoom(String principal, List<Holdings> kinds, long room) {
    long own = 0;
    long free = room;
    for (Holdings kind : kinds) {
      own += kind.of(principal);
      free -= kind.total();
    }
    return own * SHARE_OF_FREE_ONE_IN < free;
  }

  private void requireAdmitted(boolean admitted) {
    if (!admitted) {
      passes.noteRefusal(loop.monotonicMs());
      throw new Refused(Refusal.OVERLOADED);
    }
  }
}
