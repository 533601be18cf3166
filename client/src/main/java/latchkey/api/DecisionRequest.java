package latchkey.api;

/** {@code POST /v1/approvals} and {@code /v1/denials}: decides the request with this {@code id}. */
public record DecisionRequest(String requestId, String id) {}
