package latchkey.drill.load.device;

import static latchkey.drill.history.Clock.MILLISECOND;
import static latchkey.drill.history.Clock.SECOND;

import java.util.function.Consumer;
import latchkey.drill.load.plan.Stage;

/**
 * A good login that probes every server of its region all through the run. Devices leave a server
 * that fails, so without this nobody would see when it answers again.
 */
final class Pulse {
  /** A login gives way to a fresh one, so that a mark or an expiry silences it only briefly. */
  private static final long RENEW_US = 3 * SECOND;

  private static final double PROBES_PER_SECOND = 2_000;

  private final Pace pace = new Pace(50 * MILLISECOND, PROBES_PER_SECOND);
  private int newest;

  /** The opener mints a token on the region's device, and hands over its script. */
  void start(Stage stage, Consumer<Consumer<Script>> opener) {
    stage.every(
        RENEW_US,
        0,
        Long.MAX_VALUE,
        () -> opener.accept(script -> script.logIn(false, () -> takeOver(script))));
  }

  private void takeOver(Script script) {
    int mine = ++newest;
    var rounds = new Rounds(script.shell);
    script.stay();
    rounds.until(pace, () -> newest != mine, () -> rounds.whenQuiet(script::leave));
  }
}
