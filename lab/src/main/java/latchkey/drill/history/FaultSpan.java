package latchkey.drill.history;

import java.util.List;
import java.util.Optional;
import latchkey.drill.workload.Fault;
import latchkey.wire.Since;

/**
 * One fault as it happened. It set in somewhere between {@code beginUs} and {@code appliedUs}, and
 * was lifted (healed, resumed, or its processes launched) between {@code undoUs} and {@code
 * undoneUs}. A fault that is never lifted has {@link #NEVER} for both.
 *
 * @param region the region that was hit, which for a directory leader or follower is that member's
 * @param peer the other end of a cut link, or -1
 * @param oneWay whether only what {@code region}, or an isolated process, sends is lost
 * @param processes the ids of the processes that were hit
 * @param from whom an isolated process lost
 */
public record FaultSpan(
    Fault.Action action,
    int region,
    int peer,
    boolean oneWay,
    List<String> processes,
    long beginUs,
    long appliedUs,
    long undoUs,
    long undoneUs,
    @Since(2) Optional<Fault.Side> from)
    implements Entry {

  /** Later than any run, and small enough to add to. */
  public static final long NEVER = Long.MAX_VALUE / 4;

  /** A fault that isolates no process. */
  public FaultSpan(
      Fault.Action action,
      int region,
      int peer,
      boolean oneWay,
      List<String> processes,
      long beginUs,
      long appliedUs,
      long undoUs,
      long undoneUs) {
    this(
        action,
        region,
        peer,
        oneWay,
        processes,
        beginUs,
        appliedUs,
        undoUs,
        undoneUs,
        Optional.empty());
  }

  /** The same fault, as it hit these of its processes. */
  public FaultSpan hitting(List<String> some) {
    return new FaultSpan(
        action, region, peer, oneWay, some, beginUs, appliedUs, undoUs, undoneUs, from);
  }
}
