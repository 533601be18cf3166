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
import latchkey.wire.Feature;

/**
 * Fetches the directory's news for a server whose witness is silent, and keeps it for the next
 * poll, on its disk too. The region may be cut off before its witness is back, and would then serve
 * without marks that were due while it could still be reached (P6). The server itself enforces only
 * what its witness has committed (P9).
 */
final class Lookout {
  private final Mirror mirror;
  private final DirectoryClient directory;
  private final Finds kept;
  private final Set<String> asked = new HashSet<>();
  private final List<Page> found = new ArrayList<>();
  private long deltasTo;
  private long noticesTo;
  private long outlinesTo;
  private long bytes;

  Lookout(Surroundings around, Mirror mirror, Finds kept) {
    this.mirror = mirror;
    this.kept = kept;
    found.addAll(kept.recall());
    directory = new DirectoryClient(around);
  }

  /** After a cut nothing is due soon, and an outline would refuse too many. */
  void look(boolean wasConnected) {
    for (String member : directory.members()) {
      if (asked.add(member)) {
        directory
            .describe(member)
            .thenCompose(status -> fetch(member, status.markIndex(), wasConnected))
            .whenComplete((_, _) -> asked.remove(member));
      }
    }
  }

  /** In the order in which they fit. A poll has no room for them until the level is known. */
  List<Page> found() {
    return Feature.NOTICES_EVERYWHERE.isOnAt(mirror.level()) ? List.copyOf(found) : List.of();
  }

  /** The witness has these. Gives whether that is all. */
  boolean passedOn(List<Page> pages) {
    if (found.removeIf(page -> pages.contains(page) || !HandedPages.isNewTo(mirror, page))) {
      kept.note(List.copyOf(found), mirror.level());
    }
    if (found.isEmpty()) {
      deltasTo = 0;
      noticesTo = 0;
      outlinesTo = 0;
      bytes = 0;
    }
    return found.isEmpty();
  }

  /**
   * Deltas are better, since a moved device waits for its own. Notices pass a bulk edit, and
   * outlines a flood.
   */
  private CompletableFuture<?> fetch(String member, long index, boolean mayOutline) {
    if (index <= reach()) {
      return completedFuture(index);
    }
    if (bytes < Publisher.PAGE_BYTES && mirror.known() == mirror.index()) {
      Want want = new Want(Math.max(deltasTo, mirror.index()), 0, 0);
      return directory.fetch(member, want).thenAccept(this::takeDeltas);
    }
    CompletableFuture<?> noticed =
        outlinesTo == 0
            ? directory.lookAhead(member, mirror, true).thenAccept(this::takeNotices)
            : completedFuture(index);
    return noticed.thenCompose(
        _ ->
            mayOutline && reach() < index
                ? directory.outlineAfter(member, reach()).thenAccept(this::takeOutline)
                : completedFuture(null));
  }

  private long reach() {
    return Math.max(Math.max(deltasTo, noticesTo), Math.max(outlinesTo, mirror.outlined()));
  }

  private void add(Page page) {
    found.add(page);
    kept.note(List.copyOf(found), mirror.level());
  }

  private void takeOutline(Page.Outlined page) {
    if (page.after() <= reach() && reach() < page.reach()) {
      add(page);
      outlinesTo = page.reach();
    }
  }

  private void takeDeltas(Page page) {
    if (!(page instanceof Page.Deltas deltas)) {
      bytes = Publisher.PAGE_BYTES;
    } else if (deltas.reach() > Math.max(deltasTo, mirror.index())) {
      add(deltas);
      deltasTo = deltas.reach();
      bytes += deltas.deltas().stream().mapToLong(it -> it.length).sum();
    }
  }

  private void takeNotices(Page.Ahead page) {
    if (outlinesTo == 0 && page.reach() > Math.max(noticesTo, mirror.known())) {
      found.removeIf(it -> it instanceof Page.Ahead older && older.reach() <= page.reach());
      add(page);
      noticesTo = page.reach();
    }
  }
}
