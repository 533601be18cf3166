package latchkey.store;

import latchkey.model.Line;

/**
 * Which logins to list.
 *
 * @param principal empty for any
 * @param device empty for any
 * @param onlyUnstoppable keeps the revoked logins on lines whose devices never ask about commands
 */
public record LoginQuery(String principal, String device, boolean onlyUnstoppable) {
  public static final LoginQuery UNSTOPPABLE = new LoginQuery("", "", true);

  boolean names(Line line) {
    return (principal.isEmpty() || principal.equals(line.user()))
        && (device.isEmpty() || device.equals(line.device()));
  }
}
