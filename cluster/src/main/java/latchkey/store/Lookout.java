package latchkey.store;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import latchkey.consensus.Surroundings;
import latchkey.directory.DirectoryClient;
import latchkey.feed.Mirror;
import latchkey.feed.Page;
import latchkey.feed.Publisher;
import latchkey.feed.Want;

/**
 * Fetches the directory's news for a server whose witness is silent, and keeps it for the next
 * poll. The region may be cut off before its witness is back, and would then serve without marks
 * that were due while it could still be reached (P6). The server itself enforces only what its
 * witness has committed (P9).
 */
final class Lookout {
  private final Mirror mirror;
  private final DirectoryClient directory;
  private final Set<String> asked = new HashSet<>();
  private final List<Page> found = new ArrayList<>();
  private long deltasTo;
  private long noticesTo;
  private long bytes;

  Lookout(Surroundings around, Mirror mirror) {
    this.mirror = mirror;
    directory = new DirectoryClient(around);
  }

  void look() {
    for (String member : directory.members()) {
      if (asked.add(member)) {
        directory
            .describe(member)
            .thenCompose(status -> fetch(member, status.markIndex()))
            .whenComplete((_, _) -> asked.remove(member));
      }
    }
  }

  /** In the order in which they fit. */
  List<Page> found() {
    return List.copyOf(found);
  }

  /** The witness has these. Gives whether that is all. */
  boolean passedOn(List<Page> pages) {
    found.removeIf(page -> pages.contains(page) || !HandedPages.isNewTo(mirror, page));
    if (found.isEmpty()) {
      deltasTo = 0;
      noticesTo = 0;
      bytes = 0;
    }
    return found.isEmpty();
  }

  /** Deltas are better, since a moved device waits for its own. Notices pass a bulk edit. */
  private CompletableFuture<?> fetch(String member, long index) {
    long after = Math.max(deltasTo, mirror.index());
    if (index <= Math.max(after, Math.max(noticesTo, mirror.known()))) {
      return completedFuture(index);
    }
    return bytes < Publisher.PAGE_BYTES && mirror.known() == mirror.index()
        ? directory.fetch(member, new Want(after, 0, 0)).thenAccept(this::takeDeltas)
        : directory.lookAhead(member, mirror, true).thenAccept(this::takeNotices);
  }

  private void takeDeltas(Page page) {
    if (!(page instanceof Page.Deltas deltas)) {
      bytes = Publisher.PAGE_BYTES;
    } else if (deltas.reach() > Math.max(deltasTo, mirror.index())) {
      found.add(deltas);
      deltasTo = deltas.reach();
      bytes += deltas.deltas().stream().mapToLong(it -> it.length).sum();
    }
  }

  private void takeNotices(Page.Ahead page) {
    if (page.reach() > Math.max(noticesTo, mirror.known())) {
      found.removeIf(Page.Ahead.class::isInstance);
      found.add(page);
      noticesTo = page.reach();
    }
  }
}
