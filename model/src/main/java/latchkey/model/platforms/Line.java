package latchkey.model.platforms;

import java.util.Optional;
import latchkey.model.Prefix;
import latchkey.model.estate.Place;
import latchkey.model.names.LoginName;
import latchkey.model.names.Tags;
import latchkey.wire.Since;
import org.jspecify.annotations.Nullable;

/**
 * What ties a command to a login. A field that the device does not keep stable is empty.
 *
 * @param user the principal
 * @param number that of the {@link LoginName}
 * @param box the sender's address, if the device's record is a network and so stands for many
 */
public record Line(
    String device,
    String user,
    String remoteAddress,
    String port,
    LineKind kind,
    @Since(2) long number,
    @Since(2) String box) {
  private static final String RADIUS = "radius/";

  /** The line of a TACACS+ request. */
  public static Line of(
      String device, LineKind kind, String box, LoginName name, String remoteAddress, String port) {
    return new Line(
        device,
        name.principal(),
        kind == LineKind.UNASKED ? "" : remoteAddress, // Junos may omit it from stop records
        kind == LineKind.OWN_PORT ? port : "",
        kind,
        name.number(),
        box);
  }

  /** The line of a RADIUS request. Accounting need not repeat the caller's address. */
  public static Line overRadius(String device, String box, LoginName name, String port) {
    return new Line(
        device, name.principal(), "", RADIUS + port, LineKind.UNASKED, name.number(), box);
  }

  public LoginName loginName() {
    return new LoginName(user, number);
  }

  /** See {@link LoginName#standIn}. */
  public int standIn() {
    return Tags.regionIn(number);
  }

  /** See {@link LoginName#forAnEmergency}. */
  public boolean isForAnEmergency() {
    return Tags.isForAnEmergency(number);
  }

  /** Whether a stand-in may keep a login on it, though its name names no region. */
  public boolean mayBeKeptAnywhere() {
    return kind == LineKind.UNASKED && standIn() < 0;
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

  /** Whether a server that had this record would name a line in this way. */
  public boolean fits(Place place) {
    return isOfTheKindAt(place) && box.isEmpty() == place.prefix().isHost();
  }

  /** The same line under another record, if enough is known to name it there. */
  public Optional<Line> movedTo(Place to, Place from) {
    Prefix address = box.isEmpty() ? from.prefix() : Prefix.parse(box);
    boolean located = to.prefix().isHost() || (address.isHost() && to.prefix().contains(address));
    String newBox = to.prefix().isHost() ? "" : address.toString();
    return located && isOfTheKindAt(to)
        ? Optional.of(new Line(to.name(), user, remoteAddress, port, kind, number, newBox))
        : Optional.empty();
  }

  public Line onBox(String other) {
    return new Line(device, user, remoteAddress, port, kind, number, other);
  }

  public Line from(String address) {
    return new Line(device, user, address, port, kind, number, box);
  }

  public Line onDevice(String name) {
    return new Line(name, user, remoteAddress, port, kind, number, box);
  }

  /** Each command needs this. A record's own is slow without the optimizing compiler. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Line it
        && number == it.number
        && kind == it.kind
        && device.equals(it.device)
        && user.equals(it.user)
        && remoteAddress.equals(it.remoteAddress)
        && port.equals(it.port)
        && box.equals(it.box);
  }

  @Override
  public int hashCode() {
    int hash = 31 * device.hashCode() + user.hashCode();
    hash = 31 * hash + remoteAddress.hashCode();
    hash = 31 * hash + port.hashCode();
    hash = 31 * hash + kind.hashCode();
    hash = 31 * hash + Long.hashCode(number);
    return 31 * hash + box.hashCode();
  }

  private boolean isOfTheKindAt(Place place) {
    return isOverRadius() || kind == place.platform().lineKind();
  }
}
