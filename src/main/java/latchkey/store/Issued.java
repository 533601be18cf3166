package latchkey.store;

import latchkey.wire.Since;

/**
 * A token is in its shard's log.
 *
 * @param number that of the name to log in with
 */
public record Issued(long expiresAtMs, @Since(2) long number) {}
