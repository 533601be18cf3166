package latchkey.audit.disk;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import latchkey.audit.Batch;
import latchkey.audit.Census;
import latchkey.audit.Counted;
import latchkey.audit.Found;
import latchkey.audit.Holder;
import latchkey.audit.Packer;
import latchkey.audit.Parcel;
import latchkey.audit.Piece;
import latchkey.audit.Ranges;
import latchkey.audit.Search;
import latchkey.audit.Sifter;
import latchkey.audit.Stock;
import latchkey.audit.Tail;
import latchkey.linux.Priority;
import org.jspecify.annotations.Nullable;

/**
 * One folder of records: a server's own, or a member's copies. Writing has a thread to itself.
 * Searches and compression yield the CPU to everything else.
 */
public final class Shelf implements Holder, Closeable {
  public static final String LIVE_FILE = "audit.jsonl";

  private static final long SEARCH_NS = SECONDS.toNanos(1);
  private static final int WAITING_READS = 16;
  private static final int WAITING_INDEXES = 4;
  private static final int SCANNERS =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);
  private static final long TIDY_GAP_MS = 500;
  private static final long RESTING_GAP_MS = 2000;
  private static final long CLOSE_PATIENCE_MS = 3000;

  private final Catalogue catalogue;
  private final RotatingFile file;
  private final Space.Gauge gauge;
  private final Room room;
  private final Appender appender;
  private final Journal journal;
  private final Inflow inflow;
  private final Parcels parcels;
  private final Reading reading;
  private final Compression compression;
  private final long maxFileBytes;
  private final ExecutorService segmentWriters =
      Executors.newCachedThreadPool(Priority.brief(threads("segment")));
  private final ExecutorService indexer =
      new ThreadPoolExecutor(
          1, 1, 0, SECONDS, new LinkedBlockingQueue<>(WAITING_INDEXES), threads("index"));
  private final ExecutorService writer = Executors.newSingleThreadExecutor(threads("writer"));
  private final ExecutorService reader = bounded(1, threads("reader"));
  private final ExecutorService searchers = bounded(2, Priority.lowered(threads("search")));
  private final ExecutorService scanners =
      Executors.newFixedThreadPool(SCANNERS, Priority.lowered(threads("scan")));
  private final ExecutorService counters = bounded(SCANNERS, Priority.lowered(threads("count")));
  private final ExecutorService packer =
      Executors.newSingleThreadExecutor(Priority.lowered(threads("pack")));
  private final ScheduledThreadPoolExecutor tidier =
      new ScheduledThreadPoolExecutor(1, latchkey.audit.Hops.on('N') ? threads("tidy") : Priority.lowered(threads("tidy")));
  private volatile @Nullable Tidying tidying;
  private volatile Sifter.Masking masking = Sifter.Masking.UNKNOWN;

  /** Whether a full segment has closed the live file since the last batch. */
  private volatile boolean fileIsFresh;

  /** Touches no file yet. The folder must be this shelf's alone. */
  public Shelf(Path folder, long maxFileBytes, Space.Gauge gauge) {
    this.gauge = gauge;
    tidier.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    catalogue = new Catalogue(folder);
    file = new RotatingFile(catalogue, maxFileBytes);
    this.maxFileBytes = maxFileBytes;
    room = new Room(folder, gauge, System::nanoTime);
    appender = new Appender(catalogue, file, room, writer);
    journal = new Journal(folder);
    inflow = new Inflow(catalogue, room, journal, segmentWriters);
    parcels = new Parcels(catalogue);
    reading = new Reading(catalogue);
    compression = new Compression(catalogue);
  }

  /** Opens the live file now, for a caller that must know that the folder can be used. */
  public void open() throws IOException {
    file.open();
  }

  /** From now on, a search for a command is spared nearly all the records that lack it. */
  public void siftWith(Sifter.Masking masking) {
    this.masking = masking;
  }

  /** How many files that were put aside as damaged are still in the folder. */
  public int damagedFiles() {
    return catalogue.damagedFiles();
  }

  /** See {@link Priority#runBriefly}. */
  public void writeBriefly() {
    writer.execute(Priority::runBriefly);
  }

  /** Reads what the folder holds, in the background, and from then on keeps it tidy. */
  public void start(Retention retention) {
    var packing = new Packing(catalogue, packer, () -> masking);
    var started =
        new Tidying(catalogue, file, writer, inflow, journal, compression, packing, retention);
    tidying = started;
    tidier.execute(() -> tidy(started, retention));
  }

  private void tidy(Tidying pass, Retention retention) {
    pass.run();
    room.tryIfFailing();
    long gapMs = retention.rests() && pass.isDone() ? RESTING_GAP_MS : TIDY_GAP_MS;
    try {
      tidier.schedule(() -> tidy(pass, retention), gapMs, MILLISECONDS);
    } catch (RejectedExecutionException closing) {
      // The shelf is being closed.
    }
  }

  @Override
  public CompletableFuture<Void> keep(Batch batch, boolean vital) {
    fileIsFresh = false;
    return appender.add(batch, vital);
  }

  @Override
  public Packer pack(String segment) {
    Zstandard.load();
    var stream =
        new StreamPacker(
            segment,
            maxFileBytes,
            indexer,
            packed -> {
              compression.offer(packed);
              appender.closeFile();
              fileIsFresh = true;
            });
    if (!fileIsFresh) {
      stream.beginsInMidFile();
    }
    return stream;
  }

  @Override
  public CompletableFuture<Void> append(Piece piece, boolean vital) {
    return inflow.append(piece, vital);
  }

  @Override
  public List<Tail> tails() {
    return inflow.tails();
  }

  @Override
  public CompletableFuture<Optional<Parcel>> parcel(Ranges wanted, Ranges owed) {
    return onceLoaded(reader, () -> parcels.holding(wanted, owed));
  }

  @Override
  public CompletableFuture<Optional<Piece>> after(Tail tail) {
    if (hasLoaded() && !parcels.mayHaveMoreThan(tail)) {
      return completedFuture(Optional.empty());
    }
    Optional<Piece> recent = inflow.recentlyAfter(tail);
    return recent.isPresent()
        ? completedFuture(recent)
        : onceLoaded(reader, () -> parcels.after(tail));
  }

  @Override
  public CompletableFuture<Stock> stock() {
    return onceLoaded(
        reader,
        () -> {
          Space space = gauge.of(catalogue.folder());
          return new Stock(catalogue.held(), space.roomBytes(), space.diskBytes(), false);
        });
  }

  @Override
  public boolean hasUnreadableFiles() {
    return catalogue.hasUnreadableFiles();
  }

  @Override
  public boolean hasUnnumbered() {
    return !hasLoaded() || catalogue.hasUnnumbered();
  }

  @Override
  public boolean takesNoWrites() {
    return room.takesNoWrites();
  }

  @Override
  public CompletableFuture<Batch> read(Ranges wanted) {
    return onceLoaded(reader, () -> reading.first(wanted));
  }

  @Override
  public CompletableFuture<Found> search(Search search) {
    long endNs = System.nanoTime() + SEARCH_NS;
    return onceLoaded(
        searchers,
        () -> {
          try (var scan = new Scan(catalogue, search, masking, scanners)) {
            return scan.run(endNs);
          }
        });
  }

  @Override
  public CompletableFuture<List<Ranges>> filesOf(Census census) {
    return onceLoaded(reader, new Counting(catalogue, census)::files);
  }

  @Override
  public CompletableFuture<Counted> count(Census census, Ranges wanted) {
    return onceLoaded(counters, () -> new Counting(catalogue, census).count(wanted, masking));
  }

  /** Waits for what is queued to be written, unless the disk hangs. */
  @Override
  public void close() throws IOException {
    packer.shutdownNow();
    List.of(tidier, reader, searchers, scanners, counters, indexer, writer, segmentWriters)
        .forEach(ExecutorService::shutdown);
    try {
      if (writer.awaitTermination(CLOSE_PATIENCE_MS, MILLISECONDS)) {
        file.close();
      }
      if (segmentWriters.awaitTermination(CLOSE_PATIENCE_MS, MILLISECONDS)) {
        inflow.closeAll();
      }
      tidier.awaitTermination(CLOSE_PATIENCE_MS, MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean hasLoaded() {
    Tidying started = tidying;
    return started != null && started.hasLoaded();
  }

  /** Until the files have been read, an answer would make records look lost. */
  private <T> CompletableFuture<T> onceLoaded(ExecutorService threads, Callable<T> work) {
    if (!hasLoaded()) {
      return failedFuture(new IOException("the audit files have not been read yet"));
    }
    var result = new CompletableFuture<T>();
    try {
      threads.execute(
          () -> {
            try {
              result.complete(work.call());
            } catch (Exception | LinkageError e) {
              result.completeExceptionally(e);
            }
          });
    } catch (RejectedExecutionException busy) {
      result.completeExceptionally(new IOException("too many reads of audit files wait"));
    }
    return result;
  }

  private static ExecutorService bounded(int threads, ThreadFactory factory) {
    return new ThreadPoolExecutor(
        threads, threads, 0, SECONDS, new LinkedBlockingQueue<>(WAITING_READS * threads), factory);
  }

  private static ThreadFactory threads(String job) {
    return Thread.ofPlatform().daemon().name("audit-" + job).factory();
  }
}
