package latchkey.simulation.world;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import latchkey.runtime.Loop;
import latchkey.simulation.machine.Machine;
import latchkey.simulation.machine.SimulatedProcess;

/**
 * The thread on which a server or a shard's leader builds its views. Each page takes as long as its
 * machine says.
 */
final class BuilderThread implements Executor {
  private static final long LOOK_MS = 50;

  private final Machine machine;
  private final Loop thread;
  private final Queue<Runnable> tasks = new ArrayDeque<>();

  BuilderThread(SimulatedProcess process) {
    machine = process.machine();
    thread = process.sideLoop();
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (tasks.size() == 1) {
      workFrom(thread.monotonicMs());
    }
  }

  /** The machine may be mended meanwhile. */
  private void workFrom(long beganAtMs) {
    long leftMs = machine.buildMs() - (thread.monotonicMs() - beganAtMs);
    if (leftMs > 0) {
      thread.schedule(Math.min(leftMs, LOOK_MS), () -> workFrom(beganAtMs));
      return;
    }
    thread.execute(
        () -> {
          tasks.element().run();
          tasks.remove();
          if (!tasks.isEmpty()) {
            workFrom(thread.monotonicMs());
          }
        });
  }
}
