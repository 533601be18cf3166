package latchkey.store.witness;

import static latchkey.model.LeaseTimes.DEADLINE_AFTER_A_HEAL_MS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import latchkey.consensus.Replica;
import latchkey.feed.Mirror;
import latchkey.feed.Page;
import latchkey.runtime.Loop;
import latchkey.store.StoreCommand;
import latchkey.store.StoreState;

/**
 * The changes that others have brought to a member of the witness while it fetched none itself: a
 * server's {@code StandbyFetcher}, or the directory's {@link latchkey.directory.SilentRegions}. The
 * member commits them if it leads, or once it does. The mirror takes only what goes on from its own
 * history. Outlines wait until they are due, since they refuse more than their deltas would.
 */
public final class HandedPages {
  private static final int MOST_KEPT = 4096;

  private static final long TICK_MS = 250;

  /** Longer than an idle log's ticks, and shorter than the silence after which pages are sent. */
  private static final long STILL_MS = 500;

  private static final long WAKING_MS = 3000;

  /** After one, an old confirmation shows no cut. A starved member has many shorter ones. */
  private static final long LONG_STALL_MS = 2000;

  private final Loop loop;
  private final Replica<StoreCommand> replica;
  private final StoreState state;
  private final Mirror mirror;
  private final List<Page> kept = new ArrayList<>();
  private long ranAtMs;
  private long wokeAtMs = Long.MIN_VALUE / 2;
  private long stalledAtMs = Long.MIN_VALUE / 2;

  /** When this member last ran while its log went on and no round confirmed. */
  private long cutAtMs = Long.MIN_VALUE / 2;

  /** What became due while the witness stood still. */
  private long owed;

  private long committingOwed;

  HandedPages(Loop loop, Replica<StoreCommand> replica, StoreState state) {
    this.loop = loop;
    this.replica = replica;
    this.state = state;
    mirror = state.mirror;
    ranAtMs = loop.monotonicMs();
    loop.every(TICK_MS, this::noteRunning);
  }

  public static boolean isNewTo(Mirror mirror, Page page) {
    return switch (page) {
      case Page.Deltas deltas -> deltas.reach() > mirror.index();
      case Page.Ahead ahead -> ahead.reach() > mirror.known();
      case Page.Outlined outline -> outline.reach() > mirror.outlined();
      case Page.Part _, Page.Patched _ -> false;
    };
  }

  CompletableFuture<?> commit(List<Page> pages) {
    return CompletableFuture.allOf(
        pages.stream()
            .filter(page -> isNewTo(mirror, page))
            .map(page -> replica.submit(new StoreCommand.Accept(page)))
            .toArray(CompletableFuture<?>[]::new));
  }

  /**
   * A witness that has been running is silent because it is cut off, so these are not due. It then
   * takes no notices, whose moved devices would wait for their edits until the heal (P7).
   */
  public void keep(List<Page> pages, long owedIfStill) {
    noteRunning();
    long nowMs = loop.monotonicMs();
    boolean mayBeDue = nowMs - wokeAtMs < WAKING_MS || isTheLogStill();
    boolean isOwed = mayBeDue && nowMs - cutAtMs >= DEADLINE_AFTER_A_HEAL_MS;
    owed = isOwed ? Math.max(owed, owedIfStill) : owed;
    for (Page page : pages) {
      boolean wanted =
          page instanceof Page.Outlined
              ? isOwed || owedIfStill == 0
              : mayBeDue || page instanceof Page.Deltas;
      if (wanted && kept.size() < MOST_KEPT) {
        kept.add(page);
      }
    }
    progressed();
  }

  private boolean isTheLogStill() {
    return replica.nowMs() - state.outages.lastEntryMs() > STILL_MS;
  }

  private void noteRunning() {
    long nowMs = loop.monotonicMs();
    wokeAtMs = nowMs - ranAtMs > STILL_MS ? nowMs : wokeAtMs;
    stalledAtMs = nowMs - ranAtMs > LONG_STALL_MS ? nowMs : stalledAtMs;
    ranAtMs = nowMs;
    if (nowMs - stalledAtMs >= WAKING_MS
        && !isTheLogStill()
        && state.outages.lastEntryMs() - state.confirmedAtMs() > WAKING_MS) {
      cutAtMs = nowMs;
    }
  }

  /** Once one is enforced, the next must follow as promptly as deltas would. */
  boolean outlinesAreDue() {
    return mirror.outlined() > mirror.known()
        || mirror.outlined() < Math.max(owed, state.owedIndex());
  }

  /** How far the mirror would come with the outlines that wait here. */
  long outlined() {
    return fitting(true).stream()
        .mapToLong(HandedPages::endOf)
        .reduce(mirror.outlined(), Math::max);
  }

  void enforceOutlines() {
    commitFitting(true);
  }

  /** A lease in a cut waits for the log, and so for these. */
  void progressed() {
    kept.removeIf(page -> !isNewTo(mirror, page));
    if (!replica.isLeader()) {
      return;
    }
    if (owed > Math.max(committingOwed, Math.max(state.owedIndex(), mirror.known()))) {
      committingOwed = owed;
      replica.submit(new StoreCommand.Overtaken(owed)).whenComplete((_, _) -> committingOwed = 0);
    }
    if (!kept.isEmpty()) {
      commitFitting(outlinesAreDue());
    }
  }

  private void commitFitting(boolean withOutlines) {
    List<Page> fitting = fitting(withOutlines);
    kept.removeAll(fitting);
    commit(fitting)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                kept.addAll(fitting);
              }
            });
  }

  /** Those that lie beyond a gap stay. */
  private List<Page> fitting(boolean withOutlines) {
    kept.sort(Comparator.comparingLong(HandedPages::startOf));
    var fitting = new ArrayList<Page>();
    long index = mirror.index();
    long known = mirror.known();
    long outlined = mirror.outlined();
    for (Page page : kept) {
      long had =
          page instanceof Page.Deltas ? index : page instanceof Page.Ahead ? known : outlined;
      boolean isAnOutline = page instanceof Page.Outlined;
      if (startOf(page) <= had && had < endOf(page) && (withOutlines || !isAnOutline)) {
        fitting.add(page);
        index = page instanceof Page.Deltas ? endOf(page) : index;
        known = isAnOutline ? known : Math.max(known, endOf(page));
        outlined = Math.max(outlined, endOf(page));
      }
    }
    return fitting;
  }

  private static long startOf(Page page) {
    return switch (page) {
      case Page.Deltas it -> it.after();
      case Page.Ahead it -> it.after();
      case Page.Outlined it -> it.after();
      case Page.Part it -> it.index();
      case Page.Patched it -> it.index();
    };
  }

  private static long endOf(Page page) {
    return switch (page) {
      case Page.Deltas it -> it.reach();
      case Page.Ahead it -> it.reach();
      case Page.Outlined it -> it.reach();
      case Page.Part it -> it.index();
      case Page.Patched it -> it.index();
    };
  }
}
