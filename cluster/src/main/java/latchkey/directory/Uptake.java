package latchkey.directory;

/**
 * How far a region has come, as its witness says in each round.
 *
 * @param index that of the witness's view
 * @param chain the {@link latchkey.feed.Chain} of that view
 * @param served the least index among the witness and its current servers
 * @param servers how many of those there are
 * @param outlined the witness has outlines or better up to this index
 * @param needsAnOutline whether it is late with what lies beyond
 */
public record Uptake(
    long index, long chain, long served, int servers, long outlined, boolean needsAnOutline) {}
