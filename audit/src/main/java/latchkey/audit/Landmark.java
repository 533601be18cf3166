package latchkey.audit;

/**
 * A record that is known, outside its region, to have been kept, and what its absence would show.
 */
public record Landmark(Ranges record, Gap ifMissing) {}
