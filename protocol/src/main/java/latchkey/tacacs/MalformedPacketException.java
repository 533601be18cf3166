package latchkey.tacacs;

/** Bytes that are not what they claim to be. The message never quotes them. */
public final class MalformedPacketException extends Exception {
  private static final long serialVersionUID = 1;

  MalformedPacketException(String message) {
    super(message, null, false, false);
  }
}
