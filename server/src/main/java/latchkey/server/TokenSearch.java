package latchkey.server;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import latchkey.model.Device;
import latchkey.model.Drain;
import latchkey.model.Layout;
import latchkey.model.Line;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.store.Redemption;
import org.jspecify.annotations.Nullable;

/**
 * Takes a redemption to the shard that has its token or receipt. That is the one which the token
 * names, unless the way to it leads through a drained region, which may be switched off. Any shard
 * may be asked, since one that has never had the token changes nothing.
 */
record TokenSearch(
    Core core, Layout.Shard named, Function<Layout.Shard, CompletableFuture<Redemption>> ask) {
  /** A round trip to a far region, after which the token may as well be a stand-in's. */
  private static final long HOME_FIRST_MS = 400;

  CompletableFuture<Redemption> from(Line line, long deadlineMs) {
    Layout layout = core.around.layout();
    Layout.Shard home = laterHomeOf(line, layout);
    if (home == null) {
      return byItsName(line.device(), layout, deadlineMs);
    }
    var result = new CompletableFuture<Redemption>();
    var atHome = ask.apply(home).thenApply(it -> it.isFound() && result.complete(it));
    var _ =
        core.failingAfter(HOME_FIRST_MS, Refusal.NO_STORE, atHome.copy())
            .exceptionally(_ -> false)
            .thenCompose(found -> found ? result : byItsName(line.device(), layout, deadlineMs))
            .thenAccept(result::complete)
            .exceptionallyCompose(
                failure ->
                    atHome.handle((_, _) -> failure).thenAccept(result::completeExceptionally));
    return until(deadlineMs, result);
  }

  /** Where a former host would have left the token, if its name does not lead there; or null. */
  private Layout.@Nullable Shard laterHomeOf(Line line, Layout layout) {
    Device device =
        layout.drains().all().isEmpty() ? null : core.view().estate().devices().get(line.device());
    if (device == null || layout.drains().of(layout.regionOf(device, line)) == null) {
      return null;
    }
    Layout.Shard home = layout.holderOf(device, line);
    return home.region() == layout.keeperOf(named.region(), line.device()) ? null : home;
  }

  private CompletableFuture<Redemption> byItsName(String device, Layout layout, long deadlineMs) {
    if (layout.keeperOf(named.region(), device) == named.region()) {
      return askNamed(layout, deadlineMs);
    }
    Layout.Shard likely = layout.homeIn(named.region(), device);
    return until(
        deadlineMs,
        ask.apply(likely)
            .thenCompose(
                it -> it.isFound() ? completedFuture(it) : beyond(likely, it, layout, deadlineMs)));
  }

  private CompletableFuture<Redemption> beyond(
      Layout.Shard asked, Redemption answer, Layout layout, long deadlineMs) {
    Drain drain = layout.drains().emptied();
    return drain != null && drain.region() == named.region() && !answer.mayBeForgotten()
        ? askAllBut(asked, layout)
        : askNamed(layout, deadlineMs);
  }

  private CompletableFuture<Redemption> askNamed(Layout layout, long deadlineMs) {
    return ask.apply(named)
        .thenCompose(
            it ->
                it.hasMovedOn()
                    ? until(deadlineMs, askAllBut(named, layout))
                    : completedFuture(it));
  }

  private CompletableFuture<Redemption> until(long deadlineMs, CompletableFuture<Redemption> call) {
    return core.failingAfter(deadlineMs - core.loop.monotonicMs(), Refusal.NO_STORE, call);
  }

  /** The token is unknown once the named shard says so, or all outside the emptied region do. */
  private CompletableFuture<Redemption> askAllBut(Layout.Shard asked, Layout layout) {
    Drain drain = layout.drains().emptied();
    var result = new CompletableFuture<Redemption>();
    var outside = new ArrayList<CompletableFuture<?>>();
    outside.add(drain == null ? failedFuture(new Refused(Refusal.NO_STORE)) : requireStill(drain));
    for (Layout.Shard shard : layout.shards()) {
      if ((drain == null || shard.region() != drain.region()) && !shard.equals(asked)) {
        outside.add(ask.apply(shard).thenApply(it -> it.isFound() && result.complete(it)));
      }
    }
    CompletableFuture.allOf(
            asked.equals(named)
                ? completedFuture(false)
                : ask.apply(named).thenApply(it -> !it.hasMovedOn() && result.complete(it)),
            CompletableFuture.allOf(outside.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> result.complete(Redemption.refused(Refusal.UNKNOWN_TOKEN, ""))))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                result.completeExceptionally(failure);
              }
            });
    return result;
  }

  /** A refusal is final, and a region that has its devices back may have minted the token since. */
  private CompletableFuture<Boolean> requireStill(Drain drain) {
    return core.loop.call(
        () ->
            core.directory
                .checkMajority()
                .thenCompose(
                    majority ->
                        core.progress.await(
                            () -> core.mirror.index() >= majority.index(), Core.HOLD_MS))
                .thenCompose(
                    current ->
                        current && drain.equals(core.view().drains().of(drain.region()))
                            ? completedFuture(true)
                            : failedFuture(new Refused(Refusal.NO_STORE))));
  }
}
