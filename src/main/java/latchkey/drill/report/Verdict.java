package latchkey.drill.report;

import java.util.ArrayList;
import java.util.List;
import latchkey.drill.check.Check;
import latchkey.drill.check.Findings;
import latchkey.drill.check.Operation;

/** Decides whether a drill passed. */
final class Verdict {
  /** Overload may drop a few requests without a wrong answer. It may not drop one in a hundred. */
  private static final int UNEXPLAINED_ONE_IN = 100;

  private Verdict() {}

  /** Why the drill failed; empty if it passed. A cluster cannot pass by answering nothing. */
  static List<String> failures(Findings findings) {
    var failures = new ArrayList<String>();
    for (var check : Check.values()) {
      if (findings.violations(check) > 0) {
        failures.add(
            check.key()
                + ": "
                + findings.violations(check)
                + " of "
                + findings.checked(check)
                + " cases are wrong");
      }
    }
    for (var operation : Operation.values()) {
      if (findings.unexplained(operation) * UNEXPLAINED_ONE_IN > findings.requests(operation)) {
        failures.add(
            operation.key()
                + ": "
                + findings.unexplained(operation)
                + " of "
                + findings.requests(operation)
                + " requests got no yes or no, and no fault explains it");
      }
    }
    if (findings.requests(Operation.REDEEM) == 0) {
      failures.add("no token was redeemed, so nothing was tested");
    }
    return failures;
  }
}
