package latchkey.simulation.machine;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import latchkey.link.Service;
import latchkey.runtime.Loop;

/** One run of a process, as its loop. It can be paused or killed between any two steps. */
public final class SimulatedProcess implements Loop {
  private final Machine machine;
  private final Scheduler scheduler;

  /** A monotonic clock starts anywhere, below zero too. */
  private final long monotonicOriginMs;

  private final List<Step> missed = new ArrayList<>();
  private final Deque<Step> starved = new ArrayDeque<>();
  private Service service;
  private Runnable afterEachStep = () -> {};
  private Runnable interruption;
  private int stepsToInterruption;
  private boolean paused;
  private boolean dead;

  SimulatedProcess(Machine machine) {
    this.machine = machine;
    scheduler = machine.scheduler;
    monotonicOriginMs = scheduler.random().nextInt();
  }

  public Machine machine() {
    return machine;
  }

  @Override
  public long monotonicMs() {
    return monotonicOriginMs + scheduler.nowMs();
  }

  @Override
  public long wallMs() {
    return machine.wallMs();
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public Timer schedule(long delayMs, Runnable task) {
    var step = new Step(task, false);
    scheduler.after(delayMs, step);
    return step;
  }

  /** Another thread of this process. Its steps are not observed, and not counted. */
  public Loop sideLoop() {
    return new Loop() {
      @Override
      public long monotonicMs() {
        return SimulatedProcess.this.monotonicMs();
      }

      @Override
      public long wallMs() {
        return machine.wallMs();
      }

      @Override
      public void execute(Runnable task) {
        schedule(0, task);
      }

      @Override
      public Timer schedule(long delayMs, Runnable task) {
        var step = new Step(task, false);
        step.onTheSide = true;
        scheduler.after(delayMs, step);
        return step;
      }
    };
  }

  public void serve(Service service) {
    this.service = service;
  }

  public void afterEachStep(Runnable observer) {
    afterEachStep = observer;
  }

  /** Lets the process take this many more steps first, so that a fault can split any work. */
  public void interruptAfter(int steps, Runnable fault) {
    stepsToInterruption = steps;
    interruption = fault;
  }

  public void kill() {
    dead = true;
    missed.clear();
  }

  public void pause() {
    paused = true;
  }

  /** A real loop that wakes may see its overdue timers first, or its buffered messages. */
  public void resume() {
    paused = false;
    machine.network.changed();
    var overdue = new ArrayList<>(missed);
    missed.clear();
    if (!scheduler.oneIn(3)) {
      boolean timersFirst = scheduler.oneIn(2);
      overdue.sort(Comparator.comparing(step -> step.isMessage == timersFirst));
    }
    overdue.forEach(Step::run);
  }

  public boolean isDead() {
    return dead;
  }

  public boolean isRunning() {
    return !dead && !paused;
  }

  /** Null if it does not listen. */
  public Service service() {
    return dead ? null : service;
  }

  void receive(Runnable message) {
    new Step(message, true).run();
  }

  /** Steps that waited for the CPU keep their order. */
  void runStarved() {
    while (!starved.isEmpty()) {
      starved.remove().take();
    }
  }

  private final class Step implements Runnable, Timer {
    final boolean isMessage;
    Runnable task;
    boolean onTheSide;

    Step(Runnable task, boolean isMessage) {
      this.task = task;
      this.isMessage = isMessage;
    }

    @Override
    public void cancel() {
      task = null;
    }

    @Override
    public void run() {
      long waitMs = machine.starvedForMs();
      if (waitMs == 0 && starved.isEmpty()) {
        take();
        return;
      }
      if (starved.isEmpty()) {
        scheduler.after(waitMs, SimulatedProcess.this::runStarved);
      }
      starved.add(this);
    }

    void take() {
      if (task == null || dead) {
        return;
      }
      if (paused) {
        missed.add(this);
        return;
      }
      task.run();
      if (onTheSide) {
        return;
      }
      afterEachStep.run();
      if (interruption != null && --stepsToInterruption <= 0) {
        Runnable fault = interruption;
        interruption = null;
        fault.run();
      }
    }
  }
}
