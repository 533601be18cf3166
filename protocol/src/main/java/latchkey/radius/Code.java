package latchkey.radius;

/** The kinds of packet (RFC 2865 §3, RFC 2866 §3, RFC 5997 §3, RFC 5176 §2.3). */
public enum Code {
  ACCESS_REQUEST(1),
  ACCESS_ACCEPT(2),
  ACCESS_REJECT(3),
  ACCOUNTING_REQUEST(4),
  ACCOUNTING_RESPONSE(5),
  STATUS_SERVER(12),
  DISCONNECT_REQUEST(40),
  DISCONNECT_ACK(41),
  DISCONNECT_NAK(42);

  final int value;

  Code(int value) {
    this.value = value;
  }

  static Code of(int value) throws MalformedPacketException {
    for (Code code : values()) {
      if (code.value == value) {
        return code;
      }
    }
    throw new MalformedPacketException("unknown packet code " + value);
  }

  /** Whether the sender picks the authenticator. In every other packet it is a digest. */
  boolean hasRandomAuthenticator() {
    return this == ACCESS_REQUEST || this == STATUS_SERVER;
  }
}
