package latchkey.directory;

/** The directory's time and index, from a leader that has just committed an entry. */
public record Majority(long timeMs, long index) {}
