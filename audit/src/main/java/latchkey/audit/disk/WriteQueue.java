package latchkey.audit.disk;

import static java.util.concurrent.CompletableFuture.failedFuture;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/** Writes for one file, in order. Whatever arrives during one sync shares the next. */
final class WriteQueue<T> {
  /** About two seconds of a whole carrier's peak, before compression. */
  private static final long MAX_QUEUED_BYTES = 48L << 20;

  /** {@code vital} says whether it may use some of the disk's reserve. */
  record Write<T>(T item, boolean vital, CompletableFuture<Void> synced) {
    void fail(String why) {
      synced.completeExceptionally(new IOException(why));
    }
  }

  /** Writes and syncs a group, but for those that it {@linkplain Write#fail fails}. */
  interface Writer<T> {
    void write(List<Write<T>> group) throws IOException;
  }

  private final Writer<T> writer;
  private final Executor threads;
  private final LongSupplier pauseNs;
  private List<Write<T>> queue = new ArrayList<>();
  private long queuedBytes;
  private boolean running;

  /**
   * @param pauseNs how long to wait after a group, so that the next one is larger
   */
  WriteQueue(Writer<T> writer, Executor threads, LongSupplier pauseNs) {
    this.pauseNs = pauseNs;
    this.writer = writer;
    this.threads = threads;
  }

  synchronized CompletableFuture<Void> add(T item, long bytes, boolean vital) {
    if (queuedBytes >= MAX_QUEUED_BYTES) {
      return failedFuture(new IOException("the disk is too slow"));
    }
    try {
      start();
    } catch (RejectedExecutionException closed) {
      return failedFuture(closed);
    }
    var write = new Write<>(item, vital, new CompletableFuture<>());
    queue.add(write);
    queuedBytes += bytes;
    return write.synced();
  }

  synchronized boolean isIdle() {
    return !running;
  }

  private void start() {
    if (!running) {
      threads.execute(this::run);
      running = true;
    }
  }

  /**
   * Whatever a group's callers have left for this thread, such as replies, comes before the next.
   */
  private void run() {
    do {
      List<Write<T>> group = take();
      try {
        writer.write(group);
        group.forEach(write -> write.synced().complete(null));
      } catch (IOException e) {
        group.forEach(write -> write.synced().completeExceptionally(e));
      }
    } while (!yieldsTheThread() && hasMore());
  }

  /** A thread that is being stopped takes no more tasks, so this one must then write the rest. */
  private boolean yieldsTheThread() {
    try {
      threads.execute(this::resume);
      return true;
    } catch (RejectedExecutionException _) {
      return false;
    }
  }

  private void resume() {
    LockSupport.parkNanos(pauseNs.getAsLong());
    if (hasMore()) {
      run();
    }
  }

  private synchronized boolean hasMore() {
    running = !queue.isEmpty();
    return running;
  }

  private synchronized List<Write<T>> take() {
    List<Write<T>> taken = queue;
    queue = new ArrayList<>();
    queuedBytes = 0;
    return taken;
  }
}
