package latchkey.store.shells;

/** A principal's coarse record on some device. */
public record CoarseEntry(String principal, CoarseRecord record) {}
