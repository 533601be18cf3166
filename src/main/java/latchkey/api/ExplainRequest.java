package latchkey.api;

/** {@code POST /v1/explanations}. A command may hold a secret, so it stays out of the URL. */
public record ExplainRequest(String user, String device, String command) {}
