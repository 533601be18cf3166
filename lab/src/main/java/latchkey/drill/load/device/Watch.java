package latchkey.drill.load.device;

import static latchkey.drill.history.Clock.MILLISECOND;
import static latchkey.drill.history.Clock.SECOND;

import java.util.HashMap;
import java.util.Map;
import latchkey.drill.history.Clock;
import latchkey.drill.load.plan.Stage;
import latchkey.drill.workload.Fault;

/**
 * Follows the logins that marks hit, in one region and on one thread.
 *
 * <p>After a saved mark a login is probed quickly until no server permits it, then slowly until
 * every server has denied it past the deadline of P6. A few are probed to the end of the run, since
 * no later fault may lift a mark (P5, P9) nor apply one that was refused (P8).
 */
final class Watch {
  static final long PAST_DEADLINE_US = 2_200 * MILLISECOND;
  private static final long BETWEEN_KEPT_US = SECOND;
  private static final int KEPT_PER_RUN = 24;
  private static final int KEPT_BEFORE_CUTS = 8;

  private final Stage stage;
  private final Pace quick;
  private final Pace slow;
  private final Map<Boolean, Long> nextKeptUs = new HashMap<>();
  private int keptBeforeCuts;

  /** The budget is for each of the two paces. */
  Watch(Stage stage, double probesPerSecond) {
    this.stage = stage;
    this.quick = new Pace(25 * MILLISECOND, probesPerSecond);
    this.slow = new Pace(500 * MILLISECOND, probesPerSecond);
  }

  /** Takes over one of the session's reasons to stay, now that the change has its outcome. */
  void follow(Script script, boolean saved) {
    var rounds = new Rounds(script.shell);
    long deadlineUs = stage.nowUs() + PAST_DEADLINE_US;
    boolean kept = keepsNext(saved) || (saved && keepsBeforeCut(script.shell.device.region));
    Runnable leave = () -> rounds.whenQuiet(script::leave);
    if (saved) {
      rounds.until(
          quick,
          () -> !rounds.anyPermits(),
          () -> rounds.until(slow, () -> !kept && rounds.allDeniedSince(deadlineUs), leave));
    } else {
      rounds.until(slow, () -> !kept && stage.nowUs() > deadlineUs + SECOND, leave);
    }
  }

  /** Keeps a session open for so long, and probes it slowly meanwhile. */
  void probeFor(Script script, long forUs) {
    var rounds = new Rounds(script.shell);
    long untilUs = stage.nowUs() + forUs;
    script.stay();
    rounds.until(slow, () -> stage.nowUs() > untilUs, () -> rounds.whenQuiet(script::leave));
  }

  /**
   * P6 sets these marks no deadline before the heal, so only P9 keeps a restart from lifting them.
   */
  private boolean keepsBeforeCut(int region) {
    long nowUs = stage.nowUs();
    return stage.plan().workload().faults().stream()
            .filter(fault -> fault.action() == Fault.Action.CUT_REGION && fault.region() == region)
            .mapToLong(fault -> Clock.micros(fault.atS()))
            .anyMatch(cutUs -> nowUs < cutUs && cutUs < nowUs + PAST_DEADLINE_US)
        && keptBeforeCuts++ < KEPT_BEFORE_CUTS;
  }

  /** Spreads those that are kept over the run, apart for saved and unsaved changes. */
  private boolean keepsNext(boolean saved) {
    if (stage.nowUs() < nextKeptUs.getOrDefault(saved, Long.MIN_VALUE)) {
      return false;
    }
    long gapUs = Math.max(BETWEEN_KEPT_US, stage.plan().durationUs() / KEPT_PER_RUN);
    nextKeptUs.put(saved, stage.nowUs() + gapUs);
    return true;
  }
}
