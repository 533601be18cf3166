package latchkey.store.shells;

/**
 * A shard's newest loss of state.
 *
 * @param block that of the numbers which no lost shell can have, or 0 if nothing was ever lost
 * @param markIndex no mark up to this one hit a lost shell
 */
public record Loss(long block, long markIndex, long atMs) {}
