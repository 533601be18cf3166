package latchkey.drill.history;

/**
 * What processes of one role used from the start of the run to its end. Entries of one role add up.
 *
 * @param role {@code server}, {@code store}, {@code directory}, {@code relay} or {@code load}
 * @param peakPssMb the largest sum over those processes at one time
 */
public record Usage(String role, double cpuSeconds, double peakPssMb) implements Entry {}
