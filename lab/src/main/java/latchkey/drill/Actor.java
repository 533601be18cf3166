package latchkey.drill;

import latchkey.drill.history.Clock;
import latchkey.drill.history.Entry;

/** Somebody of the drill's own, who acts beside the load and is judged by a check of their own. */
interface Actor {
  /** Gets what it needs from the lab. Call it before the run. */
  void prepare();

  /** Returns once the run is over. */
  Entry run(Clock clock, long endUs) throws InterruptedException;
}
