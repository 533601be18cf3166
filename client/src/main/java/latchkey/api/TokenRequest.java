package latchkey.api;

/** {@code POST /v1/tokens}. */
public record TokenRequest(String device) {}
