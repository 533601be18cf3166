package latchkey.server;

import java.util.Arrays;
import latchkey.model.Device;
import latchkey.model.Line;
import latchkey.model.LoginName;
import latchkey.model.Prefix;

/**
 * Who a device says is asking: its request's user, port and remote address, as they came.
 *
 * @param address where the request came from
 * @param line what the request names
 */
public record Asker(
    Device device, Prefix address, String user, String port, String remoteAddress, Line line) {

  /** {@code name} is how {@code user} was read. */
  public static Asker of(
      LoginName name,
      Device device,
      Prefix address,
      String user,
      String port,
      String remoteAddress,
      boolean overRadius) {
    String box = device.prefix().isHost() ? "" : address.toString();
    Line line =
        overRadius
            ? Line.overRadius(device.name(), box, name, port)
            : Line.of(device.name(), device.platform().lineKind(), box, name, remoteAddress, port);
    return new Asker(device, address, user, port, remoteAddress, line);
  }

  /** The same request, as it is named if this is its box's record. */
  Asker under(Device record) {
    return record.equals(device)
        ? this
        : of(line.loginName(), record, address, user, port, remoteAddress, line.isOverRadius());
  }

  public String protocol() {
    return line.isOverRadius() ? "radius" : "tacacs";
  }

  /**
   * An audit record's fields: one that leads, then this line's, then the rest. The user is the
   * principal, and a numbered name has a field of its own.
   *
   * @param shownUser {@link #user}, or nothing where that may be a mistyped secret
   */
  public String[] auditFields(String name, String value, String shownUser, String... rest) {
    boolean numbered = line.number() != 0 && !shownUser.isEmpty();
    String[] head = {
      name,
      value,
      "device",
      device.name(),
      "user",
      numbered ? line.user() : shownUser,
      "login_name",
      numbered ? shownUser : "",
      "port",
      port,
      "remote_address",
      remoteAddress
    };
    String[] all = Arrays.copyOf(head, head.length + rest.length);
    System.arraycopy(rest, 0, all, head.length, rest.length);
    return all;
  }
}
