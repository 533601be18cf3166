package latchkey.api;

/**
 * {@code GET /v1/status}: the server that answers.
 *
 * @param state "current", "cut", "unsure" or "stale"
 */
public record StatusReply(String state, long markIndex, long confirmationAgeMs) {}
