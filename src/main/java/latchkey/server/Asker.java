package latchkey.server;

import java.util.Arrays;
import latchkey.model.Device;
import latchkey.model.Line;

/** Who a device says is asking: its request's user, port and remote address, as they came. */
public record Asker(
    Device device, String user, String port, String remoteAddress, boolean overRadius) {
  public Line line() {
    return overRadius
        ? Line.overRadius(device, user, port)
        : Line.of(device, user, remoteAddress, port);
  }

  public String protocol() {
    return overRadius ? "radius" : "tacacs";
  }

  /**
   * An audit record's fields: one that leads, then this line's, then the rest.
   *
   * @param shownUser {@link #user}, or nothing where that may be a mistyped secret
   */
  public String[] auditFields(String name, String value, String shownUser, String... rest) {
    String[] head = {
      name,
      value,
      "device",
      device.name(),
      "user",
      shownUser,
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
