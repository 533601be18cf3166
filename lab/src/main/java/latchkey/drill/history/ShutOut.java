package latchkey.drill.history;

import java.util.List;
import latchkey.wire.Since;

/**
 * One local lock on a job, what its region then told that job, and what became of the lock.
 *
 * @param takenUs when it was reported as local, or {@link FaultSpan#NEVER}
 * @param locks the causes of the job's locks after the run, as another region lists them
 * @param savedAt the index of each audit record that says that the lock was saved
 */
@Since(3)
public record ShutOut(
    String job, long takenUs, List<Probe> probes, List<String> locks, long[] savedAt)
    implements Entry {
  /** A request that got a yes or a no. */
  public record Probe(String server, String what, long sentUs, boolean granted) {}
}
