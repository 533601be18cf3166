package latchkey.api;

import java.time.Instant;

/** A token, the id that a mark can name, and the user name to type with it. */
public record TokenReply(String token, String id, String user, Instant expiresAt) {
  @Override
  public String toString() {
    return "TokenReply[" + id + "]";
  }
}
