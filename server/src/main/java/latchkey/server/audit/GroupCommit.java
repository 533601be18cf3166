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

  /**
   * A group waits this long for the one before it. Groups must grow when a member is slow: hundreds
   * of servers that each sent one every 20 ms would keep it so.
   */
  static final long LONGEST_BEHIND_MS = 250;

  /** It also goes at this size, so that no group holds up the loop for long. */
  private static final long FULL_BYTES = 1 << 20;

  /** A group of this many is worth its sync, and is not {@linkplain Spacing spaced out}. */
  static final int AMPLE_ITEMS = 32;

  /** A group of this many waits for no more company. */
  static final int CROWD_ITEMS = 256;

  private static final long NEVER = Long.MAX_VALUE;

  private static final Duration CLOSE_PATIENCE = Duration.ofSeconds(5);

  private static final class Group<T> {
    final List<T> items = new ArrayList<>();
    final List<CompletableFuture<Void>> waiters = new ArrayList<>();
    long bytes;
    boolean isUrgent;
    long dueMs = NEVER;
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
  private long timerAtMs = NEVER;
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
    return submit(item, bytes, Haste.URGENT);
  }

  /** The same for an item that may wait for company. */
  CompletableFuture<Void> submit(T item, long bytes, Haste haste) {
    var waiter = new CompletableFuture<Void>();
    return offer(item, bytes, waiter, haste)
        ? waiter
        : CompletableFuture.failedFuture(new IOException("the audit log takes no more records"));
  }

  /** Queues an item that nobody waits for. False if it is refused. */
  boolean add(T item, long bytes) {
    return offer(item, bytes, null, Haste.NOTED);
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

  private boolean offer(T item, long bytes, @Nullable CompletableFuture<Void> waiter, Haste haste) {
    long nowMs = loop.monotonicMs();
    long wakeAtMs;
    synchronized (this) {
      if (closed || unstoredBytes >= maxQueuedBytes) {
        lose(1, closed ? "it is closed" : "its disks are too slow");
        return false;
      }
      open.items.add(item);
      open.bytes += bytes;
      open.isUrgent |= haste == Haste.URGENT || open.items.size() >= AMPLE_ITEMS;
      long patienceMs = open.items.size() >= CROWD_ITEMS ? 0 : haste.patienceMs;
      open.dueMs = Math.min(open.dueMs, nowMs + patienceMs);
      unstoredBytes += bytes;
      if (waiter != null) {
        open.waiters.add(waiter);
      }
      if (open.bytes >= FULL_BYTES) {
        closeGroup();
      }
      wakeAtMs = plan(nowMs);
    }
    wake(wakeAtMs, nowMs);
    return true;
  }

  /** Two groups at once cost more CPU and save no time; see journal/audit-group-commit.md. */
  private long openUntilMs() {
    long dueMs = open.isUrgent ? open.dueMs : Math.max(open.dueMs, spacedUntilMs);
    return underWay == 0 ? dueMs : Math.max(dueMs, startedMs + LONGEST_BEHIND_MS);
  }

  /** Gives the time for which the caller must {@link #wake} the loop, unless it comes anyway. */
  private long plan(long nowMs) {
    long dueMs = ready.isEmpty() ? openUntilMs() : nowMs;
    if (startIsDue || (dueMs > nowMs && dueMs >= timerAtMs)) {
      return NEVER;
    }
    startIsDue = dueMs <= nowMs;
    timerAtMs = startIsDue ? timerAtMs : dueMs;
    return dueMs;
  }

  /** Call it outside the lock, since it may make a system call. */
  private void wake(long atMs, long nowMs) {
    if (atMs <= nowMs) {
      loop.execute(this::start);
    } else if (atMs != NEVER) {
      loop.schedule(atMs - nowMs, () -> timeUp(atMs));
    }
  }

  private void closeGroup() {
    if (!open.items.isEmpty()) {
      ready.add(open);
      open = new Group<>();
    }
  }

  private void timeUp(long atMs) {
    synchronized (this) {
      timerAtMs = timerAtMs == atMs ? NEVER : timerAtMs;
    }
    start();
  }

  /** Starts one group, if one is due. Answers to earlier ones come between that and the next. */
  private void start() {
    Group<T> group;
    long nowMs;
    long wakeAtMs;
    synchronized (this) {
      nowMs = loop.monotonicMs();
      if (ready.isEmpty() && openUntilMs() <= nowMs) {
        closeGroup();
      }
      group = ready.poll();
      if (group != null) {
        underWay++;
        startedMs = group.startedMs = nowMs;
      }
      startIsDue = false;
      wakeAtMs = plan(nowMs);
    }
    if (wakeAtMs <= nowMs) {
      loop.schedule(0, this::start);
    } else {
      wake(wakeAtMs, nowMs);
    }
    if (group != null) {
      completedFuture(group.items)
          .thenCompose(writer::write)
          .whenComplete((_, failure) -> finish(group, failure));
    }
  }

  private void finish(Group<T> group, @Nullable Throwable failure) {
    long nowMs = loop.monotonicMs();
    wake(settle(group, failure, nowMs), nowMs);
    for (CompletableFuture<Void> waiter : group.waiters) {
      if (failure == null) {
        waiter.complete(null);
      } else {
        waiter.completeExceptionally(failure);
      }
    }
  }

  /** Gives the {@link #plan} for the next group. */
  private synchronized long settle(Group<T> group, @Nullable Throwable failure, long nowMs) {
    unstoredBytes -= group.bytes;
    underWay--;
    spacedUntilMs = group.startedMs + spacing.after(nowMs - group.startedMs, group.waiters.size());
    if (failure != null) {
      lose(group.items.size(), String.valueOf(failure.getMessage()));
    } else if (lost > lostAtLastSuccess) {
      LOG.warn("The audit log works again. It lacks up to {} records", lost - lostAtLastSuccess);
      lostAtLastSuccess = lost;
    }
    if (closed) {
      notifyAll();
    }
    return plan(nowMs);
  }

  private void lose(int items, String why) {
    if (lost == lostAtLastSuccess && !closed) {
      LOG.error("The audit log cannot keep records: {}", why);
    }
    lost += items;
  }
}
