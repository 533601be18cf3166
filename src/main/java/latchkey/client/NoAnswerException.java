package latchkey.client;

import java.net.URI;

/** A server could not be reached, or did not answer in time. */
public final class NoAnswerException extends RuntimeException {
  private final boolean sent;

  public NoAnswerException(URI server, boolean sent, String why) {
    super(server + ": " + why, null, false, false);
    this.sent = sent;
  }

  /** False only if the server cannot have seen the request. */
  public boolean sent() {
    return sent;
  }
}
