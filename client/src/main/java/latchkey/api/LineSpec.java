package latchkey.api;

import org.jspecify.annotations.Nullable;

/**
 * A line. A field that the device does not keep stable is absent.
 *
 * @param user the principal, or {@link #ANY_USER}
 * @param protocol {@code tacacs}, {@code radius}, or {@link #ANY_PROTOCOL}
 * @param loginName present if it is not the principal's plain name
 * @param box the device's own address, if its record is a network
 * @param seen names the state that was listed, so that a close ends nothing newer
 */
public record LineSpec(
    String device,
    String user,
    String protocol,
    @Nullable String remoteAddress,
    @Nullable String port,
    @Nullable String loginName,
    @Nullable String box,
    @Nullable String seen) {

  /** Of a record that stands for any of its user's lines on the device. */
  public static final String ANY_PROTOCOL = "any";

  public static final String ANY_USER = "*";

  /** A line under the plain name, as it is when a close arrives. */
  public LineSpec(
      String device,
      String user,
      String protocol,
      @Nullable String remoteAddress,
      @Nullable String port) {
    this(device, user, protocol, remoteAddress, port, null, null, null);
  }

  /** The same line, whenever it was listed. */
  public LineSpec unseen() {
    return new LineSpec(device, user, protocol, remoteAddress, port, loginName, box, null);
  }

  /** The same, but two regions that both keep the line give different values. */
  public LineSpec whereKept() {
    String keeper = seen == null ? null : seen.replaceFirst("^[0-9]+-([0-9]+).*", "$1");
    return new LineSpec(device, user, protocol, remoteAddress, port, loginName, box, keeper);
  }
}
