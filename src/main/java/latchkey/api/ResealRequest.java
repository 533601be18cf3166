package latchkey.api;

/** {@code POST /v1/reseals}: seal every stored secret again, with the server's first key. */
public record ResealRequest(String requestId, boolean dryRun) {}
