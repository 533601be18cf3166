package latchkey.export;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Supplier;
import latchkey.audit.Batch;
import latchkey.audit.Extent;
import latchkey.audit.Ranges;
import latchkey.audit.Trail;
import latchkey.server.audit.Remasking;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries a server's records to one sink until its thread is interrupted. It reads them back from
 * the disks, so the writing of the log never waits for it, and an outage takes no memory.
 */
final class Exporter implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(Exporter.class);

  /** Once it has caught up, it looks for new records this many times in a round. */
  private static final int LOOKS = 20;

  private static final int LONGEST_PAUSE_ROUNDS = 5;
  private static final long COMPLAINT_GAP_NS = MINUTES.toNanos(1);
  private static final long NOTHING_WAITS = Long.MAX_VALUE;

  private final String name;
  private final Trail trail;
  private final Remasking remasking;
  private final Cursor cursor;
  private final Supplier<Ranges> inherited;
  private final Sink.Opener sinks;
  private final long roundMs;
  private final long startedAtMs = System.currentTimeMillis();

  /** The time of the oldest record that is known to be undelivered. */
  private volatile long oldestMs = NOTHING_WAITS;

  /** Whether that allows for what was owed when this process began. */
  private volatile boolean hasLooked;

  /**
   * One batch of a backlog is read and another masked while a third is sent. These threads last
   * only as long as that.
   */
  private final ExecutorService reader = briefThread();

  private final ExecutorService masker = briefThread();

  private int failures;
  private long nextComplaintNs;

  /**
   * @param inherited what was delivered before the cursor was lost
   * @param roundMs how often the sink is asked to confirm
   */
  Exporter(
      String name,
      Trail trail,
      Remasking remasking,
      Cursor cursor,
      Supplier<Ranges> inherited,
      Sink.Opener sinks,
      long roundMs) {
    this.name = name;
    this.trail = trail;
    this.remasking = remasking;
    this.cursor = cursor;
    this.inherited = inherited;
    this.sinks = sinks;
    this.roundMs = roundMs;
  }

  /** For any thread. Empty while it is unknown. */
  Optional<Long> lagMs() {
    return trail.held().filter(_ -> hasLooked).map(_ -> Math.max(0, trail.nowMs() - oldestMs));
  }

  /** For any thread. Empty while it is unknown. */
  Optional<Long> lagRecords() {
    return trail.held().map(held -> held.minus(cursor.delivered()).count());
  }

  @Override
  public void run() {
    try {
      while (true) {
        try {
          if (!hasLooked) {
            next(Ranges.NONE); // A sink that cannot be opened has a lag too.
          }
          try (Sink sink = sinks.open()) {
            deliverTo(sink);
          }
        } catch (IOException | RuntimeException | LinkageError e) {
          if (Thread.currentThread().isInterrupted()) {
            return;
          }
          failed(e);
        }
        Thread.sleep(roundMs * Math.min(failures, 2 * LONGEST_PAUSE_ROUNDS) / 2);
      }
    } catch (InterruptedException stopping) {
      // What is unconfirmed is sent again after the next start.
    } finally {
      reader.shutdownNow();
      masker.shutdownNow();
    }
  }

  private void deliverTo(Sink sink) throws IOException, InterruptedException {
    var unconfirmed = new ArrayList<Extent>();
    while (true) {
      sendRound(sink, unconfirmed);
      Ranges confirmed = sink.confirm();
      cursor.add(confirmed);
      unconfirmed.removeIf(batch -> confirmed.containsAll(batch.ranges()));
      oldestMs = unconfirmed.stream().mapToLong(Extent::oldestMs).min().orElse(NOTHING_WAITS);
      if (!confirmed.isEmpty() || unconfirmed.isEmpty()) {
        recovered();
      }
    }
  }

  private void sendRound(Sink sink, List<Extent> unconfirmed)
      throws IOException, InterruptedException {
    long endNs = System.nanoTime() + MILLISECONDS.toNanos(roundMs);
    long gapMs = roundMs / LOOKS;
    Ranges sent = Ranges.union(unconfirmed.stream().map(Extent::ranges).toList());
    Future<Batch> ahead = null;
    Future<Batch> masked = null;
    do {
      long recentMs = trail.nowMs() - gapMs;
      Batch batch = ahead == null ? next(sent) : resultOf(ahead);
      Ranges withIt = sent.plus(batch.ranges());
      sent = withIt;
      boolean caughtUp = batch.isEmpty() || batch.extent().newestMs() >= recentMs;
      ahead = caughtUp || System.nanoTime() - endNs >= 0 ? null : reader.submit(() -> next(withIt));
      Future<Batch> earlier = masked;
      masked = ahead == null ? null : masker.submit(() -> mask(batch));
      if (!batch.isEmpty()) {
        unconfirmed.add(batch.extent());
      }
      if (earlier != null) {
        sink.send(resultOf(earlier));
      }
      if (masked == null && !batch.isEmpty()) {
        sink.send(mask(batch));
      }
      Thread.sleep(caughtUp ? gapMs : 0);
    } while (ahead != null || System.nanoTime() - endNs < 0);
  }

  private static ExecutorService briefThread() {
    return new ThreadPoolExecutor(0, 1, 1, MINUTES, new LinkedBlockingQueue<>(), Exporters.THREADS);
  }

  private Batch mask(Batch batch) {
    return isMaskedAlready(batch) ? batch : remasking.apply(batch);
  }

  private static Batch resultOf(Future<Batch> read) throws IOException, InterruptedException {
    try {
      return read.get();
    } catch (ExecutionException e) {
      throw new IOException("cannot read ahead", e.getCause());
    }
  }

  private Batch next(Ranges sent) throws IOException {
    cursor.add(inherited.get());
    boolean isKnown = trail.held().isPresent();
    Batch batch = trail.next(cursor.delivered().plus(sent));
    oldestMs = Math.min(oldestMs, batch.extent().oldestMs());
    hasLooked = hasLooked || (isKnown && (!batch.isEmpty() || lagRecords().orElse(1L) == 0));
    return batch;
  }

  /** What was written since this process began was masked by the rules that it has. */
  private boolean isMaskedAlready(Batch batch) {
    return batch.extent().oldestMs() >= startedAtMs
        && batch.extent().newestMs() <= System.currentTimeMillis();
  }

  /** One failure is not worth a warning. */
  private void failed(Throwable failure) {
    oldestMs = Math.min(oldestMs, trail.nowMs());
    failures++;
    if (failures == 2 || (failures > 2 && System.nanoTime() - nextComplaintNs >= 0)) {
      LOG.warn("Cannot export audit records to {}, and keeps them: {}", name, reasons(failure));
      nextComplaintNs = System.nanoTime() + COMPLAINT_GAP_NS;
    }
  }

  private void recovered() {
    if (failures >= 2) {
      LOG.info("Audit records are exported to {} again", name);
    }
    failures = 0;
  }

  /** Libraries tend to put the useful words in a cause. */
  static String reasons(Throwable failure) {
    var reasons = new LinkedHashSet<String>();
    for (Throwable each = failure; each != null; each = each.getCause()) {
      reasons.add(each.getMessage() == null ? each.getClass().getSimpleName() : each.getMessage());
    }
    return String.join(": ", reasons);
  }
}
