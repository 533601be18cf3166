package latchkey.directory;

import latchkey.model.Decision;

/** A change took effect at this index, and a majority has applied it. */
public record Saved(long index) implements Decision {}
