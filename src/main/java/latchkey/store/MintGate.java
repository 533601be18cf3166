package latchkey.store;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import latchkey.link.Identity;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.runtime.Backlog;
import latchkey.runtime.Loop;
import latchkey.runtime.Throttle;

/** What a shard's leader holds back before a mint reaches its log (P14). Call it on the loop. */
public final class MintGate {
  /** How mints are throttled, here and in servers. */
  public static final Throttle.Limits LIMITS =
      new Throttle.Limits(Throttle.Limits.ANY_NUMBER, 10_000, 20, 1000, 50);

  private static final long PROBE_GAP_MS = 20;

  private final Loop loop;
  private final String region;
  private final Throttle fromOtherRegions;
  private final Backlog backlog = new Backlog();
  private long nextProbeMs;

  MintGate(Loop loop, String region, LongSupplier regionBacklogMs) {
    this.loop = loop;
    this.region = region;
    fromOtherRegions = new Throttle(loop, LIMITS, regionBacklogMs);
  }

  /** A region's own servers hear how late it is, and have already held back their mints. */
  CompletableFuture<?> admit(Identity caller, StoreCommand.Mint mint) {
    return caller.region().equals(region)
        ? completedFuture(true)
        : fromOtherRegions.enter(mint.signIn().principal()).thenAccept(MintGate::requireAdmitted);
  }

  /** Call it for each request. Now and then it times one round of the loop. */
  void noteRequest() {
    long askedAtMs = loop.monotonicMs();
    if (askedAtMs >= nextProbeMs) {
      nextProbeMs = Long.MAX_VALUE;
      loop.schedule(
          0,
          () -> {
            long nowMs = loop.monotonicMs();
            backlog.note(nowMs - askedAtMs, nowMs);
            nextProbeMs = askedAtMs + PROBE_GAP_MS;
          });
    }
  }

  /** Of this member's loop. */
  long backlogMs() {
    return backlog.ms(loop.monotonicMs());
  }

  private static void requireAdmitted(boolean admitted) {
    if (!admitted) {
      throw new Refused(Refusal.OVERLOADED);
    }
  }
}
