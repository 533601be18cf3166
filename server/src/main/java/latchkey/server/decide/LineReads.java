package latchkey.server.decide;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.stream.Collectors.partitioningBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.estate.Device;
import latchkey.model.layout.Layout;
import latchkey.model.platforms.Line;
import latchkey.server.Core;
import latchkey.store.StoreClient;
import latchkey.store.StoreCommand;
import latchkey.store.logins.LineSummary;
import latchkey.store.logins.LiveLines;
import latchkey.store.logins.SessionRecord;
import org.jspecify.annotations.Nullable;

/**
 * Reads lines from one shard, many to a request. Any thread may ask.
 *
 * <p>What is asked while a request is out waits a moment for it, and shares the next. So the busier
 * this server or the shard, the less each line costs them, and a flood of misses does not queue
 * ahead of the poll that renews the lease.
 */
final class LineReads {
  /** {@code answer} is null for a refresh, which nobody waits for. */
  private record Read(
      Line line, long cameAtMs, boolean doubted, @Nullable CompletableFuture<LineSummary> answer) {}

  private static final int MAX_WAITING = 100_000;

  /** A request ends with the hold of its oldest read, so the others lose this much at most. */
  private static final long MAX_AGE_SPREAD_MS = 50;

  private static final long COMPANY_DELAY_MS = 2;
  private static final long REFRESH_DELAY_MS = 20;

  private final Core core;
  private final StoreClient shard;
  private final LineCache cache;
  private final List<Read> waiting = new ArrayList<>();
  private CompletableFuture<?> leased = CompletableFuture.completedFuture(null);
  private long leasedFromMs;
  private int requestsOut;
  private long sendAtMs = Long.MAX_VALUE;

  /** Whether more than refreshes are waiting. */
  private boolean awaited;

  LineReads(Core core, StoreClient shard, LineCache cache) {
    this.core = core;
    this.shard = shard;
    this.cache = cache;
  }

  /**
   * What the shard says of the line, asked after this call and under a lease. It completes on the
   * loop, and fails with {@link Refused} if there is no answer within the hold.
   */
  CompletableFuture<LineSummary> read(Line line) {
    return read(line, false);
  }

  /** A doubted line is read through the log at once, so that its denial takes one round trip. */
  CompletableFuture<LineSummary> read(Line line, boolean doubted) {
    var answer = new CompletableFuture<LineSummary>();
    return add(line, doubted, answer)
        ? core.distantLocks.vet(line, answer)
        : failedFuture(new Refused(Refusal.OVERLOADED));
  }

  /**
   * The first half of a {@link #read}, which fails as that would for want of a lease. Requests that
   * come close together share one wait, so that they do not queue ahead of the lease itself.
   */
  synchronized CompletableFuture<?> whenLeased(Line line) {
    long nowMs = core.loop.monotonicMs();
    if (line.isForAnEmergency()) {
      return awaitLease(line, nowMs);
    }
    if (leased.isDone() || nowMs - leasedFromMs > MAX_AGE_SPREAD_MS) {
      leased = awaitLease(line, nowMs);
      leasedFromMs = nowMs;
    }
    return leased;
  }

  private CompletableFuture<?> awaitLease(Line line, long fromMs) {
    return core.loop.call(
        () -> core.held(fromMs, shard, core.emergency.requireLeaseFor(line, leftMs(fromMs))));
  }

  /** Renews the line's place in the cache, with the next request or in a moment. */
  void refresh(Line line) {
    add(line, false, null);
  }

  private synchronized boolean add(
      Line line, boolean doubted, @Nullable CompletableFuture<LineSummary> answer) {
    if (waiting.size() >= MAX_WAITING) {
      return false;
    }
    long nowMs = core.loop.monotonicMs();
    waiting.add(new Read(line, nowMs, doubted, answer));
    sendBy(nowMs + (answer == null ? REFRESH_DELAY_MS : requestsOut > 0 ? COMPANY_DELAY_MS : 0));
    awaited |= answer != null;
    return true;
  }

  private synchronized void ended() {
    requestsOut--;
    if (awaited) {
      sendBy(core.loop.monotonicMs());
    }
  }

  private void sendBy(long timeMs) {
    if (timeMs < sendAtMs) {
      sendAtMs = timeMs;
      core.loop.schedule(
          timeMs - core.loop.monotonicMs(), () -> takeAll().forEach(this::sendApart));
    }
  }

  private synchronized List<List<Read>> takeAll() {
    var batches = new ArrayList<List<Read>>();
    for (Read read : waiting) {
      if (batches.isEmpty()
          || batches.getLast().size() == LiveLines.MAX_LINES
          || read.cameAtMs() - batches.getLast().getFirst().cameAtMs() > MAX_AGE_SPREAD_MS) {
        batches.add(new ArrayList<>());
      }
      batches.getLast().add(read);
    }
    waiting.clear();
    requestsOut += batches.size();
    sendAtMs = Long.MAX_VALUE;
    awaited = false;
    return batches;
  }

  /** A shard holds a whole request back for one line that has yet to arrive there. */
  private void sendApart(List<Read> batch) {
    Layout layout = core.around.layout();
    if (layout.growths().isAtRest()
        && batch.stream().noneMatch(it -> it.doubted() || it.line().isForAnEmergency())) {
      send(batch);
      return;
    }
    split(batch, it -> isOnItsWay(it.line(), layout))
        .flatMap(part -> split(part, Read::doubted))
        .flatMap(part -> split(part, it -> it.line().isForAnEmergency()))
        .forEach(this::send);
  }

  private static Stream<List<Read>> split(List<Read> batch, Predicate<Read> by) {
    return batch.stream().collect(partitioningBy(by)).values().stream().filter(it -> !it.isEmpty());
  }

  private boolean isOnItsWay(Line line, Layout layout) {
    Device device = core.view().estate().devices().get(line.device());
    return device != null && layout.isOnItsWay(device, line);
  }

  private void send(List<Read> batch) {
    Read oldest = batch.getFirst();
    var asked =
        core.emergency
            .requireLeaseFor(oldest.line(), leftMs(oldest))
            .thenRun(() -> batch.forEach(this::denyIfLocked))
            .thenCompose(_ -> ask(batch, oldest.doubted()));
    core.held(oldest.cameAtMs(), shard, asked)
        .whenComplete(
            (live, failure) -> {
              if (failure == null) {
                confirm(answer(batch, live));
              } else {
                fail(batch, failure);
              }
              ended();
            });
  }

  private CompletableFuture<LiveLines> ask(List<Read> batch, boolean committed) {
    List<Line> lines = batch.stream().map(Read::line).toList();
    return core.foresight.read(shard, lines, committed, leftMs(batch.getFirst()));
  }

  private void denyIfLocked(Read read) {
    Refusal locked = core.localLocks().against(read.line());
    if (locked != null && read.answer() != null) {
      read.answer().completeExceptionally(new Refused(locked));
    }
  }

  /** Returns the reads that got no summary, and that somebody still waits for. */
  private List<Read> answer(List<Read> batch, LiveLines lines) {
    var unanswered = new ArrayList<Read>();
    for (int i = 0; i < batch.size(); i++) {
      Read read = batch.get(i);
      Optional<LineSummary> summary = lines.summaries().get(i).map(core.emergency::vet);
      summary.ifPresentOrElse(
          it -> cache.put(read.line(), it, batch.getFirst().cameAtMs()),
          () -> cache.forget(read.line()));
      if (read.answer() != null && !read.answer().isDone()) {
        summary.ifPresentOrElse(read.answer()::complete, () -> unanswered.add(read));
      }
    }
    return unanswered;
  }

  /**
   * Tells the shard if a revoked shell has asked, though an admin has vouched that none is left.
   */
  void reportIfMissed(Line line, LineSummary summary) {
    if (summary.refusal().filter(it -> it == Refusal.REVOKED || it == Refusal.BARRED).isPresent()
        && core.view().names().isBackAfterAClose(line)) {
      var denied = new SessionRecord(SessionRecord.Kind.DENIED, line, "", 0, 0);
      var batch = new StoreCommand.Account(List.of(denied));
      var _ = core.loop.call(() -> shard.account(core.mirror.index(), batch, Core.HOLD_MS));
    }
  }

  private static void fail(List<Read> batch, Throwable failure) {
    for (Read read : batch) {
      if (read.answer() != null) {
        read.answer().completeExceptionally(failure);
      }
    }
  }

  /** A deposed leader may not know of a new login, so a denial has to pass through the log. */
  private void confirm(List<Read> batch) {
    if (batch.isEmpty()) {
      return;
    }
    Read oldest = batch.getFirst();
    core.held(oldest.cameAtMs(), shard, ask(batch, true))
        .whenComplete(
            (confirmed, failure) -> {
              if (failure == null) {
                // What is left has had its device's record changed, and is asked about again.
                fail(answer(batch, confirmed), new Refused(Refusal.NO_STORE));
              } else {
                fail(batch, failure);
              }
            });
  }

  private long leftMs(Read read) {
    return leftMs(read.cameAtMs());
  }

  private long leftMs(long cameAtMs) {
    return cameAtMs + Core.DEVICE_PATIENCE_MS - core.loop.monotonicMs();
  }
}
