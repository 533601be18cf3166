package latchkey.server.lease;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static latchkey.model.LeaseTimes.CATCH_UP_MS;
import static latchkey.model.LeaseTimes.LEASE_MS;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import latchkey.feed.Losses;
import latchkey.feed.Unbuilt;
import latchkey.feed.View;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.Settings;
import latchkey.model.Standing;
import latchkey.runtime.Gate;
import latchkey.runtime.Loop;
import latchkey.runtime.Suspensions;
import latchkey.store.witness.Renewal;
import org.jspecify.annotations.Nullable;

/**
 * Whether this server may serve (P6, P7), and its region's time. Any thread may read it.
 *
 * <p>A cut region's long lease is a reserve. It is drawn on only while the server is in touch with
 * its witness, since the region may otherwise have healed, and saved a mark, without it.
 *
 * <p>A lease on a view that is too old to serve from counts only for what the upgrade needs. For
 * all else the server is unsure, so no code that permits anything has to ask about old levels.
 */
public final class Lease {
  /** Times are on this process's monotonic clock. */
  private record Terms(
      long sentAtMs, long endMs, long confirmedAtMs, boolean cut, long timeOffsetMs) {}

  private static final long ASK_AGAIN_MS = 200;

  private final Loop loop;
  private final long ownCeilingMs;
  private final BooleanSupplier viewIsTooOld;
  private final Gate renewals;
  private final Suspensions suspensions;
  private volatile @Nullable Terms terms;
  private volatile long ceilingMs;
  private volatile Unbuilt unbuilt = Unbuilt.NONE;

  /** Only the loop uses it. */
  private long reserveEndMs = Long.MIN_VALUE;

  private long closedAtMs;
  private volatile long closeHeardAtMs = Long.MIN_VALUE;

  public Lease(Loop loop, Settings settings, BooleanSupplier viewIsTooOld) {
    this.loop = loop;
    this.viewIsTooOld = viewIsTooOld;
    this.ownCeilingMs = settings.stalenessCeiling().toMillis();
    this.ceilingMs = ownCeilingMs;
    this.renewals = new Gate(loop);
    this.suspensions = new Suspensions(loop);
  }

  /**
   * Lets the coming renewal rest on these losses. They are due when the lease that this server
   * holds without them ends, or at once if it is past the ceiling and so serves nobody. Call it on
   * the loop.
   */
  public void restOn(Losses losses, Renewal renewal, View view) {
    Terms held = terms;
    if (held == null
        || suspensions.anySince(held.sentAtMs())
        || loop.monotonicMs() - held.confirmedAtMs() >= ceilingMs) {
      unbuilt = unbuilt.with(losses, loop.monotonicMs(), view).dueBy(loop.monotonicMs());
    } else {
      // One of them may have settled a local lock that this server never heard of.
      long dueAtMs =
          renewal.mayCatchUp() ? Math.max(held.endMs(), reserveEndMs(true)) : held.endMs();
      unbuilt = unbuilt.with(losses, dueAtMs, view);
    }
  }

  /** The mirror has moved to this view. Call it on the loop. */
  public void built(View view) {
    unbuilt = unbuilt.beyond(view);
  }

  /** What the lease rests on beside the mirror. Read it after the standing, and before the view. */
  public Unbuilt unbuilt() {
    Unbuilt held = unbuilt;
    return held.isEmpty() ? held : held.asOf(loop.monotonicMs());
  }

  /** Only once all that the renewal names is enforced. Counts from the poll's send. */
  public void renew(Renewal renewal, long sentAtMs) {
    if (closedAtMs != renewal.closedAtMs()) {
      closedAtMs = renewal.closedAtMs();
      closeHeardAtMs = loop.monotonicMs();
    }
    ceilingMs = renewal.ceilingWithin(ownCeilingMs);
    Terms old = terms;
    boolean goesOn = old != null && !suspensions.anySince(old.sentAtMs());
    long endMs = sentAtMs + renewal.leaseMs();
    reserveEndMs = goesOn && renewal.cut() ? reserveEndMs : Long.MIN_VALUE;
    if (renewal.isLong()) {
      reserveEndMs = Math.max(reserveEndMs, endMs);
      endMs = sentAtMs + LEASE_MS;
    }
    terms =
        new Terms(
            sentAtMs,
            old != null && goesOn ? Math.max(old.endMs(), endMs) : endMs,
            confirmedAtMs(renewal.confirmationAgeMs(), sentAtMs, old),
            renewal.cut(),
            renewal.timeMs() - loop.monotonicMs());
    renewals.recheck();
  }

  /** Whether being in touch with the witness would lengthen the lease. Call it on the loop. */
  public boolean hasAReserve() {
    return loop.monotonicMs() < reserveEndMs;
  }

  /**
   * The witness has answered a question that was sent at this time. Call it on the loop.
   *
   * @param catchingUp see {@link Renewal#mayCatchUp}
   */
  public void inTouch(long sentAtMs, boolean catchingUp) {
    Terms held = terms;
    long endMs = Math.min(sentAtMs + LEASE_MS, reserveEndMs(catchingUp));
    if (held != null && endMs > held.endMs()) {
      terms =
          new Terms(held.sentAtMs(), endMs, held.confirmedAtMs(), held.cut(), held.timeOffsetMs());
      renewals.recheck();
    }
  }

  private long reserveEndMs(boolean catchingUp) {
    return reserveEndMs + (catchingUp ? CATCH_UP_MS : 0);
  }

  /** A slow poll makes the same confirmation seem older, by up to as long as the poll took. */
  private long confirmedAtMs(long ageMs, long sentAtMs, @Nullable Terms old) {
    return old != null && ageMs < ceilingMs && old.confirmedAtMs() <= loop.monotonicMs() - ageMs
        ? Math.max(old.confirmedAtMs(), sentAtMs - ageMs)
        : sentAtMs - ageMs;
  }

  /** Read this before the state that a decision rests on: a renewal is published after it. */
  public Standing standing() {
    Standing standing = standingAtAnyLevel();
    return viewIsTooOld.getAsBoolean() ? Standing.UNSURE : standing;
  }

  /** Whether the witness vouches for a view that is too old to serve from. */
  public boolean awaitsTheUpgrade() {
    return standingAtAnyLevel() != Standing.UNSURE && viewIsTooOld.getAsBoolean();
  }

  private Refusal refusalIn(Standing standing) {
    return standing == Standing.UNSURE && awaitsTheUpgrade()
        ? Refusal.UPGRADE_DUE
        : standing.refusal();
  }

  private Standing standingAtAnyLevel() {
    Terms held = terms;
    long now = loop.monotonicMs();
    return held == null || suspensions.anySince(held.sentAtMs())
        ? Standing.UNSURE
        : Standing.of(now < held.endMs(), now - held.confirmedAtMs() >= ceilingMs, held.cut());
  }

  /** The standing, as soon as it is known or when the time is up. */
  public CompletableFuture<Standing> await(long timeoutMs) {
    return awaitAtAnyLevel(timeoutMs).thenApply(_ -> standing());
  }

  /** The same, for what an admin needs to upgrade a cluster that is too old to serve. */
  public CompletableFuture<Standing> awaitAtAnyLevel(long timeoutMs) {
    return renewals
        .awaitFromAnyThread(() -> standingAtAnyLevel() != Standing.UNSURE, timeoutMs)
        .thenApply(_ -> standingAtAnyLevel());
  }

  /**
   * Asks a shard under this server's standing, once that is known or at the deadline. A shard whose
   * region has caught up decides nothing for a stale server, which is about to hear the same news.
   * So it is asked again until the deadline.
   */
  public <T> CompletableFuture<T> askUnder(
      long deadlineMs, Function<Standing, CompletableFuture<T>> ask) {
    return await(deadlineMs - loop.monotonicMs())
        .thenCompose(
            standing ->
                ask.apply(standing)
                    .exceptionallyCompose(
                        failure ->
                            standing == Standing.STALE
                                    && Refused.reasonOf(failure) == Refusal.NO_LEASE
                                    && loop.monotonicMs() + ASK_AGAIN_MS < deadlineMs
                                ? renewals
                                    .awaitFromAnyThread(
                                        () -> standing() != Standing.STALE, ASK_AGAIN_MS)
                                    .thenCompose(_ -> askUnder(deadlineMs, ask))
                                : failedFuture(explained(failure))));
  }

  private Throwable explained(Throwable failure) {
    return awaitsTheUpgrade() && Refused.reasonOf(failure) == Refusal.NO_LEASE
        ? new Refused(Refusal.UPGRADE_DUE)
        : failure;
  }

  /** Fails with {@link Refused} unless this server may serve by then. */
  public CompletableFuture<Standing> require(long timeoutMs) {
    return await(timeoutMs).thenCompose(this::ifItServes);
  }

  /** The same, for what an admin needs to upgrade a cluster that is too old to serve. */
  public CompletableFuture<Standing> requireAtAnyLevel(long timeoutMs) {
    return awaitAtAnyLevel(timeoutMs).thenCompose(this::ifItServes);
  }

  private CompletableFuture<Standing> ifItServes(Standing standing) {
    return standing.serves()
        ? completedFuture(standing)
        : failedFuture(new Refused(refusalIn(standing)));
  }

  /** Until then the view may be from a replayed snapshot, of any age. */
  public boolean wasEverGiven() {
    return terms != null;
  }

  /** When this server last heard that a line of its region was closed. */
  public long closeHeardAtMs() {
    return closeHeardAtMs;
  }

  public long leftMs() {
    Terms held = terms;
    return held == null || suspensions.anySince(held.sentAtMs())
        ? 0
        : held.endMs() - loop.monotonicMs();
  }

  /** Until the witness has answered, as old as the ceiling allows. */
  public long confirmationAgeMs() {
    Terms held = terms;
    return held == null ? ceilingMs : Math.max(0, loop.monotonicMs() - held.confirmedAtMs());
  }

  /** The witness's time, carried forward. 0 until the witness has answered. */
  public long timeMs() {
    return timeAt(loop.monotonicMs());
  }

  /** The same at this reading of the monotonic clock. */
  public long timeAt(long monotonicMs) {
    Terms held = terms;
    return held == null ? 0 : monotonicMs + held.timeOffsetMs();
  }
}
