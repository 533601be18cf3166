package latchkey.store.witness;

import static latchkey.model.LeaseTimes.LEASE_MS;

import java.util.List;
import java.util.Optional;
import latchkey.feed.Losses;
import latchkey.feed.Page;
import latchkey.store.locks.LockList;
import latchkey.wire.Since;

/**
 * The witness's reply to a poll. It binds only a follower that has reached {@code markIndex}, or
 * that enforces the losses on the way there.
 *
 * <p>Its durations run from when the poll arrived. The follower counts them from when it sent the
 * poll, which was earlier, so no delay or pause can stretch them.
 *
 * @param news the deltas that the follower lacks. A server fetches more than a few by itself
 * @param leaseMs 0 or less for no lease
 * @param confirmationAgeMs of the region's newest confirmation
 * @param cut whether rounds are finishing without a majority
 * @param timeMs the witness's time when it replied
 * @param backlogMs how late the region's work is
 * @param overShare whether the follower answers well over its share of the region's commands
 * @param localLocks for a follower that has not heard this very list
 * @param oldestDepositMs how long the witness's oldest deposit has waited, or 0 if it has none
 * @param hasNote whether the witness has a {@link ServerNote} of the follower's
 * @param entryMs the time of the witness's newest committed entry
 * @param ahead the witness's notices that the follower lacks. The lease rests on these too
 * @param closedAtMs changes whenever an admin closes a line of the region
 * @param mayCatchUp a follower that held a long lease may go on a little beyond its end, since no
 *     local lock or close has come that it could have missed
 * @param outlines those that the follower lacks, beyond the notices. The lease rests on these too
 * @param losses those of all the deltas up to {@code markIndex} that the follower does not enforce
 *     yet. They may stand in for the deltas
 * @param ceilingMs the witness's own ceiling, which no follower may exceed. 0 below level 7
 * @param othersAreWell whether most of the region's other servers could take the follower's devices
 * @param unwatchedShards a bit for each shard of the region, by its number, that other servers
 *     watch in the follower's place. See {@link Watchers}
 */
public record Renewal(
    long markIndex,
    Page.Deltas news,
    long leaseMs,
    long confirmationAgeMs,
    boolean cut,
    long timeMs,
    @Since(3) long backlogMs,
    @Since(3) boolean overShare,
    @Since(3) Optional<LockList> localLocks,
    @Since(5) long oldestDepositMs,
    @Since(5) boolean hasNote,
    @Since(5) long entryMs,
    @Since(5) Optional<Page.Ahead> ahead,
    @Since(6) long closedAtMs,
    @Since(6) boolean mayCatchUp,
    @Since(6) List<Page.Outlined> outlines,
    @Since(7) Optional<Losses> losses,
    @Since(7) long ceilingMs,
    @Since(7) boolean othersAreWell,
    @Since(7) int unwatchedShards) {
  /** The lower of the witness's ceiling and this one. */
  public long ceilingWithin(long ownMs) {
    return ceilingMs > 0 ? Math.min(ownMs, ceilingMs) : ownMs;
  }

  /** Whether the lease is that of a region which has been cut off for some time. */
  public boolean isLong() {
    return leaseMs > 2 * LEASE_MS;
  }
}
