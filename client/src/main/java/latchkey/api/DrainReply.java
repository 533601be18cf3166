package latchkey.api;

import java.util.List;

/**
 * Where a region's devices have their home, and how far they have got on their way there.
 *
 * @param version the index of the newest order, for any region, that the server knows of
 * @param waitingFor why the order has not been saved yet
 */
public record DrainReply(
    String region,
    String to,
    boolean lost,
    int stepsDone,
    int steps,
    long version,
    List<String> waitingFor) {
  public boolean hasFinished() {
    return stepsDone == steps && waitingFor.isEmpty();
  }

  public DrainReply inItsLastStep() {
    return new DrainReply(region, to, lost, steps - 1, steps, version, waitingFor);
  }

  /** In words that follow "west is". */
  public String describe() {
    if (!waitingFor.isEmpty()) {
      return "waiting, because " + String.join(", ", waitingFor);
    } else if (hasFinished()) {
      return to.equals(region)
          ? "home to its devices"
          : (lost ? "lost, and " : "") + "drained to " + to;
    }
    String move = to.equals(region) ? "taking its devices back" : "moving its devices to " + to;
    return "%s, %d of %d steps done".formatted(move, stepsDone, steps);
  }
}
