package latchkey.tacacs;

/** A prompt, or the end of a login, with a message for the user (RFC 8907 §5.2). */
public record AuthenticationReply(Status status, String message) implements Body {
  private static final int NO_ECHO = 0x01;

  /** FAIL is a decision. ERROR is none, and sends the device to its next server (§4.4). */
  public enum Status implements StatusCode {
    PASS(1),
    FAIL(2),
    GET_DATA(3),
    GET_USER(4),
    GET_PASSWORD(5),
    RESTART(6),
    ERROR(7),
    /** Only another server sends it, and it counts as FAIL (§10.5.5). */
    FOLLOW(0x21);

    private final int code;

    Status(int code) {
      this.code = code;
    }

    @Override
    public int code() {
      return code;
    }
  }

  static AuthenticationReply read(FieldReader in) throws MalformedPacketException {
    Status status = StatusCode.read(in, Status.values());
    in.skip(1);
    int messageLength = in.u16();
    int dataLength = in.u16();
    String message = in.text(messageLength);
    in.skip(dataLength);
    return new AuthenticationReply(status, message);
  }

  @Override
  public byte[] encode() {
    int flags = status == Status.GET_PASSWORD ? NO_ECHO : 0;
    return new FieldWriter().u8(status.code()).u8(flags).text16(message).text16("").toBytes();
  }
}
