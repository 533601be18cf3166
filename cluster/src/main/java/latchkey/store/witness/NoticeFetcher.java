package latchkey.store.witness;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import latchkey.consensus.Done;
import latchkey.directory.DirectoryClient;
import latchkey.feed.Mirror;
import latchkey.feed.Page;
import latchkey.runtime.Loop;
import latchkey.wire.Feature;

/**
 * Gets a witness the notices of deltas that are slow to come, so that marks do not wait behind bulk
 * edits (P6, P10). Notices go through the log as deltas do, so no restart lifts one (P9).
 *
 * <p>The members take turns, since copies of a large notice would share one thin link.
 */
final class NoticeFetcher {
  /** Deltas that come sooner need no notice. */
  private static final long PATIENCE_MS = 200;

  /** Then the next member is asked too. A lease has room for one such wait. */
  private static final long TURN_MS = 500;

  private final Loop loop;
  private final Mirror mirror;
  private final DirectoryClient directory;
  private final Function<Page, CompletableFuture<?>> commit;

  /** The indexes of the members that wait for a turn, in their order. */
  private final Map<String, Long> offers = new LinkedHashMap<>();

  private final Map<String, Long> askedAtMs = new HashMap<>();
  private long committingTo;

  NoticeFetcher(
      Loop loop,
      Mirror mirror,
      DirectoryClient directory,
      Function<Page, CompletableFuture<?>> commit) {
    this.loop = loop;
    this.mirror = mirror;
    this.directory = directory;
    this.commit = commit;
  }

  /** This directory member has reached this index. */
  void offer(String member, long index) {
    if (index > mirror.known() && Feature.MARKS_AHEAD.isOnAt(mirror.level())) {
      loop.schedule(
          mirror.noticed().isEmpty() ? PATIENCE_MS : 0,
          () -> {
            offers.merge(member, index, Math::max);
            askTheNext();
          });
    }
  }

  private void askTheNext() {
    offers.values().removeIf(index -> index <= mirror.known());
    if (askedAtMs.values().stream().allMatch(atMs -> loop.monotonicMs() - atMs >= TURN_MS)) {
      offers.entrySet().stream()
          .filter(offer -> !askedAtMs.containsKey(offer.getKey()))
          .findFirst()
          .ifPresent(offer -> ask(offer.getKey(), offer.getValue()));
    }
  }

  private void ask(String member, long index) {
    long known = mirror.known();
    offers.remove(member);
    askedAtMs.put(member, loop.monotonicMs());
    directory
        .lookAhead(member, known, mirror.knownChain(), !mirror.noticed().isEmpty())
        .thenCompose(this::commitIfNew)
        .whenComplete(
            (_, _) -> {
              askedAtMs.remove(member);
              if (!mirror.noticed().isEmpty() && mirror.known() > known) {
                offers.merge(member, index, Math::max);
              }
              askTheNext();
            });
  }

  private CompletableFuture<?> commitIfNew(Page.Ahead page) {
    if (page.reach() > Math.max(committingTo, mirror.known())) {
      committingTo = page.reach();
      return commit.apply(page).whenComplete((_, _) -> committingTo = 0);
    }
    return completedFuture(Done.DONE);
  }
}
