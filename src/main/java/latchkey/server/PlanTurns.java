package latchkey.server;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import latchkey.consensus.Done;
import latchkey.directory.Proposal;
import latchkey.directory.Saved;
import latchkey.feed.View;
import latchkey.model.Digest;
import latchkey.model.SignIn;
import latchkey.wire.Feature;

/**
 * Keeps small changes from overtaking a large one again and again. Any thread may call it.
 *
 * <p>A turn is a bulk change of one empty chunk. Servers see it in their views, and hold new plans
 * back for a while. That is only a courtesy, so the directory checks each plan all the same.
 */
public final class PlanTurns {
  /**
   * A turn lapses after this, since its server may have died. Nor does a request that is older
   * wait, which leaves it the time to be planned before it is late.
   */
  private static final long LONGEST_MS = 7000;

  /** For plans that were made before the turn, and are on their way to the directory. */
  private static final long DRAIN_MS = 500;

  private static final long LATELY_MS = 10_000;
  private static final long NEVER = Long.MIN_VALUE / 2;

  private final Core core;
  private volatile long editedAtMs = NEVER;

  /** When this server first saw the newest turn, while any is taken. */
  private volatile long takenAtMs = NEVER;

  PlanTurns(Core core) {
    this.core = core;
  }

  /** Call it whenever the mirror has moved. */
  @SuppressWarnings("ReferenceEquality")
  void movedFrom(View before) {
    if (before.estate() != core.view().estate()) {
      editedAtMs = core.loop.monotonicMs();
    }
    if (turnsIn(core.view()).anyMatch(bulk -> !before.staged().containsKey(bulk))) {
      takenAtMs = core.loop.monotonicMs();
    } else if (turnsIn(core.view()).findAny().isEmpty()) {
      takenAtMs = NEVER;
    }
  }

  /** Whether a large change would do well to take a turn, since others have been made lately. */
  public boolean areNeeded() {
    return Feature.PLAN_TURNS.isOnAt(core.view().level())
        && core.loop.monotonicMs() - editedAtMs < LATELY_MS;
  }

  /** Whether a request should wait before it is planned. */
  public boolean holdBack(Arrival arrival) {
    return waitMs(arrival) > 0 && !arrival.isLate();
  }

  /** Completes once no turn is taken, or the request may wait no longer. */
  public CompletableFuture<?> await(Arrival arrival) {
    return core.loop.call(() -> core.progress.await(() -> takenAtMs == NEVER, waitMs(arrival)));
  }

  /** Does the work in a turn, or without one if none can be had. */
  public <T> CompletableFuture<T> inATurn(SignIn by, Supplier<CompletableFuture<T>> work) {
    return core.loop.call(
        () -> {
          long bulk = core.around.random().nextLong();
          return core.directory
              .propose(new Proposal.Stage(by, bulk, 0, List.of()), Done.class)
              .thenCompose(_ -> drain())
              .exceptionallyCompose(_ -> completedFuture(null))
              .thenCompose(_ -> work.get())
              .whenCompleteAsync((_, _) -> end(by, bulk), core.loop);
        });
  }

  private CompletableFuture<Void> drain() {
    var drained = new CompletableFuture<Void>();
    core.loop.schedule(DRAIN_MS, () -> drained.complete(null));
    return drained;
  }

  /** The directory refuses a switch with the wrong number of chunks, and drops them. */
  private void end(SignIn by, long bulk) {
    Digest id = Digest.of("turn" + bulk);
    var switchOn = new Proposal.SwitchOn(new Proposal.Origin(by, id, id), bulk, 2);
    var _ = core.directory.propose(new Proposal.SwitchOnPlan(0, switchOn), Saved.class);
  }

  private long waitMs(Arrival arrival) {
    return LONGEST_MS - Math.max(arrival.ageMs(), core.loop.monotonicMs() - takenAtMs);
  }

  private static Stream<Long> turnsIn(View view) {
    return view.staged().keySet().stream()
        .filter(bulk -> view.chunksOf(bulk).equals(List.of(List.of())));
  }
}
