package latchkey.wire;

/** Bytes that are not the encoding of the type that was expected. */
public final class MalformedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MalformedException(String message) {
    super(message);
  }
}
