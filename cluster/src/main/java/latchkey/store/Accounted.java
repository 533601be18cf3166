package latchkey.store;

/**
 * A shard has taken a batch of session records.
 *
 * @param misplaced the places in the batch of those whose device is not on this shard, or whose
 *     line does not fit the device's present record
 */
public record Accounted(long[] misplaced) {}
