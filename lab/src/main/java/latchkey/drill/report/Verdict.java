package latchkey.drill.report;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import latchkey.drill.check.Check;
import latchkey.drill.check.Findings;
import latchkey.drill.check.Operation;
import latchkey.drill.check.Outcome;
import latchkey.drill.history.Clock;
import latchkey.drill.history.Lateness;

/**
 * Whether a drill passed.
 *
 * @param failures why not
 */
public record Verdict(Result result, List<String> failures) {
  /** What a run shows about the cluster. */
  public enum Result {
    PASSED,
    FAILED,
    /** Nothing: the load itself was too late, or its clock jumped. */
    UNJUDGED;

    /** Its name in the report. */
    String key() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** A server has 2 s and a device waits 3, so a load this late can take an answer for silence. */
  private static final long DOUBTFUL_STALL_US = Clock.SECOND;

  /** With a stall as long as a device's patience, or so many short ones, it was another load. */
  private static final long LONGEST_STALL_US = 3 * Clock.SECOND;

  private static final long LATEST_P99_US = Clock.SECOND / 2;

  /** The checker allows the cluster's idea of an expiry to lie this far from its own. */
  private static final long LONGEST_STEP_US = Clock.SECOND;

  /** A late load can cause silence and overload. It cannot make a server say yes. */
  static Verdict of(Outcome outcome, List<Lateness> threads) {
    var findings = outcome.findings();
    var failures = failures(outcome);
    long stepUs = threads.stream().mapToLong(it -> Math.abs(it.clockStepUs())).max().orElse(0);
    if (stepUs >= LONGEST_STEP_US) {
      failures.addFirst(
          "the load's wall clock jumped by %d ms, so the history's times are not the cluster's"
              .formatted(stepUs / Clock.MILLISECOND));
      return new Verdict(Result.UNJUDGED, failures);
    }
    long maxUs = threads.stream().mapToLong(Lateness::maxUs).max().orElse(0);
    long p99Us = threads.stream().mapToLong(Lateness::p99Us).max().orElse(0);
    boolean late =
        p99Us >= LATEST_P99_US
            || maxUs >= (failures.isEmpty() ? LONGEST_STALL_US : DOUBTFUL_STALL_US);
    if (late) {
      failures.addFirst(
          "the load ran up to %d ms late (%d ms at p99); give it more CPU, or lower --scale"
              .formatted(maxUs / Clock.MILLISECOND, p99Us / Clock.MILLISECOND));
    }
    if (findings.unsentCommands() > 0) {
      failures.addFirst("the load had no socket for " + findings.unsentCommands() + " commands");
    }
    if ((late || findings.unsentCommands() > 0) && !findings.sawWrongYes()) {
      return new Verdict(Result.UNJUDGED, failures);
    }
    return new Verdict(failures.isEmpty() ? Result.PASSED : Result.FAILED, failures);
  }

  private static List<String> failures(Outcome outcome) {
    var findings = outcome.findings();
    var failures = new ArrayList<String>();
    for (var check : Check.values()) {
      if (findings.violations(check) > 0) {
        failures.add(
            "%s: %d of %d cases are wrong"
                .formatted(check.key(), findings.violations(check), findings.checked(check)));
      } else if (findings.checked(check) == 0 && outcome.due().contains(check)) {
        failures.add(check.key() + ": the faults should have tested it, and it got no case");
      }
    }
    addSilences(findings, failures);
    if (findings.requests(Operation.REDEEM) == 0) {
      failures.add("no token was redeemed, so nothing was tested");
    }
    return failures;
  }

  private static void addSilences(Findings findings, List<String> failures) {
    if (findings.unansweredCommands() > 0) {
      failures.add(
          findings.unansweredCommands() + " commands got no yes or no, and no fault explains it");
    }
    for (var operation : Operation.values()) {
      if (operation != Operation.AUTHORIZE && findings.unexplained(operation) > 0) {
        failures.add(
            "%s: %d of %d requests got no yes or no, and no fault explains it"
                .formatted(
                    operation.key(),
                    findings.unexplained(operation),
                    findings.requests(operation)));
      }
    }
  }
}
