package latchkey.store;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import latchkey.consensus.Replica;
import latchkey.feed.Mirror;
import latchkey.feed.Page;

/**
 * The changes that others have brought to a member of the witness while it fetched none itself: a
 * server's {@link Lookout}, or the directory's {@link latchkey.directory.SilentRegions}. The member
 * commits them if it leads, or once it does. The mirror takes only what goes on from its own
 * history.
 */
final class HandedPages {
  private static final int MOST_KEPT = 4096;

  private final Replica<StoreCommand> replica;
  private final Mirror mirror;
  private final List<Page> kept = new ArrayList<>();

  HandedPages(Replica<StoreCommand> replica, Mirror mirror) {
    this.replica = replica;
    this.mirror = mirror;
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

  void keep(List<Page> pages) {
    if (kept.size() < MOST_KEPT) {
      kept.addAll(pages);
    }
    progressed();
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
