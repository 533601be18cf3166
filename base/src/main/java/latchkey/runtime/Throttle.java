package latchkey.runtime;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets one kind of new work start as fast as older work leaves room for it, and shares that room
 * fairly among senders (P14). Any thread may call it.
 *
 * <p>A short overload only delays new work. In one that lasts, waiting would gain nothing and tie
 * up the senders, so they are refused quickly.
 */
public final class Throttle {
  /**
   * @param atOnce how many may have entered and not left
   * @param leastPerS this many may start however late older work is
   * @param patienceMs the longest wait
   * @param briefMs the longest wait after that has not been enough
   */
  public record Limits(int atOnce, int waiting, double leastPerS, long patienceMs, long briefMs) {
    /** For work that never calls {@link Throttle#leave}. */
    public static final int ANY_NUMBER = Integer.MAX_VALUE;
  }

  /** A backlog this long will outlast anybody's patience. */
  public static final long HOPELESS_MS = 2000;

  /** The sender then still has time to ask another server. */
  private static final long HOPELESS_WAIT_MS = 200;

  /**
   * More may wait than will get a turn, so that the lightest can be chosen. The rest go at once.
   */
  private static final int PLACES_PER_TURN = 2;

  private static final int SPARE_PLACES = 8;

  /**
   * For so long after the first refusal, only those whose own patience has run out are refused, as
   * long as most get in. Otherwise one refusal would throw out all who wait, often just as the
   * backlog ends. See journal/what-is-full-at-the-peak.md.
   */
  private static final long GRACE_MS = 3000;

  private static final long TICK_MS = 10;
  private static final CompletableFuture<Boolean> AT_ONCE = completedFuture(true);

  private final Loop loop;
  private final Limits limits;
  private final Leeway leeway;
  private final Allowance allowance;
  private final FairQueue<CompletableFuture<Boolean>> queue = new FairQueue<>();
  private int inside;
  private boolean ticking;
  private boolean serving;

  /** Refusals make the overload count as lasting, until they cease or the demand is met. */
  private long refusedAtMs = Long.MIN_VALUE / 2;

  private long graceEndsAtMs = Long.MIN_VALUE;

  /** {@code backlogMs} says how late the older work is, as a {@link Backlog} does. */
  public Throttle(Loop loop, Limits limits, LongSupplier backlogMs) {
    this(loop, limits, backlogMs, new Leeway(Leeway.SHORT_MS, () -> false));
  }

  Throttle(Loop loop, Limits limits, LongSupplier backlogMs, Leeway leeway) {
    this.loop = loop;
    this.limits = limits;
    this.leeway = leeway;
    allowance = new Allowance(backlogMs, leeway, limits.leastPerS(), loop.monotonicMs());
  }

  /** Completes with true when the work may start, or with false if it is refused. */
  public CompletableFuture<Boolean> enter(String sender) {
    CompletableFuture<Boolean> turn;
    CompletableFuture<Boolean> pushedOut = null;
    synchronized (this) {
      long nowMs = loop.monotonicMs();
      allowance.offer();
      if (queue.isEmpty() && start(nowMs)) {
        if (allowance.isLimiting()) {
          queue.served(sender, nowMs);
        }
        return AT_ONCE;
      }

      turn = new CompletableFuture<>();
      queue.add(sender, turn, nowMs);
      if (queue.size() > limits.waiting()) {
        pushedOut = queue.dropHeaviest();
      } else if (isLasting(nowMs) && queue.size() > placesWorthHaving(nowMs)) {
        pushedOut = queue.dropHeaviest();
        noteRefusal(nowMs);
      }
      tickSoon();
    }
    if (pushedOut != null) {
      pushedOut.complete(false);
    }
    return turn;
  }

  synchronized boolean hasJustRefused() {
    return loop.monotonicMs() - refusedAtMs < 3000;
  }

  synchronized boolean isHoldingAny() {
    return !queue.isEmpty();
  }

  /** Work that entered has ended. */
  public void leave() {
    synchronized (this) {
      inside--;
    }
    serve();
  }

  private boolean start(long nowMs) {
    if (inside == limits.atOnce() || !allowance.take(nowMs)) {
      return false;
    }
    inside += limits.atOnce() == Limits.ANY_NUMBER ? 0 : 1;
    return true;
  }

  private void noteRefusal(long nowMs) {
    boolean mostGetIn = 2 * queue.size() < allowance.demandPerS() * limits.patienceMs() / 1000;
    if (!mostGetIn) {
      graceEndsAtMs = nowMs;
    } else if (nowMs - refusedAtMs >= limits.patienceMs()) {
      graceEndsAtMs = nowMs + GRACE_MS;
    }
    refusedAtMs = nowMs;
    leeway.noteRefusal();
  }

  private boolean isLasting(long nowMs) {
    return isHopeless()
        || allowance.isFlooded()
        || (nowMs - refusedAtMs < limits.patienceMs()
            && nowMs >= graceEndsAtMs
            && !allowance.meetsTheDemand());
  }

  private boolean isHopeless() {
    return allowance.backlogMs() >= HOPELESS_MS;
  }

  private long longestWaitMs(long nowMs) {
    if (isHopeless()) {
      return Math.min(limits.briefMs(), HOPELESS_WAIT_MS);
    }
    return isLasting(nowMs) ? limits.briefMs() : limits.patienceMs();
  }

  private double placesWorthHaving(long nowMs) {
    return SPARE_PLACES + PLACES_PER_TURN * allowance.perS() * longestWaitMs(nowMs) / 1000;
  }

  private void tickSoon() {
    if (!ticking && !queue.isEmpty()) {
      ticking = true;
      loop.schedule(TICK_MS, this::tick);
    }
  }

  private void tick() {
    serve();
    synchronized (this) {
      ticking = false;
      tickSoon();
    }
  }

  /** One caller at a time, or work that leaves at once would recurse through the whole queue. */
  private void serve() {
    synchronized (this) {
      if (serving) {
        return;
      }
      serving = true;
    }
    for (Runnable next = next(); next != null; next = next()) {
      next.run();
    }
  }

  private synchronized @Nullable Runnable next() {
    long nowMs = loop.monotonicMs();
    boolean admitted = !queue.isEmpty() && start(nowMs);
    if (!admitted && !queue.hasAnyFromBefore(nowMs - longestWaitMs(nowMs))) {
      serving = false;
      return null;
    }
    if (!admitted) {
      noteRefusal(nowMs);
    }
    CompletableFuture<Boolean> turn = admitted ? queue.serveLightest() : queue.dropOldest();
    return () -> turn.complete(admitted);
  }
}
