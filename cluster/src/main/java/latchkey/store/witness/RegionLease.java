package latchkey.store.witness;

import static latchkey.model.LeaseTimes.DEADLINE_AFTER_A_HEAL_MS;
import static latchkey.model.LeaseTimes.LEASE_MS;
import static latchkey.model.LeaseTimes.LONG_LEASE_MS;
import static latchkey.model.LeaseTimes.MISSES_FOR_A_CUT;
import static latchkey.model.LeaseTimes.MISSES_FOR_A_LONG_LEASE;

import latchkey.feed.Mirror;
import latchkey.runtime.Loop;
import latchkey.runtime.Suspensions;

/**
 * What the outcomes of {@link Rounds} add up to: the region's state, and until when its servers may
 * serve (P6). Call it on the leader's loop.
 *
 * <pre>
 * State      Misses in a row  A further miss renews for  A confirmed round renews for
 * CONNECTED  0                (it leads to MISSING)      LEASE
 * MISSING    1 or 2           nothing, until the third   LEASE
 * CUT        3 to 9           LEASE                      LEASE, or what is left if that is more
 * LONG_CUT   10 or more       LONG_LEASE                 the same
 * </pre>
 *
 * <p>A miss moves one step down, and renews by the state that it reaches. A majority's prompt
 * answer leads back to CONNECTED from any state, as does a change of leader. A directory member's
 * handshake leads back from LONG_CUT to CUT. Each lease counts from the send of its round.
 */
final class RegionLease {
  enum State {
    CONNECTED,
    MISSING,
    CUT,
    LONG_CUT
  }

  /**
   * A server waits 1 s for a member to say that it leads. Behind a link that is about as slow, it
   * can save nothing, so the region counts as cut although marks still arrive.
   */
  private static final long SLOWEST_USABLE_MS = 900;

  private static final long NEVER_MS = Long.MIN_VALUE / 2;
  private static final long NO_SIGN_MS = Long.MAX_VALUE;

  private final Loop loop;
  private final Mirror mirror;
  private final Suspensions suspensions;
  private final Runnable onRenewal;

  private int misses;
  private long endMs = NEVER_MS;
  private long confirmedEndMs = NEVER_MS;

  /** When the newest round that renewed the lease was sent. */
  private long renewedAtMs = NEVER_MS;

  private long renewals;

  /** An index that some source has and the mirror lacks, and since when that is known. */
  private long lackedIndex;

  private long lackedSinceMs;
  private int missesSinceLackedWasNamed;

  /** The first sign that this cut may be over, until it has been silent again for long. */
  private long firstSignAtMs = NO_SIGN_MS;

  RegionLease(Loop loop, Mirror mirror, Runnable onRenewal) {
    this.loop = loop;
    this.mirror = mirror;
    this.onRenewal = onRenewal;
    suspensions = new Suspensions(loop);
  }

  State state() {
    if (misses >= MISSES_FOR_A_CUT) {
      return misses >= MISSES_FOR_A_LONG_LEASE ? State.LONG_CUT : State.CUT;
    }
    return misses == 0 ? State.CONNECTED : State.MISSING;
  }

  boolean isCut() {
    return misses >= MISSES_FOR_A_CUT;
  }

  /** A new leader has missed no round yet, but the log tells it that the last leader did. */
  boolean seemsCut(long confirmationAgeMs) {
    return isCut() || (confirmationAgeMs > LEASE_MS && loop.monotonicMs() >= confirmedEndMs);
  }

  /** On the monotonic clock. It holds for a follower that has all that this member has now. */
  long endMs() {
    if (suspensions.anySince(renewedAtMs)) {
      endMs = NEVER_MS;
      confirmedEndMs = NEVER_MS;
    }
    return endMs;
  }

  /** Whether it rests on a majority's answer, which is true whoever leads this shard. */
  boolean isConfirmed() {
    return confirmedEndMs == endMs;
  }

  long renewals() {
    return renewals;
  }

  /** The monotonic clock may then have stood still, so a round from before proves nothing. */
  boolean wasSuspendedSince(long sentAtMs) {
    return suspensions.anySince(sentAtMs);
  }

  /**
   * A follower keeps the signs of a heal that it sees, since the leader may not outlast that heal.
   * Call it once in each period.
   */
  void followed(boolean mayHaveHealed) {
    long nowMs = loop.monotonicMs();
    if (mayHaveHealed) {
      firstSignAtMs = Math.min(firstSignAtMs, nowMs);
    } else if (firstSignAtMs < nowMs - DEADLINE_AFTER_A_HEAL_MS) {
      firstSignAtMs = NO_SIGN_MS;
    }
  }

  void beganToLead() {
    misses = 0;
  }

  /** A majority has answered the round that was sent at this time. */
  void answered(long sentAtMs) {
    if (loop.monotonicMs() - sentAtMs <= SLOWEST_USABLE_MS) {
      misses = 0;
    }
  }

  /** The mirror has all that those answers revealed. */
  void confirmed(long sentAtMs) {
    long heldEndMs = endMs();
    if (!wasSuspendedSince(sentAtMs)) {
      confirmedEndMs = Math.max(confirmedEndMs, sentAtMs + LEASE_MS);
      // A region that calls itself current again owes each denial within 2 s.
      boolean healed = !isCut() && loop.monotonicMs() < confirmedEndMs;
      firstSignAtMs = NO_SIGN_MS;
      renew(sentAtMs, healed ? confirmedEndMs : Math.max(heldEndMs, confirmedEndMs));
    }
  }

  void missed() {
    misses++;
    missesSinceLackedWasNamed++;
    if (state() == State.LONG_CUT) {
      firstSignAtMs = NO_SIGN_MS;
    }
  }

  /**
   * A directory member is answering a dial. On starved machines its first answer to a round may be
   * many seconds away, and P6 counts from the heal, so leases are short meanwhile. They go on,
   * since a link may also pass the start of each handshake and nothing more.
   */
  void mayHaveHealed() {
    if (isCut()) {
      misses = MISSES_FOR_A_CUT;
      firstSignAtMs = Math.min(firstSignAtMs, loop.monotonicMs());
    }
  }

  /** By a round that was sent at this time, and has missed. */
  void renewInACut(long sentAtMs) {
    assert isCut();
    long leaseMs = state() == State.LONG_CUT ? LONG_LEASE_MS : LEASE_MS;
    renew(sentAtMs, Math.max(endMs(), Math.min(sentAtMs + leaseMs, limitMs())));
  }

  /** However late an answer is, it shows that the marks up to this index can be had. */
  void heardOf(long index) {
    if (index > mirror.outlined()) {
      missesSinceLackedWasNamed = 0;
      if (lackedIndex <= mirror.outlined()) {
        lackedIndex = index;
        lackedSinceMs = Math.min(firstSignAtMs, loop.monotonicMs());
      }
    }
  }

  /**
   * A region that knows of marks which it lacks has healed, as far as P6 goes. It gets one long
   * lease in which to fetch them, and no more, unless it is cut off from them again.
   */
  private long limitMs() {
    if (missesSinceLackedWasNamed >= MISSES_FOR_A_LONG_LEASE) {
      lackedIndex = 0;
    }
    return lackedIndex > mirror.outlined() ? lackedSinceMs + LONG_LEASE_MS : Long.MAX_VALUE;
  }

  private void renew(long sentAtMs, long untilMs) {
    assert untilMs <= loop.monotonicMs() + LONG_LEASE_MS;
    endMs = untilMs;
    renewedAtMs = Math.max(renewedAtMs, sentAtMs);
    renewals++;
    onRenewal.run();
  }
}
