package latchkey.radius;

/** Bytes that are not a RADIUS packet. The message never quotes them. */
public final class MalformedPacketException extends Exception {
  private static final long serialVersionUID = 1;

  MalformedPacketException(String message) {
    super(message, null, false, false);
  }
}
