package latchkey.runtime;

import static latchkey.runtime.Capacity.moved;

import java.util.function.BooleanSupplier;

/**
 * Says whether a backlog is still short enough to let everything in, whatever the {@link Capacity}
 * is taken to be. For one thread at a time.
 *
 * <p>Most backlogs come from cold code, a stall or a lost neighbour, and pass. Only one that has
 * made the throttle refuse work is an overload. See
 * journal/bugs/k137-a-throttle-that-estimates-nothing.md.
 */
final class Leeway {
  /** For ordinary senders' mints. It is about a third of the 2 s that a command is promised. */
  static final long LONG_MS = 700;

  /** For all other work. */
  static final long SHORT_MS = 400;

  /** A rising backlog counts as what it will be after this long. */
  private static final double FORESIGHT_MS = 600;

  /** When this share of the demand is refused, no leeway is left. */
  private static final double GONE_AT_SHARE = 0.4;

  private static final double REFUSALS_OVER_MS = 5000;

  /** A new server has no usual rate, by which to know a flood. */
  private static final long NEW_FOR_MS = 15_000;

  private final long wholeMs;
  private final BooleanSupplier besideAHog;
  private long ageMs;
  private double refusedPerS;
  private long refused;

  /**
   * @param besideAHog whether another throttle has a hog, which it will shut out first
   */
  Leeway(long wholeMs, BooleanSupplier besideAHog) {
    this.besideAHog = besideAHog;
    this.wholeMs = wholeMs;
  }

  void noteRefusal() {
    refused++;
  }

  void step(long elapsedMs) {
    refusedPerS = moved(refusedPerS, refused * 1000.0 / elapsedMs, elapsedMs / REFUSALS_OVER_MS);
    refused = 0;
    ageMs += Math.min(elapsedMs, 1000);
  }

  /**
   * @param backlogGain how many milliseconds the backlog gains in each one
   * @param isUsual whether the demand is no sudden flood, which leaves no time to wait and see
   */
  boolean covers(long backlogMs, double backlogGain, double demandPerS, boolean isUsual) {
    double leftMs = wholeMs * (1 - refusedPerS / (1 + demandPerS) / GONE_AT_SHARE);
    if (HogsFirst.KNOB.contains("l") && besideAHog.getAsBoolean()) {
      return backlogMs < wholeMs;
    }
    return (isUsual || ageMs < NEW_FOR_MS || besideAHog.getAsBoolean())
        && backlogMs + Math.min(backlogGain, 1) * FORESIGHT_MS < leftMs;
  }
}
