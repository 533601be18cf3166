package latchkey.directory;

/** A change took effect at this index, and a majority has applied it. */
public record Saved(long index) {}
