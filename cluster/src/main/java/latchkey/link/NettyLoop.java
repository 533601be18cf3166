package latchkey.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import latchkey.runtime.Loop;

/** The real loop: one daemon thread that runs tasks and also reads and writes the live lane. */
public final class NettyLoop implements Loop, AutoCloseable {
  private final EventLoop eventLoop;
  private final Consumer<Throwable> onCrash;
  public long originNanos = System.nanoTime();

  /** A loop that halts the process if a task throws, since the task may be half done. */
  public NettyLoop(String name) {
    this(name, Halt::because);
  }

  public NettyLoop(String name, Consumer<Throwable> onCrash) {
    this.eventLoop = Transport.newEventLoop(name);
    this.onCrash = onCrash;
  }

  public NettyLoop(EventLoop existing, long origin) {
    eventLoop = existing;
    onCrash = Halt::because;
    originNanos = origin;
  }

  public EventLoop eventLoop() {
    return eventLoop;
  }

  @Override
  public void execute(Runnable task) {
    try {
      eventLoop.execute(() -> runGuarded(task));
    } catch (RejectedExecutionException closed) {
      // A closed loop runs nothing more, as if its process had ended.
    }
  }

  @Override
  public Timer schedule(long delayMs, Runnable task) {
    try {
      var scheduled = eventLoop.schedule(() -> runGuarded(task), delayMs, MILLISECONDS);
      return () -> scheduled.cancel(false);
    } catch (RejectedExecutionException closed) {
      return () -> {};
    }
  }

  @Override
  public long monotonicMs() {
    return NANOSECONDS.toMillis(System.nanoTime() - originNanos);
  }

  @Override
  public long wallMs() {
    return System.currentTimeMillis();
  }

  /** Stops the thread and closes the connections that it serves. */
  @Override
  public void close() {
    var stopped = eventLoop.parent().shutdownGracefully(0, 1000, MILLISECONDS);
    if (!eventLoop.inEventLoop()) {
      stopped.awaitUninterruptibly(2000);
    }
  }

  /** The thread that does a lane's I/O for this loop. */
  EventLoop carrier(Lane lane) {
    return lane == Lane.BULK ? Transport.BACKGROUND : eventLoop;
  }

  /** Runs the task on the loop, at once if the caller is already there. */
  void enter(Runnable task) {
    if (eventLoop.inEventLoop()) {
      runGuarded(task);
    } else {
      execute(task);
    }
  }

  private void runGuarded(Runnable task) {
    try {
      long from = System.nanoTime();
      task.run();
      if (System.nanoTime() - from > 2_000_000) { latchkey.wire.Probe.slow(Thread.currentThread().getName().replaceAll("-[0-9]+", "") + ":" + task.getClass().getSimpleName().replaceAll("[$].*", ""), from, 2000); }
    } catch (Throwable failure) {
      onCrash.accept(failure);
    }
  }
}
