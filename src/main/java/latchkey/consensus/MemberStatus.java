package latchkey.consensus;

import java.util.Optional;

/**
 * What a member says of itself.
 *
 * @param waitingFor in words for an operator, while it has not caught up with its floor, or cannot
 *     tell the time
 */
public record MemberStatus(boolean leader, long term, long markIndex, Optional<String> waitingFor) {
  public String state() {
    return leader ? "leader" : waitingFor.isPresent() ? "waiting" : "follower";
  }
}
