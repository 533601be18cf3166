package latchkey.simulation.random;

import latchkey.simulation.machine.SimulatedProcess;
import latchkey.simulation.world.Node;

/**
 * Stalls processes for about a minute, each for a time of its own, as a host that is short of CPU
 * does. What waits in them comes out after its token, or the receipt for it, may be gone.
 */
record Stalls(Stage stage) {
  void start() {
    stage.repeat(20_000, () -> stall(stage.anyServer()));
    stage.repeat(20_000, () -> stall(stage.chance.oneOf(stage.world.nodes())));
  }

  private void stall(Node node) {
    SimulatedProcess process = node.process();
    process.interruptAfter(
        (int) stage.chance.between(1, 50),
        () -> {
          if (process.isRunning() && !stage.isOver()) {
            long forMs = stage.chance.between(40_000, 80_000);
            stage.tell("stall " + node + " for " + forMs + " ms");
            process.pause();
            stage.undo(forMs, process::resume);
          }
        });
  }
}
