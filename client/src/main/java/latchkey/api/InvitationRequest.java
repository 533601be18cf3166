package latchkey.api;

/** {@code POST /v1/invitations}: the engineer to invite. */
public record InvitationRequest(String user) {}
