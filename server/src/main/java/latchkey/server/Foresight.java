package latchkey.server;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import latchkey.feed.Mirror;
import latchkey.feed.Outlook;
import latchkey.model.Estate;
import latchkey.model.Line;
import latchkey.model.Marks;
import latchkey.model.Occasion;
import latchkey.model.Policy;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.SignIn;
import latchkey.model.Subject;
import latchkey.runtime.Loop;
import latchkey.store.StoreClient;
import latchkey.store.StoreCommand;
import org.jspecify.annotations.Nullable;

/**
 * Holds requests to the mirror's {@link Outlook}, on which a lease may rest during a long catch-up.
 * Shards judge by their views alone, so a server must. Any thread may ask, after it has read the
 * lease and before it reads the view.
 */
final class Foresight {
  private final Loop loop;
  private final Mirror mirror;
  private final Lease lease;

  /** The end of the last lease that rested on the view alone. */
  private volatile long wholeLeaseEndMs = Long.MIN_VALUE;

  Foresight(Loop loop, Mirror mirror, Lease lease) {
    this.lease = lease;
    this.loop = loop;
    this.mirror = mirror;
  }

  /** Call it on the loop. */
  void renewed(long leaseEndMs) {
    if (mirror.outlook().isEmpty() && leaseEndMs > wholeLeaseEndMs) {
      wholeLeaseEndMs = leaseEndMs;
    }
  }

  /** The estate that gives rights. */
  Estate estate() {
    Outlook outlook = mirror.outlook();
    return outlook.estateOver(mirror.view());
  }

  /** Whether nothing may be decided for the device until the edit that moves it has come. */
  boolean awaits(String device) {
    return mirror.outlook().moves(device, mirror.index()) && loop.monotonicMs() >= wholeLeaseEndMs;
  }

  /** Why this sign-in cannot be used at this time, by the outlook or the view; or null. */
  @Nullable Refusal againstUse(SignIn signIn, long nowMs) {
    Outlook outlook = mirror.outlook();
    Refusal refusal = mirror.view().againstUse(signIn, nowMs);
    return refusal != null || outlook.isEmpty() ? refusal : outlook.marks().against(signIn);
  }

  @Nullable Refusal lockOn(Line line) {
    Outlook outlook = mirror.outlook();
    return outlook.isEmpty() || lacksARole(line.user(), line.device())
        ? null
        : lockIn(outlook.marks(), line.user(), line.device());
  }

  /** Throws {@link Refused} if the outlook keeps the principal from any token for the device. */
  void checkMint(String principal, String device) {
    Outlook outlook = mirror.outlook();
    if (outlook.isEmpty()) {
      return;
    }
    Refusal refusal =
        lacksARole(principal, device)
            ? Refusal.NO_ROLE
            : lockIn(outlook.marks(), principal, device);
    if (refusal != null || awaits(device)) {
      throw new Refused(refusal != null ? refusal : Refusal.NO_STORE);
    }
  }

  /**
   * The command, with what the outlook has against its token. The shard still decides, so that each
   * copy of the request gets one answer (P2).
   */
  CompletableFuture<StoreCommand.Redeem> vet(
      StoreCommand.Redeem redeem, StoreClient shard, long deadlineMs) {
    Outlook outlook = mirror.outlook();
    Line line = redeem.line();
    if (outlook.isEmpty() || redeem.locked().isPresent()) {
      return completedFuture(redeem);
    }
    if (awaits(line.device())) {
      return completedFuture(redeem.unsure());
    }
    if (lacksARole(line.user(), line.device())) {
      return completedFuture(redeem.forbidden(Refusal.NO_ROLE));
    }
    if (!outlook.concerns(line, mirror.view())) {
      return completedFuture(redeem);
    }
    return loop.call(() -> shard.findToken(redeem.hash(), deadlineMs - loop.monotonicMs()))
        .thenApply(
            token ->
                token.isEmpty()
                    ? redeem.unsure()
                    : token.map(outlook.marks()::against).map(redeem::forbidden).orElse(redeem));
  }

  private boolean lacksARole(String principal, String device) {
    return estate().privilege(principal, device, Occasion.at(lease.timeMs())) == Policy.NO_ROLE;
  }

  static @Nullable Refusal lockIn(Marks marks, String principal, String device) {
    if (marks.lockOn(Subject.principal(principal)) != 0) {
      return Refusal.LOCKED;
    }
    return marks.lockOn(Subject.device(device)) != 0 ? Refusal.DEVICE_LOCKED : null;
  }
}
