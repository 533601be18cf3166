package latchkey.drill.history;

/**
 * What processes of one role used from the start of the run to its end. Entries of one role add up.
 *
 * @param role {@code server}, {@code store}, {@code directory}, {@code relay} or {@code load}
 * @param peakPssKb the largest sum over those processes at one time
 */
public record Usage(String role, long cpuMs, long peakPssKb) implements Entry {
  public double cpuSeconds() {
    return cpuMs / 1000.0;
  }

  public double peakPssMb() {
    return peakPssKb / 1024.0;
  }
}
