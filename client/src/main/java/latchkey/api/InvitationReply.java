package latchkey.api;

import java.time.Instant;

/** An invitation: the secret to give the engineer, and the id that a mark can name. */
public record InvitationReply(String invitation, String id, String user, Instant expiresAt) {
  @Override
  public String toString() {
    return "InvitationReply[" + id + "]";
  }
}
