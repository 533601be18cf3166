package latchkey.tacacs;

/** A reply's status and the byte that stands for it. */
interface StatusCode {
  int code();

  static <S extends StatusCode> S read(FieldReader in, S[] all) throws MalformedPacketException {
    int code = in.u8();
    for (S status : all) {
      if (status.code() == code) {
        return status;
      }
    }
    throw new MalformedPacketException("unknown status");
  }
}
