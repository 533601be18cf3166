package latchkey.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Which recorded commands a change would answer differently.
 *
 * @param concernsNobody the change touches nobody's rights, so no record was read
 * @param judged how many records of those whom the change may concern were judged
 * @param unjudged how many others were not, by the reason
 * @param oldest the time of the first record that was read, roughly. Absent if there was none
 * @param newlyDenied how many commands that is. {@code denials} lists the commonest
 * @param privileges the users who would get another level on a device that they used
 * @param unanswered the regions whose records may be missing
 */
public record Replay(
    boolean concernsNobody,
    long judged,
    Map<String, Long> unjudged,
    @Nullable String oldest,
    long newlyDenied,
    long newlyPermitted,
    List<Changed> denials,
    List<Changed> permits,
    List<NewPrivilege> privileges,
    List<String> unanswered) {
  /**
   * @param role the one that permits these commands, before or after
   * @param command with a star for each word that has a digit
   */
  public record Changed(
      String user, String role, String command, long count, String example, String device) {}

  public record NewPrivilege(String user, int before, int after, String device) {}
}
