package latchkey.server.decide;

import java.util.ArrayList;
import java.util.Collections;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import latchkey.model.Prefix;
import latchkey.model.estate.Device;
import latchkey.model.names.LoginName;
import latchkey.model.platforms.Line;
import latchkey.model.policy.Occasion;

/**
 * Who a device says is asking: its request's user, port and remote address, as they came.
 *
 * @param address where the request came from
 * @param line what the request names
 * @param provenFor whether a record takes the key that the request came under. The box's record may
 *     be another by the time that the request is decided
 * @param exchange what TACACS+ shows of the request's past
 */
public record Asker(
    Device device,
    Prefix address,
    String user,
    String port,
    String remoteAddress,
    Line line,
    Predicate<Device> provenFor,
    Exchange exchange) {
  /**
   * Each is 0 if it is not known.
   *
   * @param id the session id, which a resend may have too
   * @param promptedMsAgo how long before the request its device was asked for the password
   */
  public record Exchange(int id, long promptedMsAgo) {
    static final Exchange UNKNOWN = new Exchange(0, 0);

    public boolean wasPrompted() {
      return promptedMsAgo > 0;
    }
  }

  private static final int LEADING_FIELDS = 12;

  /** For a request that came under no key. */
  public Asker(
      Device device, Prefix address, String user, String port, String remoteAddress, Line line) {
    this(device, address, user, port, remoteAddress, line, _ -> true, Exchange.UNKNOWN);
  }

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
  public Asker under(Device record) {
    return record.equals(device)
        ? this
        : of(line.loginName(), record, address, user, port, remoteAddress, line.isOverRadius())
            .onlyFor(provenFor)
            .in(exchange);
  }

  public Asker onlyFor(Predicate<Device> records) {
    return new Asker(device, address, user, port, remoteAddress, line, records, exchange);
  }

  public Asker in(Exchange past) {
    return new Asker(device, address, user, port, remoteAddress, line, provenFor, past);
  }

  public Occasion occasion(long timeMs) {
    return new Occasion(timeMs, remoteAddress, line.isForAnEmergency());
  }

  public String protocol() {
    return line.isOverRadius() ? "radius" : "tacacs";
  }

  /**
   * An audit record's fields: one that leads, then this line's, then the rest. The user is the
   * principal, and any other of its names has a field of its own.
   *
   * @param shownUser {@link #user}, or nothing where that may be a mistyped secret
   */
  public String[] auditFields(String name, String value, String shownUser, String... rest) {
    var all = new ArrayList<String>(LEADING_FIELDS + rest.length);
    Collections.addAll(all, name, value);
    describe(
        shownUser,
        (field, text) -> {
          all.add(field);
          all.add(text);
        });
    Collections.addAll(all, rest);
    return all.toArray(String[]::new);
  }

  /** Gives the name and value of each of this line's fields in {@link #auditFields}. */
  public void describe(String shownUser, BiConsumer<String, String> field) {
    boolean hasSuffix = line.number() != 0 && !shownUser.isEmpty();
    field.accept("device", device.name());
    field.accept("user", hasSuffix ? line.user() : shownUser);
    field.accept("login_name", hasSuffix ? shownUser : "");
    field.accept("port", port);
    field.accept("remote_address", remoteAddress);
  }
}
