package latchkey.api;

import tools.jackson.databind.annotation.JsonDeserialize;

/** {@code POST /v1/reseals}: seal every stored secret again, with the server's first key. */
public record ResealRequest(
    String requestId, @JsonDeserialize(using = NeverNull.class) boolean dryRun) {}
