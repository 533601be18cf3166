package latchkey.store.logins;

import latchkey.model.Minted;

/**
 * A token that has been redeemed.
 *
 * @param mint its place among the shard's mints
 * @param lastMint the shard's newest mint now
 */
public record Opening(Minted token, long mint, long lastMint, long nowMs, long lifetimeMs) {}
