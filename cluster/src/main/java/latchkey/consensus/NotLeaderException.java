package latchkey.consensus;

/** This member cannot decide the request. Another may, and it may have been decided already. */
public final class NotLeaderException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public NotLeaderException() {
    super("not the leader", null, false, false);
  }
}
