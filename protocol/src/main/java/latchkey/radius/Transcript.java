package latchkey.radius;

import static java.util.Map.entry;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Map;

/**
 * All the attributes of a packet as one line of ASCII, in their order, each {@code Name=value}.
 *
 * <p>What is no number or address is quoted, and not written in hexadecimal, so that the audit log
 * can still find and mask a token in it.
 */
public final class Transcript {
  private enum Form {
    NUMBER,
    ADDRESS,
    TEXT,
    /** A credential, or something computed from one or from the shared secret. */
    WITHHELD
  }

  private record Known(String name, Form form) {}

  /** Its attributes carry password hashes and session keys (RFC 2548). */
  private static final int MICROSOFT = 311;

  private static final HexFormat HEX = HexFormat.of().withUpperCase();
  private static final int TYPICAL_LENGTH = 256;

  private static final Map<Integer, Known> KNOWN =
      Map.ofEntries(
          known(1, "User-Name", Form.TEXT),
          known(2, "User-Password", Form.WITHHELD),
          known(3, "CHAP-Password", Form.WITHHELD),
          known(4, "NAS-IP-Address", Form.ADDRESS),
          known(5, "NAS-Port", Form.NUMBER),
          known(6, "Service-Type", Form.NUMBER),
          known(8, "Framed-IP-Address", Form.ADDRESS),
          known(24, "State", Form.WITHHELD),
          known(25, "Class", Form.TEXT),
          known(30, "Called-Station-Id", Form.TEXT),
          known(31, "Calling-Station-Id", Form.TEXT),
          known(32, "NAS-Identifier", Form.TEXT),
          known(40, "Acct-Status-Type", Form.NUMBER),
          known(41, "Acct-Delay-Time", Form.NUMBER),
          known(42, "Acct-Input-Octets", Form.NUMBER),
          known(43, "Acct-Output-Octets", Form.NUMBER),
          known(44, "Acct-Session-Id", Form.TEXT),
          known(45, "Acct-Authentic", Form.NUMBER),
          known(46, "Acct-Session-Time", Form.NUMBER),
          known(47, "Acct-Input-Packets", Form.NUMBER),
          known(48, "Acct-Output-Packets", Form.NUMBER),
          known(49, "Acct-Terminate-Cause", Form.NUMBER),
          known(50, "Acct-Multi-Session-Id", Form.TEXT),
          known(51, "Acct-Link-Count", Form.NUMBER),
          known(55, "Event-Timestamp", Form.NUMBER),
          known(61, "NAS-Port-Type", Form.NUMBER),
          known(69, "Tunnel-Password", Form.WITHHELD),
          known(70, "ARAP-Password", Form.WITHHELD),
          known(79, "EAP-Message", Form.WITHHELD),
          known(80, "Message-Authenticator", Form.WITHHELD),
          known(87, "NAS-Port-Id", Form.TEXT),
          known(103, "Digest-Response", Form.WITHHELD),
          known(121, "Digest-HA1", Form.WITHHELD));

  private final StringBuilder line = new StringBuilder(TYPICAL_LENGTH);

  private Transcript() {}

  public static String of(Packet packet) {
    var transcript = new Transcript();
    packet.attributes().forEach(transcript::add);
    return transcript.line.toString();
  }

  private void add(Attribute attribute) {
    byte[] value = attribute.value();
    Known known = KNOWN.get(attribute.type());
    if (known != null) {
      add(known.name(), known.form(), value);
    } else if (attribute.type() == Attribute.VENDOR_SPECIFIC && value.length > Integer.BYTES) {
      addVendors(value);
    } else {
      add("Attr-" + attribute.type(), Form.TEXT, value);
    }
  }

  private void addVendors(byte[] value) {
    ByteBuffer in = ByteBuffer.wrap(value);
    int vendor = in.getInt();
    Form form = vendor == MICROSOFT ? Form.WITHHELD : Form.TEXT;
    try {
      for (Attribute inner : Packet.readAttributes(in)) {
        add("Vendor-" + Integer.toUnsignedString(vendor) + "." + inner.type(), form, inner.value());
      }
    } catch (MalformedPacketException layoutOfItsOwn) {
      add("Attr-" + Attribute.VENDOR_SPECIFIC, form, value);
    }
  }

  private void add(String name, Form form, byte[] value) {
    line.append(line.isEmpty() ? "" : " ").append(name).append('=');
    if (form == Form.WITHHELD) {
      line.append("[withheld]");
    } else if (form == Form.TEXT || value.length != Integer.BYTES) {
      quote(value);
    } else if (form == Form.NUMBER) {
      line.append(Integer.toUnsignedLong(ByteBuffer.wrap(value).getInt()));
    } else {
      for (int i = 0; i < value.length; i++) {
        line.append(i == 0 ? "" : ".").append(value[i] & 0xff);
      }
    }
  }

  private void quote(byte[] value) {
    line.append('"');
    for (byte each : value) {
      if (each >= ' ' && each <= '~' && each != '"' && each != '%') {
        line.append((char) each);
      } else {
        HEX.toHexDigits(line.append('%'), each);
      }
    }
    line.append('"');
  }

  private static Map.Entry<Integer, Known> known(int type, String name, Form form) {
    return entry(type, new Known(name, form));
  }
}
