package latchkey.store;

/** A token is in its shard's log. */
public record Issued(long expiresAtMs) {}
