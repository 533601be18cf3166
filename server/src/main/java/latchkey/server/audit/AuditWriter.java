package latchkey.server.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import latchkey.audit.Batch;
import latchkey.audit.Health;
import latchkey.runtime.Loop;
import latchkey.server.Audit;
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

  private final Drafts drafts;
  private final JsonLines lines;
  private final Destination destination;
  private final Supplier<Health.Room> room;
  private final @Nullable Syslog syslog;
  private final GroupCommit<Entry> commit;
  private final Strangers strangers = new Strangers();
  private final LongAdder turnedAway = new LongAdder();
  private final LongAdder suppressed = new LongAdder();
  private volatile LongSupplier clock = System::currentTimeMillis;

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
    drafts = new Drafts(server, platforms);
    lines = new JsonLines(server);
    this.destination = destination;
    this.room = room;
    this.syslog = syslog;
    commit = new GroupCommit<>(loop, this::write, MAX_UNKEPT_BYTES);
  }

  /** A log that does all the work of writing, but keeps nothing. */
  public static AuditWriter discarding(String server, Loop loop) {
    return new AuditWriter(
        server, Platforms.NONE, loop, (_, _) -> completedFuture(null), () -> Health.Room.OK, null);
  }

  /** From now on, records take their times from this clock. */
  public void stampWith(LongSupplier clock) {
    this.clock = clock;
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
    return takesOrdinary() ? submit(entry(event, fields, false)) : noRoom();
  }

  @Override
  public CompletableFuture<Void> recordVital(String event, String... fields) {
    return submit(entry(event, fields, true));
  }

  @Override
  public CompletableFuture<Void> recordDeposited(boolean vital, String event, String... fields) {
    if (!vital && !takesOrdinary()) {
      return noRoom();
    }
    Entry entry = entry(event, fields, vital);
    return commit.submit(entry, entry.bytes(), Haste.DEPOSITED);
  }

  @Override
  public CompletableFuture<Void> recordLate(long wallMs, String event, String... fields) {
    return submit(drafts.entry(wallMs, event, fields, true));
  }

  @Override
  public void note(String event, String... fields) {
    if (takesOrdinary()) {
      Entry entry = entry(event, fields, false);
      commit.add(entry, entry.bytes());
    }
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
    return drafts.masked(fields);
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
    }
  }

  private boolean takesOrdinary() {
    boolean full = room() == Health.Room.FULL;
    if (full) {
      turnedAway.increment();
    }
    return !full;
  }

  private static CompletableFuture<Void> noRoom() {
    return failedFuture(new IOException("the disks of the audit log are full"));
  }

  private Entry entry(String event, String[] fields, boolean vital) {
    return drafts.entry(clock.getAsLong(), event, fields, vital);
  }

  private CompletableFuture<Void> submit(Entry entry) {
    return commit.submit(entry, entry.bytes(), entry.vital() ? Haste.URGENT : Haste.AWAITED);
  }

  /** Syslog comes first, so that it has the records that failing disks lose. */
  private CompletableFuture<?> write(List<Entry> entries) {
    JsonLines.Block block = lines.format(entries);
    boolean vital = false;
    for (int i = 0; i < entries.size(); i++) {
      Entry entry = entries.get(i);
      vital |= entry.vital();
      if (syslog != null) {
        syslog.send(drafts.time(entry.wallMs()), entry.event(), block.line(i));
      }
    }
    return destination.keep(block.batch(), vital);
  }
}
