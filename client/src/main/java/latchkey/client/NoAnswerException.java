package latchkey.client;

import java.net.URI;

/** A server could not be reached, or did not answer in time. */
public final class NoAnswerException extends RuntimeException {
  private final boolean sent;
  private final boolean turnedAway;

  public NoAnswerException(URI server, boolean sent, String why) {
    this(server, sent, why, false);
  }

  NoAnswerException(URI server, boolean sent, String why, boolean turnedAway) {
    super(server + ": " + why, null, false, false);
    this.sent = sent;
    this.turnedAway = turnedAway;
  }

  /** False only if the server cannot have seen the request. */
  public boolean sent() {
    return sent;
  }

  /** The server took the connection and closed it before the handshake, as a busy one does. */
  public boolean turnedAway() {
    return turnedAway;
  }
}
