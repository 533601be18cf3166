package latchkey.server.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import latchkey.runtime.Loop;
import latchkey.server.Recorder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands the records of several {@link Inbox inboxes} to one writer on a loop, in groups. A group is
 * what arrived while the one before it was being stored. A thread that adds a record never waits:
 * when too much is not yet stored, it is refused.
 *
 * <p>No record is overlooked, because a thread first adds its record and then reads the volatile
 * times, while the loop first writes those times and then looks in the inboxes.
 */
final class GroupCommit implements AutoCloseable {
  /** Starts to store a group. It must not block, and must have read the trays when it returns. */
  interface Writer {
    CompletableFuture<?> write(List<Tray> group);
  }

  private static final Logger LOG = LoggerFactory.getLogger(GroupCommit.class);

  /**
   * A group waits this long for the one before it. Two at once cost more CPU and save no time (see
   * journal/audit-group-commit.md), and groups must grow when a member is slow.
   */
  static final long LONGEST_BEHIND_MS = 250;

  /** It also goes at this size, so that no group holds up the loop for long. */
  static final long FULL_BYTES = 1 << 20;

  /**
   * A group of this size, about 64 records, is not {@linkplain Spacing spaced out}. Half of it
   * costs a seventh more CPU at the peak, and twice as much 0.7 ms more; see
   * journal/audit-writing.md.
   */
  static final int AMPLE_BYTES = 20_000;

  /** A group of this size waits for no more company. */
  static final int CROWD_BYTES = 80_000;

  private static final long NEVER = Long.MAX_VALUE;
  private static final long LONG_AGO = Long.MIN_VALUE;
  private static final Duration CLOSE_PATIENCE = Duration.ofSeconds(5);

  private static final class Group {
    final List<Tray> trays = new ArrayList<>();
    final List<Inbox> sources = new ArrayList<>();
    long bytes;
    int records;
    int awaited;
    long startedMs;
    long ns;
  }

  private final Loop loop;
  private final Writer writer;
  private final long maxUnstoredBytes;
  private final List<Inbox> inboxes = new CopyOnWriteArrayList<>();
  private final Runnable look = this::look;

  /** Of the records that wait, or are with the writer. */
  private final AtomicLong unstoredBytes = new AtomicLong();

  private final AtomicBoolean lookIsDue = new AtomicBoolean();
  private volatile boolean closed;
  private volatile String trouble = "";

  // Only the loop writes these.
  private final AtomicLong underWayBytes = new AtomicLong();
  private volatile long behindUntilMs = LONG_AGO;
  private volatile long spacedUntilMs = LONG_AGO;
  private volatile long timerAtMs = NEVER;
  private final Spacing spacing = new Spacing();
  private volatile int underWay;

  // This object's lock guards these.
  private long lost;
  private long lostAtLastSuccess;

  GroupCommit(Loop loop, Writer writer, long maxUnstoredBytes) {
    this.loop = loop;
    this.writer = writer;
    this.maxUnstoredBytes = maxUnstoredBytes;
  }

  /** An inbox that lasts as long as this does. {@code home} tells its waiters. */
  Inbox openInbox(Executor home) {
    var inbox = new Inbox(home);
    inboxes.add(inbox);
    return inbox;
  }

  /** See {@link Spacing#joinACrowd}. */
  void joinACrowd() {
    loop.execute(spacing::joinACrowd);
  }

  /** Queues a copy of the draft. False if it is refused, and the waiter is then never called. */
  boolean add(
      Inbox inbox,
      Draft draft,
      Haste haste,
      boolean vital,
      Recorder.@Nullable Waiter waiter,
      long tag) {
    return add(inbox, draft, null, draft.length(), haste, vital, waiter, tag);
  }

  /** The same for a record of about so many bytes, which the loop is to write. */
  boolean addUnwritten(
      Inbox inbox,
      Supplier<Draft> record,
      long bytes,
      Haste haste,
      boolean vital,
      Recorder.@Nullable Waiter waiter) {
    return add(inbox, null, record, bytes, haste, vital, waiter, 0);
  }

  /** How many records were refused, or may not have been stored. */
  synchronized long lost() {
    return lost;
  }

  /** Why the last of those was lost. */
  String trouble() {
    return trouble;
  }

  /** Waits for what is queued to be stored, unless the disks hang. Not for the loop. */
  @Override
  public synchronized void close() {
    closed = true;
    loop.execute(look);
    long endNs = System.nanoTime() + CLOSE_PATIENCE.toNanos();
    try {
      while (unstoredBytes.get() > 0 && endNs - System.nanoTime() > 0) {
        NANOSECONDS.timedWait(this, endNs - System.nanoTime());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean add(
      Inbox inbox,
      @Nullable Draft draft,
      @Nullable Supplier<Draft> unwritten,
      long bytes,
      Haste haste,
      boolean vital,
      Recorder.@Nullable Waiter waiter,
      long tag) {
    if (unstoredBytes.getAndAdd(bytes) >= maxUnstoredBytes || closed) {
      lose(1, closed ? "it is closed" : "its disks are too slow");
      release(bytes);
      return false;
    }
    long nowMs = loop.monotonicMs();
    long dueMs;
    synchronized (inbox) {
      Tray tray = inbox.open();
      if (draft != null) {
        tray.add(draft);
      } else if (unwritten != null) {
        tray.addUnwritten(unwritten);
      }
      if (waiter != null) {
        tray.awaitLast(waiter, tag);
      }
      tray.bytes += bytes;
      tray.isVital |= vital;
      tray.isUrgent |= haste == Haste.URGENT;
      tray.awaited += haste.patienceMs == 0 ? 1 : 0;
      dueMs = tray.dueMs = Math.min(tray.dueMs, nowMs + haste.patienceMs);
    }
    if (startMs(dueMs, haste == Haste.URGENT) < timerAtMs
        && !lookIsDue.get()
        && lookIsDue.compareAndSet(false, true)) {
      loop.execute(look);
    }
    return true;
  }

  /** When the next group should start, if its most pressing record is due then. For any thread. */
  private long startMs(long dueMs, boolean isUrgent) {
    long waitingBytes = unstoredBytes.get() - underWayBytes.get();
    if (closed || waitingBytes >= FULL_BYTES) {
      return LONG_AGO;
    }
    if (latchkey.audit.Hops.slot() == 3 && underWay == 1 && waitingBytes >= AMPLE_BYTES) {
      return LONG_AGO;
    }
    long readyMs = waitingBytes >= CROWD_BYTES ? LONG_AGO : dueMs;
    boolean isSpaced = !isUrgent && waitingBytes < AMPLE_BYTES;
    return Math.max(behindUntilMs, isSpaced ? Math.max(readyMs, spacedUntilMs) : readyMs);
  }

  /** Starts one group, if one is due. Answers to earlier ones come between that and the next. */
  private void look() {
    lookIsDue.set(false);
    long nowMs = loop.monotonicMs();
    long startMs = nextStartMs();
    if (startMs <= nowMs) {
      start(nowMs);
      startMs = nextStartMs();
    }
    if (startMs < timerAtMs) {
      long atMs = Math.max(startMs, nowMs);
      timerAtMs = atMs;
      loop.schedule(atMs - nowMs, () -> timeUp(atMs));
    }
  }

  private void timeUp(long atMs) {
    if (timerAtMs == atMs) {
      timerAtMs = NEVER;
    }
    look();
  }

  private long nextStartMs() {
    long dueMs = NEVER;
    boolean isUrgent = false;
    for (Inbox inbox : inboxes) {
      dueMs = Math.min(dueMs, inbox.dueMs());
      isUrgent |= inbox.isUrgent();
    }
    return dueMs == NEVER ? NEVER : startMs(dueMs, isUrgent);
  }

  private void start(long nowMs) {
    latchkey.audit.Hops.note("cycle", latchkey.audit.Hops.startedNs);
    latchkey.audit.Hops.startedNs = System.nanoTime();
    Group group = gather();
    group.ns = latchkey.audit.Hops.startedNs;
    group.startedMs = nowMs;
    underWay++;
    underWayBytes.addAndGet(group.bytes);
    behindUntilMs = nowMs + LONGEST_BEHIND_MS;
    completedFuture(group.trays)
        .thenCompose(writer::write)
        .whenComplete((_, failure) -> answer(group, failure));
    latchkey.audit.Hops.note("toFlush", group.ns);
  }

  /** Takes a tray from each inbox, and does so again while a backlog leaves the group small. */
  private Group gather() {
    var group = new Group();
    for (boolean mayHaveMore = true; mayHaveMore && group.bytes < FULL_BYTES; ) {
      mayHaveMore = false;
      for (Inbox inbox : inboxes) {
        Tray tray = inbox.take();
        if (tray != null) {
          group.trays.add(tray);
          group.sources.add(inbox);
          group.bytes += tray.bytes;
          group.records += tray.count();
          group.awaited += tray.awaited;
          mayHaveMore |= tray.bytes >= Tray.FULL_BYTES;
        }
      }
    }
    return group;
  }

  /** For any thread. It looks for other senders first, since a lone one sends again at once. */
  private void answer(Group group, @Nullable Throwable failure) {
    latchkey.audit.Hops.note("batch", group.ns);
    boolean othersWait = inboxes.stream().anyMatch(Inbox::isAwaited);
    if (failure == null) {
      noteSuccess();
    } else {
      lose(group.records, String.valueOf(failure.getMessage()));
    }
    loop.execute(() -> finish(group, othersWait));
    for (int i = 0; i < group.trays.size(); i++) {
      group.sources.get(i).settle(group.trays.get(i), failure == null);
    }
  }

  private void finish(Group group, boolean othersWait) {
    long tookMs = loop.monotonicMs() - group.startedMs;
    spacedUntilMs = group.startedMs + spacing.after(tookMs, group.awaited, othersWait);
    release(group.bytes);
    underWayBytes.addAndGet(-group.bytes);
    if (--underWay == 0) {
      behindUntilMs = LONG_AGO;
    }
    look();
  }

  private void release(long bytes) {
    if (unstoredBytes.addAndGet(-bytes) == 0 && closed) {
      synchronized (this) {
        notifyAll();
      }
    }
  }

  private synchronized void noteSuccess() {
    if (lost > lostAtLastSuccess) {
      LOG.warn("The audit log works again. It lacks up to {} records", lost - lostAtLastSuccess);
      lostAtLastSuccess = lost;
    }
  }

  private synchronized void lose(int records, String why) {
    if (lost == lostAtLastSuccess && !closed) {
      LOG.error("The audit log cannot keep records: {}", why);
    }
    lost += records;
    trouble = why;
  }
}
