package latchkey.model;

/** What ties a command to a login. A field that the device does not keep stable is empty. */
public record Line(String device, String user, String remoteAddress, String port, LineKind kind) {
  private static final String RADIUS = "radius/";

  /** The line of a TACACS+ request. */
  public static Line of(Device device, String user, String remoteAddress, String port) {
    LineKind kind = device.platform().lineKind();
    return new Line(
        device.name(),
        Names.fold(user),
        kind == LineKind.UNASKED ? "" : remoteAddress, // Junos may omit it from stop records
        kind == LineKind.OWN_PORT ? port : "",
        kind);
  }

  /** The line of a RADIUS request. Accounting need not repeat the caller's address. */
  public static Line overRadius(Device device, String user, String port) {
    return new Line(device.name(), Names.fold(user), "", RADIUS + port, LineKind.UNASKED);
  }

  public boolean isOverRadius() {
    return kind == LineKind.UNASKED && port.startsWith(RADIUS);
  }

  /** Whether a shell's start and stop records carry an id of its own. Junos counts commands. */
  public boolean hasTaskIds() {
    return kind != LineKind.UNASKED || isOverRadius();
  }

  /** The port as the device names it. */
  public String devicePort() {
    return isOverRadius() ? port.substring(RADIUS.length()) : port;
  }
}
