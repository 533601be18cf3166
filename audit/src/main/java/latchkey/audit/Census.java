package latchkey.audit;

import java.util.Collection;
import java.util.List;

/**
 * A request to count the records of a period that have a command. See {@link Tally}.
 *
 * @param untilMs records of this time or later are left out
 * @param users principals, or none for all
 * @param devices their names, or none for all
 * @param command a pattern, or nothing. It only lets a holder leave records out; see {@link Sifter}
 */
public record Census(
    long sinceMs, long untilMs, List<String> users, List<String> devices, String command) {
  public Census(
      long sinceMs,
      long untilMs,
      Collection<String> users,
      Collection<String> devices,
      String command) {
    this(sinceMs, untilMs, List.copyOf(users), List.copyOf(devices), command);
  }

  /** A search of the same period and pattern. */
  public Search asSearch() {
    return new Search(List.of(), Place.before(sinceMs), untilMs, 1, command, "");
  }
}
