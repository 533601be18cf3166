package latchkey.audit;

/** A compressed file that can be copied as it is, under the name of a segment. */
public record Parcel(String segment, Extent extent) {}
