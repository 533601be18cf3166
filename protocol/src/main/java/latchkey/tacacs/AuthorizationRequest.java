package latchkey.tacacs;

/** Asks whether a user may have a shell or run a command (RFC 8907 §6.1). */
public record AuthorizationRequest(Caller caller, Arguments arguments) implements Body {
  private static final int METHOD_TACACSPLUS = 6;

  /** How the user logged in is skipped: §6.1 warns that a server cannot rely on it. */
  static AuthorizationRequest read(FieldReader in) throws MalformedPacketException {
    in.skip(1); // authen_method
    in.small(); // priv_lvl
    in.skip(1); // authen_type
    in.small(); // authen_service
    int callerLengths = in.lengths(3);
    int count = in.u8();
    int argumentLengths = in.lengths(count);
    Caller caller = Caller.read(in, callerLengths);
    return new AuthorizationRequest(caller, in.arguments(argumentLengths, count));
  }

  FieldWriter write(FieldWriter out) {
    out.u8(METHOD_TACACSPLUS)
        .u8(1)
        .u8(AuthenticationStart.ASCII)
        .u8(AuthenticationStart.SERVICE_LOGIN);
    return caller.write(out).u8(arguments.all().size()).texts8(arguments.all());
  }

  @Override
  public byte[] encode() {
    return write(new FieldWriter()).toBytes();
  }
}
