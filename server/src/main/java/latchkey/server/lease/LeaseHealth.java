package latchkey.server.lease;

import java.util.function.BooleanSupplier;
import latchkey.feed.Mirror;
import latchkey.feed.Want;
import latchkey.runtime.HealthLog;
import latchkey.runtime.Loop;
import latchkey.server.admin.KeyFit;
import latchkey.wire.Level;
import org.jspecify.annotations.Nullable;

/** Works out why a server is not current, for its log. Everything here runs on the loop. */
public final class LeaseHealth {
  private static final long PERIOD_MS = 250;

  /** A start is unsure for a moment, which is no news. */
  private static final long START_MS = 5000;

  /** Longer than a witness holds a poll, and shorter than a lease. */
  private static final long SILENCE_MS = 1000;

  /** A crowded server would borrow the same history again from a neighbour that is stopped. */
  private static final String CURE =
      "stop it, empty its snapshot folder and those of the region's stopped servers on this host, and start it";

  private final Loop loop;
  private final Lease lease;
  private final Mirror mirror;
  private final BooleanSupplier keyFits;
  private @Nullable HealthLog log;
  private Loop.Timer nextLook = () -> {};
  private Want wanted;
  private long renewedAtMs = Long.MIN_VALUE / 2;
  private long movedAtMs = Long.MIN_VALUE / 2;
  private boolean diverged;
  private boolean isAhead;

  public LeaseHealth(Loop loop, Lease lease, Mirror mirror, BooleanSupplier keyFits) {
    this.loop = loop;
    this.lease = lease;
    this.mirror = mirror;
    this.keyFits = keyFits;
    wanted = mirror.want();
  }

  public void writeTo(HealthLog log) {
    loop.schedule(
        START_MS,
        () -> {
          this.log = log;
          look(PERIOD_MS);
        });
  }

  public void renewed(long witnessIndex) {
    isAhead = mirror.index() > witnessIndex;
    renewedAtMs = loop.monotonicMs();
    wanted = mirror.want();
    diverged = false;
    look(Math.max(PERIOD_MS, lease.leftMs()));
  }

  public void diverged() {
    diverged = true;
  }

  /** Null if there is none. */
  @Nullable String trouble() {
    if (lease.awaitsTheUpgrade()) {
      return "its cluster is at feature level %d, and it serves only from level %d. Once every process runs this release, run: latchkey upgrade"
          .formatted(mirror.level(), Level.OLDEST_SERVED);
    }
    if (lease.standing().serves() && !keyFits.getAsBoolean()) {
      return "its " + KeyFit.TROUBLE;
    }
    return switch (lease.standing()) {
      case CURRENT -> null;
      case CUT -> "its region is cut off from the directory. It serves from the marks that it has";
      case STALE ->
          ConfirmationAge.isNever(lease.confirmationAgeMs())
              ? "its region has not heard from the directory yet, so it refuses"
              : "its region has been cut off for longer than the ceiling, so it refuses";
      case UNSURE -> "it has no lease, so it refuses. " + whyNoLease();
    };
  }

  private String whyNoLease() {
    long nowMs = loop.monotonicMs();
    if (!wanted.equals(mirror.want())) {
      wanted = mirror.want();
      movedAtMs = nowMs;
    }
    if (diverged) {
      return "Its marks have diverged from its witness's: " + CURE;
    }
    if (isAhead && nowMs - renewedAtMs < SILENCE_MS) {
      return "It has changes that its witness lacks. Unless that was restored and has yet to catch up, its marks have diverged: "
          + CURE;
    }
    if (nowMs - renewedAtMs < SILENCE_MS) {
      return "Its witness answers, but gives none: see the log of the witness's leader";
    }
    return nowMs - movedAtMs < SILENCE_MS
        ? "It is catching up with its witness"
        : "Its witness is silent: check the link to the region's first shard, and that shard's majority";
  }

  private void look(long againInMs) {
    if (log == null) {
      return;
    }
    nextLook.cancel();
    nextLook = loop.schedule(againInMs, () -> look(PERIOD_MS));
    String trouble = trouble();
    if (trouble == null) {
      log.well();
    } else {
      log.unwell(trouble);
    }
  }
}
