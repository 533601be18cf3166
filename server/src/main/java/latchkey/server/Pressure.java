package latchkey.server;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import latchkey.runtime.HogsFirst;
import latchkey.runtime.Loop;
import latchkey.runtime.Throttle;

/**
 * How late the work for open shells is, here and in the region. New work is let in by that (P14).
 * Any thread may call it.
 */
public final class Pressure {
  /** The witness's word counts for no longer, since it may be its last for a while. */
  private static final long NEWS_LASTS_MS = 1000;

  /** Mints give way first by this much, since a client needs a connection even to be refused. */
  private static final long MINTS_FIRST_MS = 200;

  /** A new server's throttle needs about this long to learn what it carries. */
  private static final long NEW_FOR_MS = 15_000;

  private record News(long regionMs, long heardAtMs) {}

  private final Loop loop;
  private final BooleanSupplier portsOpen;
  private final List<LongSupplier> backlogs = new CopyOnWriteArrayList<>();
  private volatile News news = new News(0, 0);
  private volatile long startingAtMs = Long.MIN_VALUE / 2;

  Pressure(Loop loop, BooleanSupplier portsOpen) {
    this.loop = loop;
    this.portsOpen = portsOpen;
  }

  /** Adds one of this server's queues, measured as {@link latchkey.runtime.Backlog} does. */
  public void watch(LongSupplier backlogMs) {
    backlogs.add(backlogMs);
  }

  /** The longest standing wait in this server. */
  public long ownMs() {
    long longestMs = 0;
    for (LongSupplier backlog : backlogs) {
      longestMs = Math.max(longestMs, backlog.getAsLong());
    }
    return longestMs;
  }

  /** The same for the region's busy servers and its shards. */
  public long regionMs() {
    News last = news;
    return loop.monotonicMs() - last.heardAtMs() < NEWS_LASTS_MS ? last.regionMs() : 0;
  }

  /** For work that costs only this server's CPU. */
  public Throttle throttle(Throttle.Limits limits) {
    return new Throttle(loop, limits, () -> unlessStarting(ownMs() - MINTS_FIRST_MS));
  }

  /** For work that brings more work to the whole region. */
  public Throttle regionalThrottle(Throttle.Limits limits) {
    return new Throttle(loop, limits, this::regionalMs);
  }

  /** For mints, of which one job may send most. */
  public HogsFirst mintThrottle(Throttle.Limits limits) {
    return new HogsFirst(loop, limits, this::forMintsMs, this::ownMs);
  }

  /**
   * A restarted server's neighbour has all their devices, and is often a little late for good. The
   * newcomer would take that for an overload, and its own first few mints for all that fit.
   */
  private long forMintsMs() {
    boolean isNew = loop.monotonicMs() - startingAtMs < NEW_FOR_MS;
    return isNew && othersMs() < HogsFirst.LEEWAY_MS ? unlessStarting(ownMs()) : regionalMs();
  }

  private long regionalMs() {
    return unlessStarting(Math.max(ownMs(), othersMs()));
  }

  /** Another's backlog is never hopeless: it may be a leader's that is about to be replaced. */
  private long othersMs() {
    return Math.min(regionMs(), Throttle.HOPELESS_MS - 1);
  }

  void heard(long regionMs) {
    long nowMs = loop.monotonicMs();
    news = new News(regionMs, nowMs);
    if (!portsOpen.getAsBoolean()) {
      startingAtMs = nowMs;
    }
  }

  /** A server that is starting has no CPU to spare. */
  private long unlessStarting(long backlogMs) {
    return portsOpen.getAsBoolean() ? Math.max(0, backlogMs) : Throttle.HOPELESS_MS;
  }
}
