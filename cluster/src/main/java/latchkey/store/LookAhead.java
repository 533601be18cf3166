package latchkey.store;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import latchkey.consensus.Done;
import latchkey.directory.DirectoryClient;
import latchkey.feed.Mirror;
import latchkey.feed.Page;
import latchkey.model.Decision;
import latchkey.runtime.Loop;
import latchkey.wire.Feature;

/**
 * Gets a witness the notices of deltas that are slow to come, so that marks do not wait behind bulk
 * edits (P6, P10). Notices go through the log as deltas do, so no restart lifts one (P9).
 */
final class LookAhead {
  /** Deltas that come sooner need no notice. */
  private static final long PATIENCE_MS = 200;

  private final Loop loop;
  private final Mirror mirror;
  private final DirectoryClient directory;
  private final Function<Page, CompletableFuture<Decision>> commit;
  private final Set<String> asked = new HashSet<>();
  private long committingTo;

  LookAhead(
      Loop loop,
      Mirror mirror,
      DirectoryClient directory,
      Function<Page, CompletableFuture<Decision>> commit) {
    this.loop = loop;
    this.mirror = mirror;
    this.directory = directory;
    this.commit = commit;
  }

  /** This directory member has reached this index. */
  void offer(String member, long index) {
    if (index > mirror.known() && Feature.MARKS_AHEAD.isOnAt(mirror.level())) {
      loop.schedule(mirror.outlook().isEmpty() ? PATIENCE_MS : 0, () -> ask(member, index));
    }
  }

  private void ask(String member, long index) {
    long known = mirror.known();
    if (index > known && asked.add(member)) {
      directory
          .lookAhead(member, mirror)
          .thenCompose(this::commitIfNew)
          .whenComplete(
              (_, _) -> {
                asked.remove(member);
                if (!mirror.outlook().isEmpty() && mirror.known() > known) {
                  ask(member, index);
                }
              });
    }
  }

  private CompletableFuture<Decision> commitIfNew(Page page) {
    if (page instanceof Page.Ahead ahead
        && ahead.reach() > Math.max(committingTo, mirror.known())) {
      committingTo = ahead.reach();
      return commit.apply(page).whenComplete((_, _) -> committingTo = 0);
    }
    return completedFuture(Done.DONE);
  }
}
