package latchkey.consensus;

import java.util.Optional;
import latchkey.wire.Since;

/**
 * What a member says of itself.
 *
 * @param waitingFor in words for an operator, while it has not caught up with its floor, or cannot
 *     tell the time
 * @param slowestCommitMs the longest time from appending an entry to applying it, among the entries
 *     that it made as leader in the last {@link #WINDOW_MS}, and those that are still under way
 * @param slowestSyncMs the same for the writes to its log
 */
public record MemberStatus(
    boolean leader,
    long term,
    long markIndex,
    Optional<String> waitingFor,
    @Since(2) long slowestCommitMs,
    @Since(2) long slowestSyncMs) {
  public static final long WINDOW_MS = 5000;

  public String state() {
    return leader ? "leader" : waitingFor.isPresent() ? "waiting" : "follower";
  }
}
