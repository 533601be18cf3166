package latchkey.server.audit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands what many threads submit to one writer, in order and in groups, so that one sync serves
 * them all. A submitter never waits: when too much is queued, it is refused.
 */
final class GroupCommit<T> implements AutoCloseable {
  /** Stores a group, and returns only once it is on disk. */
  interface Writer<T> {
    void write(List<T> group) throws IOException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(GroupCommit.class);

  /** Between groups. It caps syncs at 500 a second, however fast the disk is. */
  private static final long PAUSE_NS = MILLISECONDS.toNanos(2);

  /** How long a group that nobody waits for stays open. A sync costs much CPU time. */
  private static final long UNAWAITED_NS = MILLISECONDS.toNanos(20);

  private static final Duration CLOSE_PATIENCE = Duration.ofSeconds(5);

  private static final class Group<T> {
    final List<T> items = new ArrayList<>();
    final List<CompletableFuture<Void>> waiters = new ArrayList<>();
    long bytes;
    long refused;
  }

  private final Writer<T> writer;
  private final long maxQueuedBytes;
  private final Thread thread;
  private Group<T> queued = new Group<>();
  private boolean closed;

  /** Records lost since the last good write. The writer's thread alone uses it. */
  private long lost;

  GroupCommit(Writer<T> writer, long maxQueuedBytes) {
    this.writer = writer;
    this.maxQueuedBytes = maxQueuedBytes;
    this.thread = Thread.ofPlatform().name("audit").daemon().start(this::run);
  }

  /** Completes, on the writer's thread, once the item is on disk, and fails if it may not be. */
  synchronized CompletableFuture<Void> submit(T item, long bytes) {
    if (!add(item, bytes)) {
      return CompletableFuture.failedFuture(new IOException("the audit log takes no more records"));
    }
    var waiter = new CompletableFuture<Void>();
    queued.waiters.add(waiter);
    if (queued.waiters.size() == 1) {
      notifyAll();
    }
    return waiter;
  }

  /** Queues an item that nobody waits for. False if it is refused. */
  synchronized boolean add(T item, long bytes) {
    if (closed || queued.bytes >= maxQueuedBytes) {
      if (queued.refused++ == 0 && !closed) {
        LOG.error("The audit log's disk is too slow, so accounting is refused");
      }
      return false;
    }
    queued.items.add(item);
    queued.bytes += bytes;
    if (queued.items.size() == 1) {
      notifyAll();
    }
    return true;
  }

  /** Waits for what is queued to be written, unless the disk hangs. */
  @Override
  public void close() {
    synchronized (this) {
      closed = true;
      notifyAll();
    }
    try {
      thread.join(CLOSE_PATIENCE);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void run() {
    try {
      for (Group<T> group = take(); !group.items.isEmpty(); group = take()) {
        commit(group);
        LockSupport.parkNanos(PAUSE_NS);
      }
    } catch (InterruptedException e) {
      LOG.error("The audit writer was interrupted", e);
    }
  }

  private synchronized Group<T> take() throws InterruptedException {
    while (queued.items.isEmpty() && !closed) {
      wait();
    }
    long endNs = System.nanoTime() + UNAWAITED_NS;
    while (queued.waiters.isEmpty() && !closed && endNs - System.nanoTime() > 0) {
      NANOSECONDS.timedWait(this, endNs - System.nanoTime());
    }
    Group<T> group = queued;
    queued = new Group<>();
    return group;
  }

  private void commit(Group<T> group) {
    try {
      writer.write(group.items);
    } catch (IOException | RuntimeException e) {
      if (lost == 0) {
        LOG.error("Cannot write the audit log, so accounting is refused: {}", e.toString());
      }
      lost += group.items.size() + group.refused;
      group.waiters.forEach(waiter -> waiter.completeExceptionally(e));
      return;
    }
    lost += group.refused;
    if (lost > 0) {
      LOG.warn("The audit log works again. It lacks up to {} records", lost);
      lost = 0;
    }
    group.waiters.forEach(waiter -> waiter.complete(null));
  }
}
