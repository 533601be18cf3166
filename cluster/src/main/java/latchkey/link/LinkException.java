package latchkey.link;

/** A call got no reply. Its request may have arrived all the same. */
public class LinkException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public LinkException(String message) {
    super(message, null, false, false);
  }
}
