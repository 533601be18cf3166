package latchkey.api;

import org.jspecify.annotations.Nullable;

/** {@code POST /v1/closed-lines}. The reply is the line. */
public record CloseRequest(LineSpec line, @Nullable String reason) {}
