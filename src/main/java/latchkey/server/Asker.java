package latchkey.server;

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
}
