package latchkey.store.follower;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static latchkey.model.LeaseTimes.OUTLINES_AFTER_A_HEAL_MS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import latchkey.consensus.Surroundings;
import latchkey.directory.DirectoryClient;
import latchkey.directory.Uptake;
import latchkey.feed.Chain;
import latchkey.feed.Mirror;
import latchkey.feed.Page;
import latchkey.feed.Publisher;
import latchkey.feed.Want;
import latchkey.link.Link;
import latchkey.runtime.Loop;
import latchkey.store.witness.HandedPages;
import latchkey.wire.Feature;

/**
 * Fetches the directory's news for a server whose witness is silent, and keeps it for the next
 * poll, on its disk too. The region may be cut off before its witness is back, and would then serve
 * without marks that were due while it could still be reached (P6). The server itself enforces only
 * what its witness has committed (P9).
 *
 * <p>A server that has just started may have old snapshots or none, and so not even know the
 * feature level. It first asks a directory member how far the witness has come. Only from level 6
 * can one say.
 */
final class StandbyFetcher {
  private static final int LEVEL = Feature.NOTICES_EVERYWHERE.level();

  private final Loop loop;
  private final Link link;
  private final Mirror mirror;
  private final DirectoryClient anyRelease;
  private final DirectoryClient directory;
  private final Finds kept;
  private final Set<String> asked = new HashSet<>();

  /** Since when each directory member has answered, in this silence of the witness. */
  private final Map<String, Long> reachedAtMs = new HashMap<>();

  private final List<Page> found = new ArrayList<>();
  private long deltasTo;
  private long noticesTo;
  private long outlinesTo;
  private long bytes;
  private boolean wasCut;
  private boolean wasAnswered;

  /** Where a directory member last saw the witness, if one had to be asked. */
  private long witnessIndex;

  private long witnessChain = Chain.UNKNOWN;

  StandbyFetcher(Surroundings around, Mirror mirror, Finds kept) {
    loop = around.loop();
    link = around.link();
    this.mirror = mirror;
    this.kept = kept;
    found.addAll(kept.recall());
    anyRelease = new DirectoryClient(around);
    directory = new DirectoryClient(around.sendingAt(LEVEL));
  }

  void witnessAnswered(boolean cut) {
    wasAnswered = true;
    wasCut = cut;
    reachedAtMs.clear();
  }

  void look() {
    if (!isOn() && !needsAnUptake()) {
      return;
    }
    for (String member : directory.members()) {
      if (asked.add(member)) {
        anyRelease
            .describe(member)
            .thenCompose(status -> findTheWitness(member).thenApply(_ -> status))
            .thenCompose(status -> fetch(member, status.markIndex(), mayOutline(member)))
            .whenComplete((_, _) -> asked.remove(member));
      }
    }
  }

  private boolean isOn() {
    return witnessIndex > 0 || Feature.NOTICES_EVERYWHERE.isOnAt(mirror.level());
  }

  /** One answer tells a server with no snapshot nothing, if no image follows. */
  private boolean needsAnUptake() {
    return witnessIndex == 0 && (!wasAnswered || mirror.index() == 0);
  }

  /** Never fails. */
  private CompletableFuture<?> findTheWitness(String member) {
    return needsAnUptake() && link.levelOf(member) >= LEVEL
        ? directory.uptakeAt(member).thenAccept(this::takeUptake).exceptionally(_ -> null)
        : completedFuture(null);
  }

  private void takeUptake(Uptake uptake) {
    if (uptake.index() > witnessIndex) {
      witnessIndex = uptake.index();
      witnessChain = uptake.chain();
    }
  }

  private boolean mayOutline(String member) {
    long nowMs = loop.monotonicMs();
    return !wasCut
        || nowMs - reachedAtMs.computeIfAbsent(member, _ -> nowMs) >= OUTLINES_AFTER_A_HEAL_MS;
  }

  /** In the order in which they fit. A poll has no room for them until the level is known. */
  List<Page> found() {
    return Feature.NOTICES_EVERYWHERE.isOnAt(mirror.level()) ? List.copyOf(found) : List.of();
  }

  /** The witness has these. Gives whether that is all. */
  boolean passedOn(List<Page> pages) {
    if (found.removeIf(page -> pages.contains(page) || !HandedPages.isNewTo(mirror, page))) {
      note();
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
    if (!isOn() || index <= reach()) {
      return completedFuture(index);
    }
    if (bytes < Publisher.PAGE_BYTES && known() == Math.max(mirror.index(), witnessIndex)) {
      return directory.fetch(member, new Want(deltasTo(), 0, 0)).thenAccept(this::takeDeltas);
    }
    long chain = known() == mirror.known() ? mirror.knownChain() : witnessChain;
    CompletableFuture<?> noticed =
        outlinesTo == 0
            ? directory.lookAhead(member, known(), chain, true).thenAccept(this::takeNotices)
            : completedFuture(index);
    return noticed.thenCompose(
        _ ->
            mayOutline && reach() < index
                ? directory.outlineAfter(member, reach()).thenAccept(this::takeOutline)
                : completedFuture(null));
  }

  private long deltasTo() {
    return Math.max(deltasTo, Math.max(mirror.index(), witnessIndex));
  }

  private long known() {
    return Math.max(mirror.known(), witnessIndex);
  }

  private long reach() {
    return Math.max(Math.max(deltasTo(), noticesTo), Math.max(outlinesTo, mirror.outlined()));
  }

  private void add(Page page) {
    found.add(page);
    note();
  }

  private void note() {
    kept.note(List.copyOf(found), Math.max(LEVEL, mirror.level()));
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
    } else if (deltas.reach() > deltasTo()) {
      add(deltas);
      deltasTo = deltas.reach();
      bytes += deltas.deltas().stream().mapToLong(it -> it.length).sum();
    }
  }

  private void takeNotices(Page.Ahead page) {
    if (outlinesTo == 0 && page.reach() > Math.max(noticesTo, known())) {
      found.removeIf(it -> it instanceof Page.Ahead older && older.reach() <= page.reach());
      add(page);
      noticesTo = page.reach();
    }
  }
}
