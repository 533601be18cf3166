package latchkey.audit.proof;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import latchkey.audit.Batch;
import latchkey.audit.Ranges;
import latchkey.runtime.Loop;

/**
 * Hashes one run's records once it is known whether they were kept, and adds checkpoints to the
 * run: one before its first record, one within a minute of any other, and one at its end. A
 * checkpoint is written only once the one before it is kept, so a crash leaves no gap among them.
 * For the log's loop alone.
 */
public final class Notary {
  static final long LONGEST_UNSIGNED_MS = 60_000;

  /** A checkpoint then fits in the 2,048 bytes that every syslog collector takes. */
  static final int MOST_STRETCHES = 10;

  private static final long LOOK_GAP_MS = 1000;

  /**
   * After a second's silence it signs at once, so that a crash leaves less unsigned. It earns one
   * such turn a minute, and can save up so many.
   */
  private static final int EARLY_TURNS = 30;

  /** A batch that has been numbered, and whether it is kept. */
  public record Written(Batch batch, CompletableFuture<?> kept) {}

  private record Unhashed(Written written, boolean isCheckpoint) {}

  private final Loop loop;
  private final Signer signer;
  private final LongSupplier clock;
  private final Function<String[], Written> log;
  private final Deque<Unhashed> unhashed = new ArrayDeque<>();
  private final Hasher hasher = new Hasher();
  private final List<Stretch> stretches = new ArrayList<>();
  private final CompletableFuture<String[]> opening;

  private Statement last;
  private CompletableFuture<?> lastIsKept = completedFuture(null);
  private Stretch.Kind kind = Stretch.Kind.KEPT;
  private long nextSeq = 1;
  private boolean hasOpened;
  private boolean hasClosed;
  private boolean lookIsDue;
  private long wroteAtMs;
  private long earlyTurnsUsedUntilMs;

  /** Whether a record that was kept is not signed yet, and since when by either clock. */
  private boolean hasNews;

  private long newsAtMs;
  private long newsAtWallMs;

  /**
   * For any thread. It starts to sign at once, so that the first record seldom waits.
   *
   * @param log numbers a checkpoint with these fields, and starts to keep it
   */
  public Notary(
      String server,
      String run,
      Loop loop,
      Signer signer,
      LongSupplier clock,
      Function<String[], Written> log) {
    this.loop = loop;
    this.signer = signer;
    this.clock = clock;
    this.log = log;
    earlyTurnsUsedUntilMs = loop.monotonicMs();
    long nowMs = clock.getAsLong();
    last =
        new Statement(
            server, run, 1, List.of(), "", nowMs, nowMs, nowMs, 0, signer.retentionMs(), false, "");
    opening = signed(last);
  }

  /** Call it before each batch is numbered. */
  public void open() {
    if (!hasOpened) {
      hasOpened = true;
      lastIsKept = keep(opening.join(), LOOK_GAP_MS);
    }
  }

  /**
   * Call it with each batch. Earlier ones are hashed by a timer, which comes after the tasks that
   * send this one, and so while it is being synced.
   */
  public void wrote(Written written) {
    wroteAtMs = nowMs();
    if (latchkey.audit.Hops.slot() == 2) {
      hashSettled();
    } else if (!unhashed.isEmpty()) {
      loop.schedule(0, this::hashSettled);
    }
    unhashed.add(new Unhashed(written, false));
    lookSoon(LOOK_GAP_MS);
  }

  /** Call it when no more will be written. Completes once all is signed, which may be never. */
  public CompletableFuture<?> close() {
    hashSettled();
    if (hasOpened && !hasClosed) {
      hasClosed = true;
      endStretch();
      sign(unhashed.stream().allMatch(Unhashed::isCheckpoint));
    }
    return lastIsKept;
  }

  private void lookSoon(long gapMs) {
    if (!lookIsDue) {
      lookIsDue = true;
      loop.schedule(gapMs, this::look);
    }
  }

  private void look() {
    lookIsDue = false;
    hashSettled();
    if (hasNews && !hasClosed && (nowMs() >= dueMs() || takesAnEarlyTurn())) {
      endStretch();
      sign(false);
    }
    if ((hasNews || !unhashed.isEmpty()) && !hasClosed) {
      long earliestMs =
          Math.min(dueMs(), earlyTurnsUsedUntilMs - EARLY_TURNS * LONGEST_UNSIGNED_MS);
      lookSoon(hasNews ? Math.max(LOOK_GAP_MS, earliestMs - nowMs()) : LOOK_GAP_MS);
    }
  }

  private long dueMs() {
    return newsAtMs + LONGEST_UNSIGNED_MS - 2 * LOOK_GAP_MS;
  }

  private boolean takesAnEarlyTurn() {
    boolean takes =
        nowMs() - wroteAtMs >= LOOK_GAP_MS
            && earlyTurnsUsedUntilMs - nowMs() <= EARLY_TURNS * LONGEST_UNSIGNED_MS;
    if (takes) {
      earlyTurnsUsedUntilMs = Math.max(earlyTurnsUsedUntilMs, nowMs()) + LONGEST_UNSIGNED_MS;
    }
    return takes;
  }

  private long nowMs() {
    return loop.monotonicMs();
  }

  private void hashSettled() {
    while (!hasClosed && !unhashed.isEmpty() && unhashed.element().written().kept().isDone()) {
      Unhashed next = unhashed.remove();
      hash(
          next.written().batch(),
          next.written().kept().isCompletedExceptionally()
              ? Stretch.Kind.REFUSED
              : next.isCheckpoint() ? Stretch.Kind.CHECKPOINT : Stretch.Kind.KEPT);
    }
  }

  private void hash(Batch batch, Stretch.Kind ofBatch) {
    long end = nextSeq + batch.ranges().count();
    assert batch.ranges().equals(Ranges.of(last.server(), last.run(), nextSeq, end));
    String lines = batch.lines();
    for (int start = 0, newline; start < lines.length(); start = newline + 1) {
      if (ofBatch != kind || hasher.count() == Stretch.MOST_RECORDS) {
        endStretch();
        kind = ofBatch;
        if (stretches.size() >= MOST_STRETCHES) {
          sign(false);
        }
      }
      if (ofBatch == Stretch.Kind.KEPT && !hasNews) {
        hasNews = true;
        newsAtMs = nowMs();
        newsAtWallMs = Math.min(clock.getAsLong(), batch.extent().newestMs());
      }
      newline = lines.indexOf('\n', start);
      hasher.add(hasher.hashOf(lines, start, newline));
      nextSeq++;
    }
  }

  private void endStretch() {
    if (hasher.count() > 0) {
      stretches.add(hasher.end(nextSeq - hasher.count(), kind));
    }
  }

  private void sign(boolean isLast) {
    long nowMs = clock.getAsLong();
    var next =
        new Statement(
            last.server(),
            last.run(),
            last.end(),
            List.copyOf(stretches),
            last.hash(),
            last.timeMs(),
            hasNews ? newsAtWallMs : nowMs,
            nowMs,
            signer.level().getAsInt(),
            signer.retentionMs(),
            isLast,
            "");
    last = next;
    stretches.clear();
    hasNews = false;
    lastIsKept =
        lastIsKept
            .thenCompose(_ -> signed(next))
            .thenComposeAsync(fields -> keep(fields, LOOK_GAP_MS), loop);
  }

  private CompletableFuture<String[]> signed(Statement statement) {
    return supplyAsync(() -> Checkpoint.fieldsOf(statement, signer.key().get()), signer.threads());
  }

  /** Writes it again under a new number for as long as it is refused. */
  private CompletableFuture<?> keep(String[] fields, long gapMs) {
    Written written = log.apply(fields);
    unhashed.add(new Unhashed(written, true));
    long nextGapMs = Math.min(2 * gapMs, LONGEST_UNSIGNED_MS);
    return written
        .kept()
        .thenRun(() -> {})
        .exceptionallyComposeAsync(
            _ -> loop.after(gapMs).thenCompose(_ -> keep(fields, nextGapMs)).thenRun(() -> {}),
            loop);
  }
}
