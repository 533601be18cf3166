package latchkey.tacacs;

/** Opens a login (RFC 8907 §5.1). With PAP, {@code data} is the password. */
public record AuthenticationStart(
    int action, int privilege, int type, int service, Caller caller, String data) implements Body {
  public static final int ACTION_LOGIN = 1;

  public static final int ASCII = 1;
  public static final int PAP = 2;
  public static final int CHAP = 3;
  public static final int MSCHAP = 5;
  public static final int MSCHAPV2 = 6;

  public static final int SERVICE_LOGIN = 1;
  public static final int SERVICE_ENABLE = 2;

  /** An ASCII login. The data is empty, unless the device puts the password there. */
  public static AuthenticationStart ascii(Caller caller, String data) {
    return new AuthenticationStart(ACTION_LOGIN, 1, ASCII, SERVICE_LOGIN, caller, data);
  }

  public static AuthenticationStart pap(Caller caller, String password) {
    return new AuthenticationStart(ACTION_LOGIN, 1, PAP, SERVICE_LOGIN, caller, password);
  }

  static AuthenticationStart read(FieldReader in) throws MalformedPacketException {
    int action = in.small();
    int privilege = in.small();
    int type = in.small();
    int service = in.small();
    int callerLengths = in.lengths(3);
    int dataLength = in.u8();
    Caller caller = Caller.read(in, callerLengths);
    return new AuthenticationStart(action, privilege, type, service, caller, in.text(dataLength));
  }

  @Override
  public byte[] encode() {
    var out = new FieldWriter().u8(action).u8(privilege).u8(type).u8(service);
    return caller.write(out).text8(data).toBytes();
  }

  @Override
  public String toString() {
    return "AuthenticationStart[type=" + type + "]";
  }
}
