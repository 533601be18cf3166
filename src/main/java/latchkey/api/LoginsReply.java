package latchkey.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code GET /v1/logins}: one page.
 *
 * @param bars on the first page, lines whose bar has outlived all their logins
 * @param unanswered regions whose logins are missing, in whole or in part
 * @param next present if there may be more, even on an empty page
 */
public record LoginsReply(
    List<Login> logins, List<LineSpec> bars, List<String> unanswered, @Nullable String next) {
  /**
   * One login.
   *
   * @param state "live", "barred", "revoked" or "unstoppable"
   * @param disconnect whether a revocation sends its device a Disconnect-Request
   */
  public record Login(
      LineSpec line,
      String region,
      String state,
      String openedAt,
      String expiresAt,
      String token,
      String signIn,
      @Nullable String key,
      boolean disconnect) {}
}
