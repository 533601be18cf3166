package latchkey.api;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A token, the id that a mark can name, and the user name to type with it.
 *
 * @param standingUser the name under which all of the principal's tokens for the device work, until
 *     its next revocation; absent below feature level 5
 * @param standIn the region that keeps the token in place of the device's own, if one does. The
 *     token then works only under {@code user}
 */
public record TokenReply(
    String token,
    String id,
    String user,
    Instant expiresAt,
    @Nullable String standingUser,
    @Nullable String standIn) {
  public TokenReply(
      String token, String id, String user, Instant expiresAt, @Nullable String standingUser) {
    this(token, id, user, expiresAt, standingUser, null);
  }

  @Override
  public String toString() {
    return "TokenReply[" + id + "]";
  }
}
