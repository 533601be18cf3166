package latchkey.store;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import latchkey.consensus.Replica;
import latchkey.feed.Mirror;
import latchkey.feed.Page;
import latchkey.runtime.Loop;

/**
 * The changes that others have brought to a member of the witness while it fetched none itself: a
 * server's {@link Lookout}, or the directory's {@link latchkey.directory.SilentRegions}. The member
 * commits them if it leads, or once it does. The mirror takes only what goes on from its own
 * history.
 */
final class HandedPages {
  private static final int MOST_KEPT = 4096;

  private static final long TICK_MS = 250;

  /** Longer than an idle log's ticks, and shorter than the silence after which pages are sent. */
  private static final long STILL_MS = 500;

  private static final long WAKING_MS = 3000;

  private final Loop loop;
  private final Replica<StoreCommand> replica;
  private final StoreState state;
  private final Mirror mirror;
  private final List<Page> kept = new ArrayList<>();
  private long ranAtMs;
  private long wokeAtMs = Long.MIN_VALUE / 2;

  HandedPages(Loop loop, Replica<StoreCommand> replica, StoreState state) {
    this.loop = loop;
    this.replica = replica;
    this.state = state;
    mirror = state.mirror;
    ranAtMs = loop.monotonicMs();
    loop.every(TICK_MS, this::noteRunning);
  }

  static boolean isNewTo(Mirror mirror, Page page) {
    return switch (page) {
      case Page.Deltas deltas -> deltas.reach() > mirror.index();
      case Page.Ahead ahead -> ahead.reach() > mirror.known();
      case Page.Part _ -> false;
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
  void keep(List<Page> pages) {
    noteRunning();
    boolean mayBeDue =
        loop.monotonicMs() - wokeAtMs < WAKING_MS
            || replica.nowMs() - state.outages.lastEntryMs() > STILL_MS;
    if (kept.size() < MOST_KEPT) {
      pages.stream().filter(it -> mayBeDue || it instanceof Page.Deltas).forEach(kept::add);
    }
    progressed();
  }

  private void noteRunning() {
    long nowMs = loop.monotonicMs();
    wokeAtMs = nowMs - ranAtMs > STILL_MS ? nowMs : wokeAtMs;
    ranAtMs = nowMs;
  }

  /** A lease in a cut waits for the log, and so for these. */
  void progressed() {
    kept.removeIf(page -> !isNewTo(mirror, page));
    if (replica.isLeader() && !kept.isEmpty()) {
      List<Page> fitting = takeFitting();
      commit(fitting)
          .whenComplete(
              (_, failure) -> {
                if (failure != null) {
                  kept.addAll(fitting);
                }
              });
    }
  }

  /** Those that lie beyond a gap stay. */
  private List<Page> takeFitting() {
    kept.sort(Comparator.comparingLong(HandedPages::startOf));
    var fitting = new ArrayList<Page>();
    long index = mirror.index();
    long known = mirror.known();
    for (Page page : kept) {
      if (page instanceof Page.Deltas it && it.after() <= index && index < it.reach()) {
        index = it.reach();
        known = Math.max(known, index);
        fitting.add(page);
      } else if (page instanceof Page.Ahead it && it.after() <= known && known < it.reach()) {
        known = it.reach();
        fitting.add(page);
      }
    }
    kept.removeAll(fitting);
    return fitting;
  }

  private static long startOf(Page page) {
    return page instanceof Page.Deltas it ? it.after() : ((Page.Ahead) page).after();
  }
}
