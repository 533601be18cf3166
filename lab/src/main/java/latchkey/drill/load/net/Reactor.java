package latchkey.drill.load.net;

import static latchkey.drill.history.Clock.SECOND;

import java.util.LinkedHashSet;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import latchkey.drill.history.Clock;
import latchkey.drill.history.Lateness;
import latchkey.linux.Nap;
import latchkey.linux.Poller;
import latchkey.linux.Priority;
import latchkey.linux.Sockets;
import latchkey.linux.StampedReader;
import org.HdrHistogram.Histogram;

/**
 * One thread that runs timers and sockets. Only {@link #execute}, {@link #stop} and {@link #ended}
 * may be called from other threads.
 *
 * <p>A busy thread wakes only on its ticks, since waking costs a third of what a request does.
 * Answers wait for it, and are timed by when the kernel got them: see {@link #heardUs}.
 */
public final class Reactor implements Executor {
  /** So that a backlog of timers cannot keep answers unread. */
  private static final int TIMERS_PER_POLL = 32;

  private static final int TIMERS_PER_URGENT_POLL = 4;

  private static final long TICK_US = 2_000;

  private static final long NOT_DELIVERING = Long.MIN_VALUE;

  private record Timer(long dueUs, long setUs, Runnable task) implements Comparable<Timer> {
    @Override
    public int compareTo(Timer other) {
      return Long.compare(dueUs, other.dueUs);
    }
  }

  final Poller poller = new Poller();
  final Sockets sockets = new Sockets();
  final Descriptors descriptors = new Descriptors(poller, sockets);
  final StampedReader reader = new StampedReader();

  /** The descriptors whose next bytes must wake the thread. */
  final Set<Integer> urgent = new LinkedHashSet<>();

  private final Nap nap = new Nap();
  private final Clock clock;
  private final long measureFromUs;
  private final PriorityQueue<Timer> timers = new PriorityQueue<>();
  private final Histogram delaysUs = new Histogram(2);
  private final CompletableFuture<Lateness> ended = new CompletableFuture<>();
  private final long phaseUs = ThreadLocalRandom.current().nextLong(TICK_US);
  private long maxDelayUs;
  private boolean stopping;
  private long arrivedUs = NOT_DELIVERING;

  /** When the poll before this one began. What was there by then has been read. */
  private long drainedUs = Long.MIN_VALUE;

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

  /** Whether a request that can wait for a socket should do so. */
  public boolean isOutOfSockets() {
    return descriptors.hasOnlyItsReserve();
  }

  public long nowUs() {
    return clock.nowUs();
  }

  /**
   * While a listener is given bytes, this is when they reached the machine. Otherwise it is now.
   */
  public long heardUs() {
    return arrivedUs == NOT_DELIVERING ? nowUs() : arrivedUs;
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

  /** Hands over what the reader has just read. */
  void deliverTo(Socket.Listener listener) {
    long ageUs = reader.ageUs();
    // A segment that came out of order, or a step of the wall clock, makes the age too large.
    arrivedUs = Math.max(nowUs() - ageUs, drainedUs);
    listener.received(reader.bytes());
    arrivedUs = NOT_DELIVERING;
  }

  private void run() {
    try {
      Priority.raiseThread();
      while (!stopping) {
        runDueTimers();
        long idleUs = idleUs();
        if (urgent.size() > Nap.MOST_DESCRIPTORS || idleUs > TICK_US) {
          poll(idleUs);
        } else {
          if (idleUs > 0) {
            nap.take(idleUs, urgent);
            runDueTimers();
          }
          poll(0);
        }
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

  private long idleUs() {
    return timers.isEmpty() ? SECOND : Math.max(0, timers.element().dueUs - nowUs());
  }

  private void poll(long timeoutUs) {
    long beganUs = nowUs();
    poller.poll(timeoutUs);
    drainedUs = beganUs;
  }

  private void runDueTimers() {
    int most = urgent.isEmpty() ? TIMERS_PER_POLL : TIMERS_PER_URGENT_POLL;
    for (int i = 0; i < most && !timers.isEmpty(); i++) {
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
