package latchkey.api;

import org.jspecify.annotations.Nullable;

/**
 * {@code GET /v1/status}: the server that answers.
 *
 * @param state "current", "cut", "unsure" or "stale"
 * @param auditRoom "ok", "low" or "full"
 * @param region absent before release 0.5.0
 */
public record StatusReply(
    String state,
    long markIndex,
    long confirmationAgeMs,
    @Nullable String auditRoom,
    @Nullable String region) {}
