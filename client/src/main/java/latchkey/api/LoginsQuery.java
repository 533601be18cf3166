package latchkey.api;

import org.jspecify.annotations.Nullable;

/**
 * The filters of {@code GET /v1/logins}.
 *
 * @param unstoppable keeps the revoked logins whose devices never ask about commands, or need not
 * @param index a shard that lacks the marks up to this index counts as unanswered
 */
public record LoginsQuery(
    @Nullable String principal, @Nullable String device, boolean unstoppable, long index) {
  public static final int MAX_LIMIT = 1000;
}
