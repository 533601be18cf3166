package latchkey.api;

import java.time.Instant;

/** A sign-in: the credential to send as a bearer, and the id that a mark can name. */
public record SignInReply(String credential, String id, Instant expiresAt) {
  @Override
  public String toString() {
    return "SignInReply[" + id + "]";
  }
}
