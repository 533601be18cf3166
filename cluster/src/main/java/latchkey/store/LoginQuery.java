package latchkey.store;

import latchkey.model.Line;
import latchkey.wire.Since;

/**
 * Which logins to list.
 *
 * @param principal empty for any
 * @param device empty for any
 * @param onlyUnstoppable keeps the revoked logins on lines whose devices never ask about commands
 * @param toDisconnect keeps only those over RADIUS, and adds the ones that seem to have stopped
 */
public record LoginQuery(
    String principal, String device, boolean onlyUnstoppable, @Since(5) boolean toDisconnect) {
  /**
   * What the upgrade to login names reads: only the rows that are barred or revoked, or a device's.
   */
  public static final LoginQuery BARS = new LoginQuery("*", "", false);

  public static final LoginQuery UNSTOPPABLE = new LoginQuery("", "", true);

  public LoginQuery(String principal, String device, boolean onlyUnstoppable) {
    this(principal, device, onlyUnstoppable, false);
  }

  public static LoginQuery toDisconnect(String principal, String device) {
    return new LoginQuery(principal, device, true, true);
  }

  boolean names(Line line) {
    return (principal.isEmpty() || line.user().isEmpty() || principal.equals(line.user()))
        && (device.isEmpty() || device.equals(line.device()));
  }
}
