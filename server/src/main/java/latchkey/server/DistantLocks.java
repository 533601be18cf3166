package latchkey.server;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import latchkey.model.Layout;
import latchkey.model.LocalLocks;
import latchkey.model.Refusal;

/**
 * The local locks of other regions, for requests on their devices that their shards never see
 * (P15). A region that does not answer keeps those that it last listed. Any thread may call it.
 */
final class DistantLocks {
  private static final long FIRST_ANSWER_MS = 1000;
  private static final long PERIOD_MS = 1000;
  private static final long FORGET_AFTER_MS = 3_600_000;

  private static final class Watch {
    final CompletableFuture<Boolean> triedOnce = new CompletableFuture<>();
    volatile LocalLocks locks = LocalLocks.NONE;
    volatile long wantedAtMs;
  }

  private final Core core;
  private final Map<Integer, Watch> watches = new ConcurrentHashMap<>();

  DistantLocks(Core core) {
    this.core = core;
  }

  /** Completes once {@link #of} may be read. It waits only the first time. */
  CompletableFuture<?> watch(int region) {
    if (core.around.layout().nameOf(region).equals(core.around.self().region())) {
      return completedFuture(null);
    }
    var fresh = new Watch();
    Watch watch = watches.computeIfAbsent(region, _ -> fresh);
    watch.wantedAtMs = core.loop.monotonicMs();
    if (watch.equals(fresh)) {
      var _ =
          core.failingAfter(
                  FIRST_ANSWER_MS, Refusal.NO_STORE, core.loop.call(() -> ask(region, fresh)))
              .whenComplete((_, _) -> fresh.triedOnce.complete(true));
    }
    return watch.triedOnce;
  }

  LocalLocks of(int region) {
    Watch watch = watches.get(region);
    return watch == null ? LocalLocks.NONE : watch.locks.unsettledBy(core.view().marks());
  }

  private CompletableFuture<Void> ask(int region, Watch watch) {
    return core.shard(new Layout.Shard(region, 0))
        .localLocks()
        .thenAccept(list -> watch.locks = LocalLocks.NONE.with(list.locks(), core.view().marks()))
        .whenComplete(
            (_, _) -> {
              if (core.loop.monotonicMs() - watch.wantedAtMs > FORGET_AFTER_MS) {
                watches.remove(region);
              } else {
                core.loop.schedule(
                    PERIOD_MS,
                    () -> {
                      var _ = ask(region, watch);
                    });
              }
            });
  }
}
