package latchkey.server.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import latchkey.audit.Batch;
import latchkey.audit.Health;
import latchkey.audit.proof.Checkpoint;
import latchkey.audit.proof.Notary;
import latchkey.audit.proof.Signer;
import latchkey.model.commands.Grammar;
import latchkey.runtime.Loop;
import latchkey.server.Audit;
import latchkey.server.Recorder;
import org.jspecify.annotations.Nullable;

/** Turns a process's events into numbered batches. Callers never wait for the loop. */
public final class AuditWriter implements Audit, Closeable {
  /** Where batches go. It is called on the loop, and must not block. */
  public interface Destination {
    CompletableFuture<?> keep(Batch batch, boolean vital);
  }

  /** About two seconds of a whole carrier's peak. */
  private static final long MAX_UNKEPT_BYTES = 48L << 20;

  /** No name, id or address is longer. A stranger's longer value is left out. */
  private static final int STRANGERS_VALUE_LENGTH = 256;

  /** A longer record is left to the log's loop, so that masking it holds up no command. */
  private static final int SHORT_CHARACTERS = 1024;

  /** About what a record takes besides its values. */
  private static final int OVERHEAD_BYTES = 256;

  private static final long LAST_CHECKPOINT_PATIENCE_MS = 1500;

  private final String server;
  private final Loop loop;
  private final Platforms platforms;
  private final JsonLines lines;
  private final Destination destination;
  private final Supplier<Health.Room> room;
  private final @Nullable Syslog syslog;
  private final GroupCommit commit;

  /** For all threads that have no {@link Recorder}. */
  private final Inbox common;

  private final Strangers strangers = new Strangers();
  private final LongAdder turnedAway = new LongAdder();
  private final LongAdder suppressed = new LongAdder();
  private volatile LongSupplier clock = System::currentTimeMillis;
  private volatile @Nullable Notary notary;

  /**
   * @param syslog a collector that gets a copy of each record. It is closed with this writer
   */
  public AuditWriter(
      String server,
      Platforms platforms,
      Loop loop,
      Destination destination,
      Supplier<Health.Room> room,
      @Nullable Syslog syslog) {
    this.server = server;
    this.loop = loop;
    this.platforms = platforms;
    lines = new JsonLines(server, syslog);
    this.destination = destination;
    this.room = room;
    this.syslog = syslog;
    commit = new GroupCommit(loop, this::write, MAX_UNKEPT_BYTES);
    common = commit.openInbox(Runnable::run);
  }

  /** A log that does all the work of writing, but keeps nothing. */
  public static AuditWriter discarding(String server, Loop loop) {
    return new AuditWriter(
        server, Platforms.NONE, loop, (_, _) -> completedFuture(null), () -> Health.Room.OK, null);
  }

  /** For one of many servers on a machine. Its records then wait a little to share a sync. */
  public void joinACrowd() {
    commit.joinACrowd();
  }

  /** From now on, records take their times from this clock. */
  public void stampWith(LongSupplier clock) {
    this.clock = clock;
  }

  /** Call it before the first record, and after {@link #stampWith}. */
  public void signWith(Signer signer) {
    notary = new Notary(server, lines.run(), loop, signer, clock, this::writeCheckpoint);
  }

  /** From now on, says every few seconds how many strangers' records were only counted. */
  public void reportStrangers(Loop loop) {
    loop.every(
        Strangers.PERIOD_MS,
        () ->
            strangers
                .endPeriod()
                .forEach(
                    (source, count) -> note("suppressed", "source", source, "count", "" + count)));
  }

  @Override
  public CompletableFuture<Void> record(String event, String... fields) {
    return submit(clock.getAsLong(), event, fields, Haste.AWAITED, false);
  }

  @Override
  public CompletableFuture<Void> recordVital(String event, String... fields) {
    return submit(clock.getAsLong(), event, fields, Haste.URGENT, true);
  }

  @Override
  public CompletableFuture<Void> recordDeposited(boolean vital, String event, String... fields) {
    return submit(clock.getAsLong(), event, fields, Haste.DEPOSITED, vital);
  }

  @Override
  public CompletableFuture<Void> recordLate(long wallMs, String event, String... fields) {
    return submit(wallMs, event, fields, Haste.URGENT, true);
  }

  /** Keeps a checkpoint that this process has made for another's records. */
  public CompletableFuture<Void> recordSeal(String[] fields) {
    return awaited(waiter -> commit.add(common, checkpoint(fields), Haste.URGENT, true, waiter, 0));
  }

  @Override
  public void note(String event, String... fields) {
    if (takesOrdinary()) {
      add(clock.getAsLong(), event, fields, Haste.NOTED, false, null);
    }
  }

  @Override
  public Recorder recorder(Executor home) {
    return new OwnRecorder(commit.openInbox(home));
  }

  @Override
  public void noteStranger(String source, String event, String... fields) {
    if (!strangers.admit(source)) {
      suppressed.increment();
      return;
    }
    String[] bounded = fields.clone();
    for (int i = 1; i < bounded.length; i += 2) {
      if (bounded[i].length() > STRANGERS_VALUE_LENGTH) {
        bounded[i] = "[" + bounded[i].length() + " characters]";
      }
    }
    note(event, bounded);
  }

  @Override
  public String[] masked(String... fields) {
    Supplier<Grammar> grammar = () -> platforms.of(deviceIn(fields));
    String[] masked = fields.clone();
    for (int i = 1; i < fields.length; i += 2) {
      masked[i] = fields[i].isEmpty() ? "" : Redaction.field(fields[i - 1], fields[i], grammar);
    }
    return masked;
  }

  @Override
  public Health.Room room() {
    return room.get();
  }

  /** How many records may be missing from the log for want of a working disk. */
  public long unrecorded() {
    return turnedAway.sum() + commit.lost();
  }

  /** How many records of strangers were only counted. */
  public long suppressed() {
    return suppressed.sum();
  }

  @Override
  public void close() throws IOException {
    try (var _ = syslog) {
      commit.close();
      Notary signing = notary;
      if (signing != null) {
        loop.call(() -> signing.close().handle((_, _) -> true))
            .completeOnTimeout(false, LAST_CHECKPOINT_PATIENCE_MS, MILLISECONDS)
            .join();
      }
    }
  }

  private boolean takesOrdinary() {
    boolean full = room() == Health.Room.FULL;
    if (full) {
      turnedAway.increment();
    }
    return !full;
  }

  private CompletableFuture<Void> submit(
      long wallMs, String event, String[] fields, Haste haste, boolean vital) {
    if (!vital && !takesOrdinary()) {
      return failedFuture(new IOException("the disks of the audit log are full"));
    }
    return awaited(waiter -> add(wallMs, event, fields, haste, vital, waiter));
  }

  /** {@code queue} says whether it has taken the record. */
  private CompletableFuture<Void> awaited(Predicate<Recorder.Waiter> queue) {
    var answer = new CompletableFuture<Void>();
    Recorder.Waiter waiter =
        (_, kept) -> {
          if (kept) {
            answer.complete(null);
          } else {
            answer.completeExceptionally(new IOException(commit.trouble()));
          }
        };
    if (!queue.test(waiter)) {
      waiter.settled(0, false);
    }
    return answer;
  }

  /** A usual record is written at once, while its text is still in this CPU's cache. */
  private boolean add(
      long wallMs,
      String event,
      String[] fields,
      Haste haste,
      boolean vital,
      Recorder.@Nullable Waiter waiter) {
    long characters = 0;
    for (int i = 1; i < fields.length; i += 2) {
      characters += fields[i].length();
    }
    int bytes = Math.toIntExact(OVERHEAD_BYTES + characters);
    return characters <= SHORT_CHARACTERS
        ? commit.add(common, draft(wallMs, event, fields, bytes), haste, vital, waiter, 0)
        : commit.addUnwritten(
            common, () -> draft(wallMs, event, fields, bytes), bytes, haste, vital, waiter);
  }

  private Draft draft(long wallMs, String event, String[] fields, int bytes) {
    var draft = new Draft(server, platforms, bytes);
    draft.begin(wallMs, event, null);
    for (int i = 1; i < fields.length; i += 2) {
      draft.field(fields[i - 1], fields[i]);
    }
    return draft;
  }

  private CompletableFuture<?> write(List<Tray> trays) {
    Notary signing = notary;
    if (signing != null) {
      signing.open();
    }
    Notary.Written written = keep(trays, trays.stream().anyMatch(tray -> tray.isVital));
    if (signing != null) {
      signing.wrote(written);
    }
    return written.kept();
  }

  private Notary.Written writeCheckpoint(String[] fields) {
    var tray = new Tray();
    tray.add(checkpoint(fields));
    return keep(List.of(tray), true);
  }

  private Draft checkpoint(String[] fields) {
    var draft = new Draft(server, platforms, OVERHEAD_BYTES);
    draft.begin(clock.getAsLong(), Checkpoint.EVENT, null);
    for (int i = 1; i < fields.length; i += 2) {
      draft.word(fields[i - 1], fields[i]);
    }
    return draft;
  }

  private Notary.Written keep(List<Tray> trays, boolean vital) {
    Batch batch = lines.format(trays);
    return new Notary.Written(
        batch, completedFuture(batch).thenCompose(it -> destination.keep(it, vital)));
  }

  private static String deviceIn(String[] fields) {
    for (int i = 1; i < fields.length; i += 2) {
      if (fields[i - 1].equals("device")) {
        return fields[i];
      }
    }
    return "";
  }

  /** Writes one thread's records into an inbox of its own. */
  private final class OwnRecorder implements Recorder {
    private final Draft draft = new Draft(server, platforms, OVERHEAD_BYTES + SHORT_CHARACTERS);
    private final Inbox inbox;

    OwnRecorder(Inbox inbox) {
      this.inbox = inbox;
    }

    @Override
    public void begin(String event) {
      draft.begin(clock.getAsLong(), event, null);
    }

    @Override
    public void begin(String event, Grammar grammar) {
      draft.begin(clock.getAsLong(), event, grammar);
    }

    @Override
    public void word(String name, String word) {
      draft.word(name, word);
    }

    @Override
    public void field(String name, String value) {
      draft.field(name, value);
    }

    @Override
    public void field(String name, byte[] bytes, int from, int to) {
      draft.field(name, bytes, from, to);
    }

    @Override
    public void fields(SharedFields shared) {
      byte[] written = shared.written();
      if (written == null) {
        int from = draft.length();
        shared.writeTo(this);
        shared.keep(draft.copyFrom(from));
      } else {
        draft.repeat(written);
      }
    }

    @Override
    public boolean end(Waiter waiter, long tag) {
      return takesOrdinary() && commit.add(inbox, draft, Haste.AWAITED, false, waiter, tag);
    }

    @Override
    public void endUnawaited() {
      if (takesOrdinary()) {
        commit.add(inbox, draft, Haste.NOTED, false, null, 0);
      }
    }
  }
}
