package latchkey.server.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import latchkey.runtime.Loop;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands what many threads submit to one writer on a loop, in order and in groups. A group is what
 * arrived while the one before it was being stored. A submitter never waits: when too much is not
 * yet stored, it is refused.
 */
final class GroupCommit<T> implements AutoCloseable {
  /** Starts to store a group. It must not block. */
  interface Writer<T> {
    CompletableFuture<?> write(List<T> group);
  }

  private static final Logger LOG = LoggerFactory.getLogger(GroupCommit.class);

  /** A group goes after this long, though nobody waits for it. */
  static final long LONGEST_OPEN_MS = 20;

  /**
   * It waits this long for the one before it. Groups must grow when a member is slow: hundreds of
   * servers that each sent one every 20 ms would keep it so.
   */
  static final long LONGEST_BEHIND_MS = 250;

  /** It also goes at this size, so that no group holds up the loop for long. */
  private static final long FULL_BYTES = 1 << 20;

  /** A group of this many is worth its sync, and is not {@linkplain Spacing spaced out}. */
  static final int AMPLE_ITEMS = 16;

  private static final Duration CLOSE_PATIENCE = Duration.ofSeconds(5);

  private static final class Group<T> {
    final List<T> items = new ArrayList<>();
    final List<CompletableFuture<Void>> waiters = new ArrayList<>();
    long bytes;
    boolean isUrgent;
    long startedMs;
  }

  private final Loop loop;
  private final Writer<T> writer;
  private final long maxQueuedBytes;
  private Group<T> open = new Group<>();
  private int underWay;
  private long startedMs;
  private final Spacing spacing = new Spacing();
  private long spacedUntilMs = Long.MIN_VALUE / 2;
  private boolean startIsDue;
  private boolean timerIsSet;
  private boolean closed;

  /** Groups that have been closed, and that the loop has yet to come to. */
  private final Deque<Group<T>> ready = new ArrayDeque<>();

  /** Of the items that are queued, or with the writer. */
  private long unstoredBytes;

  private long lost;
  private long lostAtLastSuccess;

  GroupCommit(Loop loop, Writer<T> writer, long maxQueuedBytes) {
    this.loop = loop;
    this.writer = writer;
    this.maxQueuedBytes = maxQueuedBytes;
  }

  /** Completes once the item is stored, and fails if it may not be. */
  CompletableFuture<Void> submit(T item, long bytes) {
    return submit(item, bytes, true);
  }

  /** The same. An item that is not urgent may wait for company while groups are slow. */
  CompletableFuture<Void> submit(T item, long bytes, boolean urgent) {
    var waiter = new CompletableFuture<Void>();
    return offer(item, bytes, waiter, urgent)
        ? waiter
        : CompletableFuture.failedFuture(new IOException("the audit log takes no more records"));
  }

  /** Queues an item that nobody waits for. False if it is refused. */
  boolean add(T item, long bytes) {
    return offer(item, bytes, null, false);
  }

  /** How many items were refused, or may not have been stored. */
  synchronized long lost() {
    return lost;
  }

  /** Waits for what is queued to be stored, unless the disks hang. Not for the loop. */
  @Override
  public synchronized void close() {
    closed = true;
    closeGroup();
    loop.execute(this::start);
    long endNs = System.nanoTime() + CLOSE_PATIENCE.toNanos();
    try {
      while (unstoredBytes > 0 && endNs - System.nanoTime() > 0) {
        NANOSECONDS.timedWait(this, endNs - System.nanoTime());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** The loop is woken outside the lock, since that is a system call. */
  private boolean offer(
      T item, long bytes, @Nullable CompletableFuture<Void> waiter, boolean urgent) {
    long openMs;
    boolean starts;
    boolean setsTimer;
    synchronized (this) {
      if (closed || unstoredBytes >= maxQueuedBytes) {
        lose(1, closed ? "it is closed" : "its disks are too slow");
        return false;
      }
      open.items.add(item);
      open.bytes += bytes;
      open.isUrgent |= urgent || open.items.size() >= AMPLE_ITEMS;
      unstoredBytes += bytes;
      if (waiter != null) {
        open.waiters.add(waiter);
      }
      if (open.bytes >= FULL_BYTES) {
        closeGroup();
      }
      starts = !startIsDue && (!ready.isEmpty() || isAwaited());
      startIsDue |= starts;
      setsTimer = !timerIsSet && !startIsDue;
      timerIsSet |= setsTimer;
      openMs = setsTimer ? Math.max(LONGEST_OPEN_MS, spaceLeftMs()) : 0;
    }
    if (starts) {
      loop.execute(this::start);
    } else if (setsTimer) {
      loop.schedule(openMs, this::timeUp);
    }
    return true;
  }

  /** Two groups at once cost more CPU and save no time; see journal/audit-group-commit.md. */
  private boolean isAwaited() {
    return underWay == 0 && !open.waiters.isEmpty() && spaceLeftMs() <= 0;
  }

  private long spaceLeftMs() {
    return open.isUrgent ? 0 : spacedUntilMs - loop.monotonicMs();
  }

  private void closeGroup() {
    if (!open.items.isEmpty()) {
      ready.add(open);
      open = new Group<>();
    }
  }

  private void timeUp() {
    synchronized (this) {
      if (underWay > 0 && loop.monotonicMs() - startedMs < LONGEST_BEHIND_MS) {
        loop.schedule(LONGEST_OPEN_MS, this::timeUp);
        return;
      }
      if (!open.items.isEmpty() && spaceLeftMs() > 0) {
        loop.schedule(spaceLeftMs(), this::timeUp);
        return;
      }
      timerIsSet = false;
      closeGroup();
    }
    start();
  }

  /** Starts one group. Answers to earlier ones come between that and the next. */
  private void start() {
    Group<T> group;
    boolean more;
    synchronized (this) {
      if (ready.isEmpty() && (startIsDue || isAwaited())) {
        closeGroup();
      }
      group = ready.poll();
      if (group != null) {
        underWay++;
        startedMs = group.startedMs = loop.monotonicMs();
      }
      more = group != null && (!ready.isEmpty() || !open.items.isEmpty());
      startIsDue = more;
    }
    if (more) {
      loop.schedule(0, this::start);
    }
    if (group != null) {
      completedFuture(group.items)
          .thenCompose(writer::write)
          .whenComplete((_, failure) -> finish(group, failure));
    }
  }

  private void finish(Group<T> group, @Nullable Throwable failure) {
    if (settle(group, failure)) {
      loop.execute(this::start);
    }
    for (CompletableFuture<Void> waiter : group.waiters) {
      if (failure == null) {
        waiter.complete(null);
      } else {
        waiter.completeExceptionally(failure);
      }
    }
  }

  /** Says whether the next group is to start. */
  private synchronized boolean settle(Group<T> group, @Nullable Throwable failure) {
    unstoredBytes -= group.bytes;
    underWay--;
    spacedUntilMs = group.startedMs + spacing.after(loop.monotonicMs() - group.startedMs);
    if (failure != null) {
      lose(group.items.size(), String.valueOf(failure.getMessage()));
    } else if (lost > lostAtLastSuccess) {
      LOG.warn("The audit log works again. It lacks up to {} records", lost - lostAtLastSuccess);
      lostAtLastSuccess = lost;
    }
    if (closed) {
      notifyAll();
    }
    boolean starts = !startIsDue && isAwaited();
    startIsDue |= starts;
    return starts;
  }

  private void lose(int items, String why) {
    if (lost == lostAtLastSuccess && !closed) {
      LOG.error("The audit log cannot keep records: {}", why);
    }
    lost += items;
  }
}
