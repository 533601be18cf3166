package latchkey.server.login;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import latchkey.model.Digest;
import latchkey.model.Refusal;
import latchkey.model.Standing;
import latchkey.runtime.Loop;
import latchkey.server.Core;
import latchkey.store.StoreClient;
import latchkey.store.StoreCommand;
import latchkey.store.tokens.Deposit;
import latchkey.wire.Bytes;
import latchkey.wire.Codec;

/**
 * Lets one shard's log be the first two copies of a mint's or a login's audit record, so that the
 * reply waits for the commit alone (P13). Any thread may call it.
 *
 * <p>The record goes to the shard inside the command. This server then writes it to the audit log
 * as usual, and settles the deposit once two machines have synced it. Whatever a server leaves
 * unsettled, the shard gives to one that asks, which writes it in that server's place.
 */
public final class Depositor {
  private record Entry(String server, String event, List<String> fields) {}

  /** Shards keep these bytes, so their form is that of the level which brought deposits. */
  private static final int ENTRY_LEVEL = 3;

  private static final Codec<Entry> ENTRIES = Codec.of(Entry.class);

  /** A server that dies leaves what it has kept in this time to be written a second time. */
  private static final long SETTLE_MS = 100;

  private static final long OVERDUE_MS = 3000;
  private static final long ASK_MS = 1000;

  /** Up to twice this. Its watchers may be unable to reach it, or to write. */
  private static final long WHILE_OTHERS_WATCH_MS = 30_000;

  /** For another region's shard, which needs this server only if it has none of its own. */
  private static final long FROM_AFAR_MS = 15_000;

  private static final long FIRST_FROM_AFAR_MS = 250;

  private static final long CROWDS_SPREAD_MS = 600_000;
  private static final long CROWDS_REST_MS = 60_000;

  /** By then the deposits that they are about are overdue. */
  private static final int SILENCES_BEFORE_A_REST = 4;

  private static final long STUCK_MS = 1000;
  private static final long WARY_MS = 5000;
  private static final long TIMEOUT_MS = 3000;

  /** Later failures wait for so long, and must be told before their deposits are overdue. */
  private static final long CORRECTION_TIMEOUT_MS = 800;

  private static final int MOST_UNSETTLED = 50_000;
  private static final int MOST_ADDED_AT_ONCE = 250;
  private static final CompletableFuture<?> NO_WAIT = completedFuture(null);

  private final Core core;
  private final StoreClient shard;
  private final boolean near;
  private final FailedAttempts failures = new FailedAttempts();

  // These belong to the loop.
  private boolean started;
  private boolean watched = true;
  private boolean asking;
  private boolean correcting;
  private Loop.Timer ask = () -> {};
  private boolean isDue;
  private boolean hasWaited;
  private int silences;
  private Loop.Timer rest = () -> {};

  // These are guarded by this object's lock.
  private LongStream.Builder kept = LongStream.builder();
  private boolean turnIsSet;
  private int unsettled;
  private int unkept;
  private long movedAtMs;
  private long failedAtMs = Long.MIN_VALUE / 2;

  Depositor(Core core, StoreClient shard, boolean near) {
    this.core = core;
    this.shard = shard;
    this.near = near;
  }

  /** Only the first call does anything. */
  void start(boolean watches) {
    if (started) {
      return;
    }
    started = true;
    watched = watches;
    // The first question to a far shard also opens the ways to it, which no command has time for.
    ask = core.loop.schedule(near ? ASK_MS : FIRST_FROM_AFAR_MS, this::askNow);
  }

  /**
   * Takes the shard's own word on its oldest deposit. While that keeps coming, the shard is asked
   * only when one is overdue. Call it on the loop.
   */
  void heardOfOldest(long ageMs) {
    if (watched && ageMs <= OVERDUE_MS - ASK_MS) {
      askLater();
    }
  }

  /** Whether this server is one of those that watch the shard. Call it on the loop. */
  void setWatched(boolean watches) {
    if (watched != watches) {
      watched = watches;
      askLater();
    }
  }

  private void askLater() {
    ask.cancel();
    isDue = false;
    ask = core.loop.schedule(near ? gapMs() : gapFromAfarMs(), this::askNow);
  }

  private long gapMs() {
    return watched
        ? ASK_MS
        : WHILE_OTHERS_WATCH_MS + core.around.random().nextLong(WHILE_OTHERS_WATCH_MS);
  }

  /** The ways to a far shard should open soon after a first lease, or a heal. */
  private long gapFromAfarMs() {
    if (core.oneOfACrowd) {
      return FROM_AFAR_MS + core.around.random().nextLong(CROWDS_SPREAD_MS);
    }
    return switch (core.lease.standing()) {
      case CURRENT -> FROM_AFAR_MS;
      case UNSURE -> FIRST_FROM_AFAR_MS;
      case CUT, STALE -> ASK_MS;
    };
  }

  /** Other servers, which are not cut off, can look after another region's shard. */
  private void askNow() {
    askLater();
    // The first timer was set before the server knew of its crowd.
    boolean tooSoon = core.oneOfACrowd && !hasWaited;
    hasWaited = core.oneOfACrowd;
    isDue = near || (core.lease.standing() == Standing.CURRENT && !tooSoon);
    settle();
  }

  /** Whatever else comes meanwhile shares the turn. */
  private synchronized void takeATurnSoon() {
    if (!turnIsSet) {
      turnIsSet = true;
      core.loop.schedule(SETTLE_MS, this::takeATurn);
    }
  }

  private void takeATurn() {
    synchronized (this) {
      turnIsSet = false;
    }
    correct();
    settle();
  }

  /** A crowd that kept asking across a cut would have thousands of handshakes at its end. */
  private void goOnIfOwing(boolean wasAnswered) {
    silences = wasAnswered ? 0 : silences + 1;
    if (!isDue && !hasKept() && failures.untold().isEmpty()) {
      return;
    }
    if (core.oneOfACrowd && !near && silences > SILENCES_BEFORE_A_REST) {
      rest.cancel();
      rest = core.loop.schedule(core.around.random().nextLong(CROWDS_REST_MS), this::takeATurnSoon);
    } else {
      takeATurnSoon();
    }
  }

  /** What a command should carry. It is nothing while the audit log is in trouble. */
  Bytes recordOf(String event, String... fields) {
    if (!isPrompt()) {
      return Deposit.NO_RECORD;
    }
    return encode(event, fields);
  }

  /**
   * Deposits records that the audit log has yet to keep. Call it on the loop.
   *
   * @param written completes once the log has them all
   */
  public CompletableFuture<?> add(
      String event, List<String[]> records, CompletableFuture<?> written) {
    return CompletableFuture.allOf(
        records.stream()
            .map(fields -> encode(event, core.audit.masked(fields)))
            .map(record -> new Deposit.Added(core.around.random().nextLong(), record))
            .gather(Gatherers.windowFixed(MOST_ADDED_AT_ONCE))
            .map(
                some ->
                    shard
                        .settle(new StoreCommand.Settle(some, List.of()), TIMEOUT_MS)
                        .whenComplete((_, _) -> some.forEach(it -> settleAfter(it.id(), written))))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** The caller of an attempt that carried this record has been told of a failure. */
  void failed(long id, Bytes record, Refusal why) {
    if (record.array().length > 0) {
      failures.add(new Deposit.Failed(id, Digest.of(record.array()), why.code()));
      takeATurnSoon();
    }
  }

  private Bytes encode(String event, String[] fields) {
    var present = new ArrayList<String>(fields.length);
    for (int i = 0; i < fields.length; i += 2) {
      if (!fields[i + 1].isEmpty()) {
        present.add(fields[i]);
        present.add(fields[i + 1]);
      }
    }
    var record = new Entry(core.around.self().id(), event, present);
    return new Bytes(ENTRIES.encode(record, ENTRY_LEVEL));
  }

  /**
   * Settles a deposit once its record is written. The result is what the reply must wait for, which
   * is nothing unless the write has already failed.
   */
  CompletableFuture<?> settleAfter(long id, CompletableFuture<?> written) {
    synchronized (this) {
      movedAtMs = unkept++ == 0 ? core.loop.monotonicMs() : movedAtMs;
    }
    written.whenComplete((_, failure) -> ended(id, failure == null));
    return written.isDone() ? written : NO_WAIT;
  }

  private synchronized void ended(long id, boolean isKept) {
    unkept--;
    movedAtMs = core.loop.monotonicMs();
    if (isKept) {
      kept.add(id);
      unsettled++;
      takeATurnSoon();
    } else {
      failedAtMs = movedAtMs;
    }
  }

  private synchronized boolean isPrompt() {
    long nowMs = core.loop.monotonicMs();
    return (unkept == 0 || nowMs - movedAtMs < STUCK_MS)
        && nowMs - failedAtMs > WARY_MS
        && unkept + unsettled < MOST_UNSETTLED;
  }

  private synchronized long[] takeKept() {
    long[] ids = kept.build().toArray();
    kept = LongStream.builder();
    unsettled = 0;
    return ids;
  }

  private synchronized void putBack(long[] ids) {
    LongStream.of(ids).forEach(kept::add);
    unsettled += ids.length;
  }

  private synchronized boolean hasKept() {
    return unsettled > 0;
  }

  /** Apart from {@link #settle}, which may be waiting for a reply that is lost too. */
  private void correct() {
    List<Deposit.Failed> untold = correcting ? List.of() : failures.untold();
    if (!untold.isEmpty()) {
      correcting = true;
      shard
          .correct(untold, CORRECTION_TIMEOUT_MS)
          .whenComplete(
              (_, failure) -> {
                correcting = false;
                failures.markTold(failure == null ? untold.size() : 0);
                goOnIfOwing(failure == null);
              });
    }
  }

  private void settle() {
    if (asking || !(hasKept() || isDue)) {
      return;
    }
    asking = true;
    askLater();
    long[] ids = takeKept();
    long overdueMs = !isPrompt() ? Long.MAX_VALUE : near ? OVERDUE_MS : FROM_AFAR_MS;
    shard
        .settle(new StoreCommand.Settle(ids, overdueMs), TIMEOUT_MS)
        .whenComplete(
            (left, failure) -> {
              asking = false;
              if (failure == null) {
                failures.correct(left.deposits()).forEach(this::writeForAnother);
              } else {
                putBack(ids);
              }
              goOnIfOwing(failure == null);
            });
  }

  private void writeForAnother(Deposit deposit) {
    Entry record = ENTRIES.decode(deposit.record().array(), ENTRY_LEVEL);
    var fields = new ArrayList<>(record.fields());
    if (!deposit.failure().isEmpty()) {
      fields.set(fields.indexOf("outcome") + 1, deposit.failure());
    }
    if (!deposit.tokenId().isEmpty()) {
      fields.addAll(List.of("token", deposit.tokenId()));
    }
    fields.addAll(List.of("recovered_from", record.server()));
    String[] all = fields.toArray(String[]::new);
    settleAfter(deposit.id(), core.audit.recordLate(deposit.decidedAtMs(), record.event(), all));
  }
}
