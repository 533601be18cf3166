package latchkey.consensus;

import java.util.Optional;
import latchkey.link.Upkeep;
import latchkey.wire.Since;

/**
 * What a member says of itself.
 *
 * @param term that of its last applied entry, or of its last entry while it has not caught up. So
 *     it is 0 only for an empty disk
 * @param waitingFor in words for an operator, while it has not caught up with its floor, or cannot
 *     tell the time
 * @param slowestCommitMs the longest time from appending an entry to applying it, among the entries
 *     that it made as leader in the last {@link #WINDOW_MS}, and those that are still under way
 * @param slowestSyncMs the same for the writes to its log
 * @param ailment in words for an operator, while it is unwell or does not keep up with its group
 * @param release empty below feature level 3
 */
public record MemberStatus(
    boolean leader,
    long term,
    long markIndex,
    Optional<String> waitingFor,
    @Since(2) long slowestCommitMs,
    @Since(2) long slowestSyncMs,
    @Since(3) Optional<String> ailment,
    @Since(3) String release,
    @Since(5) Optional<Upkeep> upkeep) {
  public static final long WINDOW_MS = 5000;

  private static final long HUNG_SYNC_MS = 1000;

  /** Why its group cannot count on it. Below feature level 3 only a hung disk shows. */
  public Optional<String> trouble() {
    return ailment.isPresent() || slowestSyncMs < HUNG_SYNC_MS
        ? ailment
        : Optional.of("a recent write to its log took %d ms or more".formatted(slowestSyncMs));
  }

  public String state() {
    return leader ? "leader" : waitingFor.isPresent() ? "waiting" : "follower";
  }
}
