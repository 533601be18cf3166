package latchkey.link;

/** A call got no reply. */
public final class LinkException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean mayHaveArrived;

  public LinkException(String message, boolean mayHaveArrived) {
    super(message, null, false, false);
    this.mayHaveArrived = mayHaveArrived;
  }

  /** False only if no byte of the request left this process, and none ever will. */
  public boolean mayHaveArrived() {
    return mayHaveArrived;
  }
}
