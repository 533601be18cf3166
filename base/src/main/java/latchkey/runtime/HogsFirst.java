package latchkey.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * A {@link Throttle} that holds back a hog at a shorter backlog than anybody else. An overload that
 * one sender causes then spares the others, even at servers that it does not use. Any thread may
 * call it.
 */
public final class HogsFirst {
  /** A refused hog goes back and forth between servers. */
  private static final long HOG_LASTS_MS = 5000;

  static final String KNOB = System.getenv().getOrDefault("KNOB", "");
  private final LongSupplier ownMs;
  private volatile long othersAtMs = Long.MIN_VALUE / 2;
  private final Loop loop;
  private final Hogs hogs = new Hogs();
  private final Throttle forHogs;
  private final Throttle forOthers;
  private volatile long hogAtMs = Long.MIN_VALUE / 2;

  /**
   * For work that never leaves its throttle.
   *
   * @param ownMs the part of the backlog that is this process's. Only that counts more for a hog,
   *     since an ordinary job can be most of what a little used server sees
   */
  public HogsFirst(Loop loop, Throttle.Limits limits, LongSupplier backlogMs, LongSupplier ownMs) {
    this.loop = loop;
    this.ownMs = ownMs;
    forOthers = new Throttle(loop, limits, backlogMs, new Leeway(Leeway.LONG_MS, this::hasAHog));
    LongSupplier hogsBacklogMs =
        () ->
            Math.max(
                Math.max(backlogMs.getAsLong(), forOthers.isHoldingAny() ? Leeway.LONG_MS : 0),
                Math.min(ownMs.getAsLong() * Leeway.LONG_MS / Leeway.SHORT_MS, Leeway.LONG_MS));
    forHogs = new Throttle(loop, limits, hogsBacklogMs, new Leeway(Leeway.LONG_MS, () -> false));
  }

  /** As {@link Throttle#enter}. */
  public CompletableFuture<Boolean> enter(String sender) {
    long nowMs = loop.monotonicMs();
    if (!hogs.note(sender, nowMs)) {
      return forOthers.enter(sender);
    }
    hogAtMs = nowMs;
    if (KNOB.contains("h") && forOthers.isHoldingAny()) {
      othersAtMs = nowMs;
    }
    if ((KNOB.contains("r") && forOthers.hasJustRefused())
        || nowMs - othersAtMs < 2000
        || (KNOB.contains("o") && ownMs.getAsLong() >= 250)) {
      return CompletableFuture.completedFuture(false);
    }
    return forHogs.enter(sender);
  }

  private boolean hasAHog() {
    return loop.monotonicMs() - hogAtMs < HOG_LASTS_MS;
  }
}
