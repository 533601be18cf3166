package latchkey.server.lease;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.Standing;
import latchkey.model.credentials.Emergency;
import latchkey.model.credentials.SignIn;
import latchkey.model.platforms.Line;
import latchkey.model.policy.Grant;
import latchkey.server.Core;
import latchkey.store.logins.LineSummary;
import latchkey.store.witness.Extension;
import latchkey.wire.Feature;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Lease} as an emergency has it: it serves in a cut, past the ceiling too if that is
 * extended, and not while the region is current. Any thread may ask.
 */
public final class EmergencyLease {
  /** How often a stale server asks for an extension though no request needs it. */
  private static final long ASK_EVERY_MS = 15_000;

  private final Core core;
  private final int region;

  /** Within one cut an extension only grows, so the newest that was heard of needs no check. */
  private volatile Extension extension = Extension.NONE;

  private long askedAtMs = Long.MIN_VALUE / 2;

  public EmergencyLease(Core core) {
    this.core = core;
    region = core.around.layout().indexOf(core.around.self().region());
  }

  public boolean isHere(int otherRegion) {
    return otherRegion == region;
  }

  /** What a sign-in that begins now is for. Read the lease first. */
  public Emergency beginningNow() {
    return new Emergency(region, core.lease.timeMs());
  }

  /** Why this sign-in is of no use here, or null. An ordinary one passes. Read the lease first. */
  public @Nullable Refusal against(SignIn signIn) {
    Emergency emergency = signIn.emergency();
    if (emergency == null) {
      return null;
    }
    if (!isHere(emergency.region())) {
      return Refusal.OTHER_REGION;
    }
    return hasHealedSince(emergency.atMs()) ? Refusal.NOT_CUT : null;
  }

  /** The shard's word on a line, unless its login is from an emergency that does not hold here. */
  public LineSummary vet(LineSummary summary) {
    Refusal refusal = summary.login().map(it -> against(it.signIn())).orElse(null);
    return refusal == null ? summary : summary.refused(refusal);
  }

  /** Fails with {@link Refused} unless this server may serve the line by then. */
  public CompletableFuture<Standing> requireLeaseFor(Line line, long timeoutMs) {
    return line.isForAnEmergency() ? require(timeoutMs) : core.lease.require(timeoutMs);
  }

  /** The same for a sign-in. */
  public CompletableFuture<Standing> requireLeaseFor(SignIn signIn, long timeoutMs) {
    return signIn.isForAnEmergency() ? require(timeoutMs) : core.lease.require(timeoutMs);
  }

  /** The same for any emergency. */
  public CompletableFuture<Standing> require(long timeoutMs) {
    long deadlineMs = core.loop.monotonicMs() + timeoutMs;
    return core.lease
        .await(timeoutMs)
        .thenCompose(standing -> withAnyExtension(standing, deadlineMs))
        .thenApply(
            standing ->
                switch (standing) {
                  case CUT -> standing;
                  case CURRENT -> throw new Refused(Refusal.NOT_CUT);
                  case STALE, UNSURE -> throw new Refused(standing.refusal());
                });
  }

  /** As {@link Lease#askUnder}. */
  public <T> CompletableFuture<T> askUnder(
      long deadlineMs, Function<Standing, CompletableFuture<T>> ask) {
    return core.lease.askUnder(
        deadlineMs, standing -> withAnyExtension(standing, deadlineMs).thenCompose(ask));
  }

  private CompletableFuture<Standing> withAnyExtension(Standing standing, long deadlineMs) {
    if (standing != Standing.STALE || !Feature.EMERGENCY_ACCESS.isOnAt(core.view().level())) {
      return completedFuture(standing);
    }
    if (extendedForMs() > 0) {
      return completedFuture(Standing.CUT);
    }
    // The lease may end while the witness answers.
    return core.loop
        .call(() -> core.witness.extension(deadlineMs - core.loop.monotonicMs()))
        .thenAccept(this::heardOf)
        .thenApply(_ -> core.lease.standing())
        .thenApply(now -> now == Standing.STALE && extendedForMs() > 0 ? Standing.CUT : now);
  }

  /** What is left of the extension that this server knows of, or 0. */
  public long extendedForMs() {
    Extension known = extension;
    return hasHealedSince(known.grantedAtMs())
            || ConfirmationAge.isNever(core.lease.confirmationAgeMs())
        ? 0
        : Math.max(0, known.untilMs() - core.lease.timeMs());
  }

  /** Call it on the loop. */
  public void heardOf(Extension told) {
    if (told.grantedAtMs() > extension.grantedAtMs() && told.untilMs() > core.lease.timeMs()) {
      extension = told;
    }
  }

  /** Records an extension's end, and keeps the metrics true. Call it on the loop. */
  public void leaseRenewed() {
    Extension known = extension;
    if (known.grantedAtMs() != 0 && extendedForMs() == 0) {
      extension = Extension.NONE;
      core.audit.note(
          "extension_ended",
          "outcome",
          core.lease.timeMs() >= known.untilMs() ? "expired" : "healed",
          "people",
          String.join(" ", known.by()));
    }
    long nowMs = core.loop.monotonicMs();
    if (nowMs - askedAtMs >= ASK_EVERY_MS && core.lease.standing() == Standing.STALE) {
      askedAtMs = nowMs;
      if (core.knowledge().estate().policy().grants().values().stream()
          .anyMatch(Grant::emergency)) {
        var _ = core.witness.extension(Core.HOLD_MS).thenAccept(this::heardOf);
      }
    }
  }

  /** Both readings err early, so no cut that goes on is taken for healed. */
  private boolean hasHealedSince(long timeMs) {
    return core.lease.timeMs() - core.lease.confirmationAgeMs() >= timeMs;
  }
}
