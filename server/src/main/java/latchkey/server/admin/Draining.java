package latchkey.server.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import latchkey.directory.Proposal;
import latchkey.directory.Saved;
import latchkey.feed.View;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.credentials.SignIn;
import latchkey.model.layout.Drain;
import latchkey.model.layout.Drains;
import latchkey.model.layout.Layout;
import latchkey.server.Arrival;
import latchkey.server.Core;
import latchkey.server.Intent;
import latchkey.server.Stake;

/**
 * Has the directory give a region's devices another home, or take them back. The shards do the rest
 * by themselves. Any thread may call it.
 */
public final class Draining {
  private final Core core;
  private final Changes changes;

  public Draining(Core core, Changes changes) {
    this.core = core;
    this.changes = changes;
  }

  /**
   * May be repeated. Gives what stands in the way for now, or nothing once the order is saved.
   *
   * @param to the region itself, to take its devices back
   */
  public CompletableFuture<List<String>> order(
      SignIn by, int region, int to, boolean lost, String source, Arrival arrival) {
    return core.loop.call(
        () ->
            arrival
                .waitFor(core.directory.checkMajority())
                .thenCompose(changes::viewAt)
                .thenCompose(_ -> orderIfReady(by, plan(region, to, lost), source, arrival)));
  }

  private Drains.Order plan(int region, int to, boolean lost) {

    Layout layout = core.around.layout();
    String name = layout.nameOf(region);
    long devices =
        core.view().estate().devices().values().filter(it -> it.region().equals(name)).count();
    return new Drains.Order(
        Drain.Plan.of(layout, region, to, devices), lost, layout.drains().version());
  }

  private CompletableFuture<List<String>> orderIfReady(
      SignIn by, Drains.Order order, String source, Arrival arrival) {
    Drain moving = core.view().drains().moving();
    if (core.view().drains().follow(order)) {
      return completedFuture(List.of());
    } else if (arrival.limit(order.saw()) < order.saw()) {
      throw new Refused(
          Refusal.CONFLICT,
          "This order was held up, and another drain or undrain came meanwhile. Look at the status, and try again.");
    } else if (!order.lost()
        && moving != null
        && moving.region() == order.plan().region()
        && (!moving.isAway() || order.plan().to() == moving.region())) {
      return completedFuture(
          List.of("its devices are still moving to " + core.around.layout().nameOf(moving.to())));
    }
    View view = core.view();
    var _ = view.growths().after(order, view.index() + 1, view.level()); // Or else it is refused.
    return obstacles(order)
        .thenCompose(
            found ->
                found.isEmpty()
                    ? commit(by, order, source).thenApply(_ -> found)
                    : completedFuture(found));
  }

  private CompletableFuture<List<String>> obstacles(Drains.Order order) {
    Drain.Plan plan = order.plan();
    Stream<CompletableFuture<List<String>>> ofShards =
        core.around.layout().shards().stream()
            .filter(it -> it.region() == plan.to() || (it.region() == plan.from() && !order.lost()))
            .map(this::silenceOf);
    return Upgrades.joined(
        order.lost() ? ofShards : Stream.concat(ofShards, Stream.of(localLocksIn(plan.from()))));
  }

  private CompletableFuture<List<String>> silenceOf(Layout.Shard shard) {
    String silent =
        "shard %d of %s does not answer"
            .formatted(shard.number(), core.around.layout().nameOf(shard.region()));
    return core.shard(shard)
        .reach(core.mirror.index())
        .handle((_, failure) -> failure == null ? List.of() : List.of(silent));
  }

  /** The new home would know nothing of them. */
  private CompletableFuture<List<String>> localLocksIn(int region) {
    String held =
        core.around.layout().nameOf(region) + " has local locks that are neither saved nor lifted";
    return core.shard(new Layout.Shard(region, 0))
        .localLocks()
        .handle(
            (list, failure) ->
                failure != null || list.locks().isEmpty() ? List.of() : List.of(held));
  }

  /** A lost region's devices get their home even if there is no room to record that. */
  private CompletableFuture<Saved> commit(SignIn by, Drains.Order order, String source) {
    if (!order.lost()) {
      core.requireRoom();
    }
    Drain.Plan plan = order.plan();
    String event = plan.to() == plan.region() ? "undrain" : "drain";
    String[] fields = {
      "sign_in", by.subject().id(),
      "drained", plan.name(),
      "to", core.around.layout().nameOf(plan.to()),
      "lost", order.lost() ? "true" : "",
      "source", source
    };
    return core.audited(
        Intent.write(core, event, fields)
            .thenCompose(_ -> core.directory.save(new Proposal.Rehome(by, order)))
            .thenCompose(
                saved ->
                    core.progress
                        .await(() -> core.mirror.index() >= saved.index(), Core.HOLD_MS)
                        .thenApply(_ -> saved)),
        _ -> order.lost() ? Stake.RESCUE : Stake.CHANGE,
        event,
        saved -> List.of("index", Long.toString(saved.index())),
        fields);
  }
}
