package latchkey.tacacs;

/** What the user typed at a prompt, or that they gave up (RFC 8907 §5.3). */
public record AuthenticationContinue(String typed, boolean abort) implements Body {
  private static final int ABORT = 0x01;

  static AuthenticationContinue read(FieldReader in) throws MalformedPacketException {
    int typedLength = in.u16();
    int dataLength = in.u16();
    boolean abort = (in.u8() & ABORT) != 0;
    String typed = in.text(typedLength);
    in.skip(dataLength);
    return new AuthenticationContinue(typed, abort);
  }

  @Override
  public byte[] encode() {
    return new FieldWriter().text16(typed).text16("").u8(abort ? ABORT : 0).toBytes();
  }

  @Override
  public String toString() {
    return "AuthenticationContinue[abort=" + abort + "]";
  }
}
