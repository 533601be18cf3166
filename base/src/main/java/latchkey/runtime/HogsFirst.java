package latchkey.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * A {@link Throttle} that holds back a hog at a shorter backlog than anybody else. An overload that
 * one sender causes then spares the others, even at servers that it does not use. Any thread may
 * call it.
 */
public final class HogsFirst {
  private final Loop loop;
  private final Hogs hogs = new Hogs();
  private final Throttle forHogs;
  private final Throttle forOthers;

  /** For work that never leaves its throttle. */
  public HogsFirst(Loop loop, Throttle.Limits limits, LongSupplier backlogMs) {
    this.loop = loop;
    forHogs = new Throttle(loop, limits, backlogMs);
    forOthers = new Throttle(loop, limits, backlogMs, Leeway.LONG_MS);
  }

  /** As {@link Throttle#enter}. */
  public CompletableFuture<Boolean> enter(String sender) {
    return (hogs.note(sender, loop.monotonicMs()) ? forHogs : forOthers).enter(sender);
  }
}
