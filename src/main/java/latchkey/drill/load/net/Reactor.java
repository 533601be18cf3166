package latchkey.drill.load.net;

import static latchkey.drill.history.Clock.SECOND;

import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import latchkey.drill.history.Clock;
import latchkey.drill.history.Lateness;
import latchkey.linux.Poller;
import latchkey.linux.Priority;
import latchkey.linux.Sockets;
import org.HdrHistogram.Histogram;

/**
 * One thread that runs timers and sockets. Only {@link #execute}, {@link #stop} and {@link #ended}
 * may be called from other threads.
 */
public final class Reactor implements Executor {
  /** So that a backlog of timers cannot keep answers unread, and make them look slow. */
  private static final int TIMERS_PER_POLL = 4;

  private static final long TICK_US = 1_000;

  private record Timer(long dueUs, long setUs, Runnable task) implements Comparable<Timer> {
    @Override
    public int compareTo(Timer other) {
      return Long.compare(dueUs, other.dueUs);
    }
  }

  final Poller poller = new Poller();
  final Sockets sockets = new Sockets();
  final Descriptors descriptors = new Descriptors(poller, sockets);
  private final Clock clock;
  private final long measureFromUs;
  private final PriorityQueue<Timer> timers = new PriorityQueue<>();
  private final Histogram delaysUs = new Histogram(2);
  private final CompletableFuture<Lateness> ended = new CompletableFuture<>();
  private final long phaseUs = ThreadLocalRandom.current().nextLong(TICK_US);
  private long maxDelayUs;
  private boolean stopping;

  private Reactor(Clock clock, long measureFromUs) {
    this.clock = clock;
    this.measureFromUs = measureFromUs;
  }

  /** Starts a thread, whose lateness counts from the given time. */
  public static Reactor start(String name, Clock clock, long measureFromUs) {
    var reactor = new Reactor(clock, measureFromUs);
    Thread.ofPlatform().name(name).daemon().start(reactor::run);
    return reactor;
  }

  public long nowUs() {
    return clock.nowUs();
  }

  /**
   * The first of this thread's ticks from that time on. Requests that are due on ticks share a
   * wake-up without leaving late. Threads tick out of step, so that servers see no common burst.
   */
  public long nextTick(long timeUs) {
    return timeUs + Math.floorMod(phaseUs - timeUs, TICK_US);
  }

  /** A time that has passed keeps its place in the order, but is not this thread's lateness. */
  public void at(long dueUs, Runnable task) {
    timers.add(new Timer(dueUs, nowUs(), task));
  }

  public void after(long delayUs, Runnable task) {
    at(nowUs() + delayUs, task);
  }

  @Override
  public void execute(Runnable task) {
    poller.execute(task);
  }

  public void stop() {
    execute(() -> stopping = true);
  }

  /** Completes once the thread has stopped, exceptionally if a task threw. */
  public CompletableFuture<Lateness> ended() {
    return ended;
  }

  private void run() {
    try {
      Priority.raiseThread();
      while (!stopping) {
        runDueTimers();
        poller.poll(timers.isEmpty() ? SECOND : Math.max(0, timers.element().dueUs - nowUs()));
      }
      ended.complete(
          new Lateness(
              delaysUs.getTotalCount(),
              (int) delaysUs.getValueAtPercentile(50),
              (int) delaysUs.getValueAtPercentile(99),
              (int) maxDelayUs,
              Clock.stepUs()));
    } catch (RuntimeException | Error e) {
      ended.completeExceptionally(e);
    } finally {
      descriptors.closeAll();
      poller.close();
    }
  }

  private void runDueTimers() {
    for (int i = 0; i < TIMERS_PER_POLL && !timers.isEmpty(); i++) {
      long nowUs = nowUs();
      if (nowUs < timers.element().dueUs) {
        return;
      }
      Timer timer = timers.remove();
      long delayUs = nowUs - Math.max(timer.dueUs, timer.setUs);
      if (timer.dueUs >= 0) {
        maxDelayUs = Math.max(maxDelayUs, delayUs);
      }
      if (timer.dueUs >= measureFromUs) {
        delaysUs.recordValue(delayUs);
      }
      timer.task.run();
    }
  }
}
