package latchkey.store;

import java.util.concurrent.CompletableFuture;
import latchkey.consensus.Replica;
import latchkey.consensus.Surroundings;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.Standing;
import latchkey.model.credentials.Emergency;
import latchkey.model.credentials.SignIn;
import latchkey.model.layout.Layout;
import latchkey.runtime.Gate;
import latchkey.runtime.Loop;
import latchkey.store.witness.Divergence;
import latchkey.store.witness.Renewal;

/**
 * Whether a shard's own region is past the ceiling, as its leader knows it.
 *
 * <p>A refusal for staleness spends the token (P2). Just after a heal that would spend tokens that
 * were minted a moment before, by servers of other regions. So a stale region takes no token, and a
 * region that has caught up lets no lagging server spend one.
 */
final class Ceiling {
  /** Enough for the round that follows a heal. */
  private static final long HOLD_MS = 1000;

  private final Loop loop;
  private final long ownCeilingMs;
  private final boolean ofWitness;
  private final Replica<StoreCommand> replica;
  private final StoreState state;
  private final Gate confirmations;

  // Another shard has these from its witness. The time is on the monotonic clock.
  private long confirmedAtMs;
  private long ceilingMs;
  private long toldInReign = -1;
  private boolean toldOfDivergence;

  Ceiling(
      Surroundings around, Layout.Shard shard, Replica<StoreCommand> replica, StoreState state) {
    loop = around.loop();
    ownCeilingMs = around.settings().stalenessCeiling().toMillis();
    ceilingMs = ownCeilingMs;
    ofWitness = shard.isWitness();
    this.replica = replica;
    this.state = state;
    confirmations = new Gate(loop);
  }

  void renewed(Renewal renewal, long sentAtMs) {
    confirmedAtMs = sentAtMs - renewal.confirmationAgeMs();
    ceilingMs = renewal.ceilingWithin(ownCeilingMs);
    toldInReign = replica.reign();
    toldOfDivergence =
        renewal.timeMs() - renewal.confirmationAgeMs() < Divergence.CONFIRMED_AT_MS / 2;
    progressed();
  }

  void progressed() {
    if (!isPassed()) {
      confirmations.recheck();
    }
  }

  /**
   * Fails with {@link Refusal#NO_STORE} unless the region is within the ceiling, or soon will be.
   * An emergency's server is of this region, and has judged that itself.
   */
  CompletableFuture<Void> requireWithinFor(SignIn signIn) {
    return confirmations
        .await(() -> !isPassed() || signIn.isForAnEmergency(), HOLD_MS)
        .thenAccept(
            within -> {
              if (!within) {
                throw new Refused(
                    Refusal.NO_STORE,
                    "The device's region has been cut off for too long. It serves again once it has caught up.");
              }
            });
  }

  /** Whether a server of this standing may have a token decided by it. */
  boolean backs(Standing standing) {
    return standing != Standing.STALE || isPassed();
  }

  /** The region's index then says nothing of which marks it has. */
  boolean hasDiverged() {
    return ofWitness
        ? state.confirmedAtMs() < 0
        : toldInReign == replica.reign() && toldOfDivergence;
  }

  /** Whether this leader has every mark that was saved by this time of its group's. */
  boolean isConfirmedSince(long timeMs) {
    return ofWitness
        ? state.confirmedAtMs() >= timeMs
        : toldInReign == replica.reign()
            && loop.monotonicMs() - confirmedAtMs <= replica.nowMs() - timeMs;
  }

  /** Whether the cut that this sign-in was for has ended, though another may have begun. */
  boolean hasHealedSince(SignIn signIn) {
    Emergency emergency = signIn.emergency();
    return emergency != null && isConfirmedSince(emergency.atMs());
  }

  private boolean isPassed() {
    return ofWitness
        ? replica.nowMs() - state.confirmedAtMs() >= ceilingMs
        : toldInReign == replica.reign() && loop.monotonicMs() - confirmedAtMs >= ceilingMs;
  }
}
