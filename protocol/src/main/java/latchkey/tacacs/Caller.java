package latchkey.tacacs;

/** Who is at the device and where, as the device says it: user, port and rem_addr. Untrusted. */
public record Caller(String user, String port, String remoteAddress) {
  static Caller read(FieldReader in, int lengthsAt) throws MalformedPacketException {
    return new Caller(
        in.textWithLengthAt(lengthsAt),
        in.textWithLengthAt(lengthsAt + 1),
        in.textWithLengthAt(lengthsAt + 2));
  }

  FieldWriter write(FieldWriter out) {
    return out.text8(user).text8(port).text8(remoteAddress);
  }
}
