package latchkey.server.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands what many threads submit to one writer, in order and in groups, so that one sync serves
 * them all. A submitter never waits: when too much is not yet stored, it is refused.
 */
final class GroupCommit<T> implements AutoCloseable {
  /** Starts to store a group. Later groups are handed over while it is still under way. */
  interface Writer<T> {
    CompletableFuture<Void> write(List<T> group);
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
  }

  private final Writer<T> writer;
  private final long maxQueuedBytes;
  private Group<T> queued = new Group<>();
  private boolean closed;

  /** Of the items that are queued, or with the writer. */
  private long unstoredBytes;

  private long lost;
  private long lostAtLastSuccess;

  GroupCommit(Writer<T> writer, long maxQueuedBytes) {
    this.writer = writer;
    this.maxQueuedBytes = maxQueuedBytes;
    Thread.ofPlatform().name("audit").daemon().start(this::run);
  }

  /** Completes, once the item is stored, and fails if it may not be. */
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
    if (closed || unstoredBytes >= maxQueuedBytes) {
      lose(1, closed ? "it is closed" : "its disks are too slow");
      return false;
    }
    queued.items.add(item);
    queued.bytes += bytes;
    unstoredBytes += bytes;
    if (queued.items.size() == 1) {
      notifyAll();
    }
    return true;
  }

  /** How many items were refused, or may not have been stored. */
  synchronized long lost() {
    return lost;
  }

  /** Waits for what is queued to be stored, unless the disks hang. */
  @Override
  public synchronized void close() {
    closed = true;
    notifyAll();
    long endNs = System.nanoTime() + CLOSE_PATIENCE.toNanos();
    try {
      while (unstoredBytes > 0 && endNs - System.nanoTime() > 0) {
        NANOSECONDS.timedWait(this, endNs - System.nanoTime());
      }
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
    completedFuture(group.items)
        .thenCompose(writer::write)
        .whenComplete(
            (_, failure) -> {
              settle(group, failure);
              for (CompletableFuture<Void> waiter : group.waiters) {
                if (failure == null) {
                  waiter.complete(null);
                } else {
                  waiter.completeExceptionally(failure);
                }
              }
            });
  }

  private synchronized void settle(Group<T> group, @Nullable Throwable failure) {
    unstoredBytes -= group.bytes;
    if (failure != null) {
      lose(group.items.size(), String.valueOf(failure.getMessage()));
    } else if (lost > lostAtLastSuccess) {
      LOG.warn("The audit log works again. It lacks up to {} records", lost - lostAtLastSuccess);
      lostAtLastSuccess = lost;
    }
    if (closed) {
      notifyAll();
    }
  }

  private void lose(int items, String why) {
    if (lost == lostAtLastSuccess && !closed) {
      LOG.error("The audit log cannot keep records: {}", why);
    }
    lost += items;
  }
}
