package latchkey.simulation.world;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import latchkey.consensus.Surroundings;
import latchkey.feed.Mirror;
import latchkey.feed.View;
import latchkey.link.Identity;
import latchkey.model.Refused;
import latchkey.runtime.Metrics;
import latchkey.server.Arrival;
import latchkey.server.Broker;
import latchkey.server.snapshot.MemoryStorage;
import latchkey.server.snapshot.Seal;
import latchkey.server.snapshot.Snapshots;

/** A real broker, with its snapshots in memory. */
public final class Server extends Node {
  private static final long STALL_MS = 300;

  private final MemoryStorage snapshots = new MemoryStorage();
  private final Set<Attempt<?>> unanswered = new LinkedHashSet<>();
  private Consumer<Server> afterEachStep = _ -> {};
  private Broker broker;
  private long runs;

  Server(World world, String id, Region region) {
    super(world, id, Identity.Kind.SERVER, region);
  }

  @Override
  void run(Surroundings around) {
    runs++;
    Executor otherThread = task -> around.loop().schedule(world.scheduler().between(1, 50), task);
    var seal = new Seal(Population.KEYRING, "simulation", region().label());
    var keeper = new Snapshots(snapshots, seal, new Metrics());
    var mirror = new Mirror();
    mirror.jumpTo(keeper.restore());
    keeper.follow(mirror, around.loop(), around.settings().snapshotInterval(), otherThread);
    broker =
        Broker.start(
            around,
            Population.KEYRING,
            (_, _) -> completedFuture(null),
            mirror,
            otherThread,
            () -> true);
    process().afterEachStep(() -> afterEachStep.accept(this));
  }

  @Override
  public void kill() {
    super.kill();
    unanswered.forEach(attempt -> attempt.end(Outcome.NO_ANSWER, null));
    unanswered.clear();
  }

  @Override
  public boolean isReady() {
    return machine().isHealthy() && broker.whenOpen().isDone();
  }

  public void afterEachStep(Consumer<Server> observer) {
    afterEachStep = observer;
  }

  /** Counts its starts. */
  public long runs() {
    return runs;
  }

  public MemoryStorage snapshots() {
    return snapshots;
  }

  public Broker.Status status() {
    return broker.status();
  }

  public View view() {
    return broker.view();
  }

  /** As {@link #ask}, and the server can tell how long the request waited, as its listener can. */
  <T> Attempt<T> askDated(
      BiFunction<Broker, Arrival, CompletableFuture<T>> request, Function<T, Outcome> outcomeOf) {
    long sentMs = world.scheduler().nowMs();
    return ask(
        broker -> {
          long waitedMs = world.scheduler().nowMs() - sentMs;
          return request.apply(broker, broker.arrivals().of(waitedMs, () -> waitedMs > STALL_MS));
        },
        outcomeOf);
  }

  /** The request waits while the server is paused. It is made even before the ports would open. */
  <T> Attempt<T> ask(
      Function<Broker, CompletableFuture<T>> request, Function<T, Outcome> outcomeOf) {
    var attempt = new Attempt<T>(this);
    if (process().isDead()) {
      attempt.end(Outcome.NO_ANSWER, null);
      return attempt;
    }
    unanswered.add(attempt);
    process()
        .execute(
            () -> {
              attempt.begin(broker.view().index());
              request
                  .apply(broker)
                  .whenComplete((value, failure) -> answer(attempt, value, failure, outcomeOf));
            });
    return attempt;
  }

  private <T> void answer(
      Attempt<T> attempt, T value, Throwable failure, Function<T, Outcome> outcomeOf) {
    unanswered.remove(attempt);
    try {
      attempt.end(
          failure == null ? outcomeOf.apply(value) : Outcome.of(Refused.reasonOf(failure)), value);
    } catch (IllegalArgumentException unexpected) {
      world.scheduler().fail(failure == null ? unexpected : failure);
    }
  }
}
