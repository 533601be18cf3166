package latchkey.audit.disk;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import latchkey.audit.Piece;
import latchkey.audit.Tail;
import latchkey.linux.DurableFile;
import org.jspecify.annotations.Nullable;

/**
 * The segments that are growing in a member's folder. Whatever arrives for any of them during one
 * sync shares the next, which is the {@link Journal}'s.
 */
final class Inflow {
  /**
   * A group is followed by a pause of this much for each growing segment, so that hundreds of
   * servers share a few hundred syncs a second. See journal/a-cheap-server.md.
   */
  private static final long PAUSE_PER_SEGMENT_NS = 20_000;

  private static final long SHORTEST_PAUSE_NS = 400_000;
  private static final long LONGEST_PAUSE_NS = 8_000_000;

  private static final int BULK_BYTES = 64 << 10;

  private record Addition(GrowingSegment segment, Piece piece) {}

  /** A segment, with the queue that its pieces go through. It changes queues only while idle. */
  private final class Inlet {
    final GrowingSegment segment;
    final AtomicInteger queued = new AtomicInteger();
    WriteQueue<Addition> queue = newQueue(writers, () -> 0);

    Inlet(String name) {
      segment = new GrowingSegment(catalogue, name);
    }
  }

  private interface Step {
    void take(GrowingSegment segment) throws IOException;
  }

  private final Catalogue catalogue;
  private final Room room;
  private final Executor writers;
  private final Journal journal;
  private final WriteQueue<Addition> shared;
  private final Map<String, Inlet> growing = new TreeMap<>();
  private volatile Executor syncer;
  private volatile boolean sharesSyncs;
  private Future<?> settling = completedFuture(null);

  Inflow(Catalogue catalogue, Room room, Journal journal, Executor writers) {
    this.catalogue = catalogue;
    this.room = room;
    this.journal = journal;
    this.writers = writers;
    syncer = writers;
    shared = newQueue(task -> syncer.execute(task), this::pauseNs);
  }

  /**
   * Call it once no release that ignores the journal can be put back. Until then each segment has a
   * queue of its own, so that their syncs go on at once.
   */
  void shareSyncs() {
    sharesSyncs = true;
  }

  /** See {@link Shelf#syncSegmentsOn}. */
  void syncOn(Executor thread) {
    syncer = thread;
  }

  boolean isIdle() {
    return shared.isIdle();
  }

  synchronized CompletableFuture<Void> append(Piece piece, boolean vital) {
    Inlet inlet = growing.get(piece.segment());
    if (inlet == null || inlet.segment.hasEnded()) {
      Volume known = catalogue.named(piece.segment());
      if (known != null && known.isIndexed()) {
        return completedFuture(null);
      }
      if (known != null || piece.offset() > 0) {
        return failedFuture(new IOException("that segment is not growing here"));
      }
      inlet = new Inlet(piece.segment());
      growing.put(piece.segment(), inlet);
    }
    AtomicInteger queued = inlet.queued;
    if (queued.getAndIncrement() == 0 && sharesSyncs) {
      inlet.queue = shared;
    }
    return inlet
        .queue
        .add(new Addition(inlet.segment, piece), piece.bytes().length, vital)
        .whenComplete((_, _) -> queued.decrementAndGet());
  }

  /** See {@link RecentPieces}. */
  synchronized Optional<Piece> recentlyAfter(Tail tail) {
    Inlet inlet = growing.get(tail.segment());
    return inlet == null ? Optional.empty() : inlet.segment.recentlyAfter(tail.length());
  }

  List<Tail> tails() {
    return segments().stream()
        .filter(it -> !it.hasEnded() && !it.isForgotten())
        .map(GrowingSegment::tail)
        .toList();
  }

  /** Closes those that nothing will be added to. They are then compressed like any other file. */
  void closeForsaken() throws IOException {
    close(it -> it.isForsaken() || it.isForgotten());
    for (GrowingSegment segment : segments()) {
      segment.tidy();
    }
  }

  /** Its syncs may be many and slow, so this only starts it, and reports the last one's failure. */
  void settleJournal(ExecutorService settler) throws ExecutionException, InterruptedException {
    Future<?> last = settling;
    if (last.isDone()) {
      settling =
          settler.submit(
              () -> {
                journal.settle(false);
                return true;
              });
      last.get();
    }
  }

  void closeAll() throws IOException {
    close(_ -> true);
    journal.settle(true);
  }

  private synchronized List<GrowingSegment> segments() {
    return growing.values().stream().map(it -> it.segment).toList();
  }

  private void close(Predicate<GrowingSegment> due) throws IOException {
    var closing = new ArrayList<GrowingSegment>();
    synchronized (this) {
      growing.values().removeIf(it -> it.segment.hasEnded());
      for (Inlet inlet : growing.values()) {
        if (inlet.queued.get() == 0 && due.test(inlet.segment)) {
          inlet.segment.refuseMore();
          closing.add(inlet.segment);
        }
      }
    }
    for (GrowingSegment segment : closing) {
      segment.end();
    }
  }

  private WriteQueue<Addition> newQueue(Executor threads, LongSupplier pauseNs) {
    return new WriteQueue<>(
        room.guard(
            () -> DurableFile.createFolder(catalogue.folder()), group -> new Group(group).commit()),
        threads,
        pauseNs);
  }

  private synchronized long pauseNs() {
    long pauseNs = growing.size() * PAUSE_PER_SEGMENT_NS;
    return pauseNs < SHORTEST_PAUSE_NS ? 0 : Math.min(pauseNs, LONGEST_PAUSE_NS);
  }

  /** The pieces of one sync. A segment that fails is ended, and fails no other's pieces. */
  private final class Group {
    final Map<GrowingSegment, List<WriteQueue.Write<Addition>>> sound = new LinkedHashMap<>();
    @Nullable IOException trouble;

    Group(List<WriteQueue.Write<Addition>> writes) {
      for (WriteQueue.Write<Addition> write : writes) {
        sound.computeIfAbsent(write.item().segment(), _ -> new ArrayList<>(2)).add(write);
      }
    }

    void commit() throws IOException {
      withEach(this::write);
      if (sound.keySet().stream().anyMatch(GrowingSegment::isNew)) {
        syncNames();
      }
      if (!sharesSyncs || !commitToJournal()) {
        withEach(GrowingSegment::sync);
      }
      withEach(GrowingSegment::confirm);
      if (trouble != null) {
        sound.values().forEach(writes -> writes.forEach(it -> it.synced().complete(null)));
        throw trouble;
      }
    }

    void write(GrowingSegment segment) throws IOException {
      for (WriteQueue.Write<Addition> write : requireNonNull(sound.get(segment))) {
        if (!segment.write(write.item().piece())) {
          write.fail("that piece would leave a gap");
        }
      }
    }

    void syncNames() {
      try {
        DurableFile.syncName(catalogue.live().path());
      } catch (IOException e) {
        List.copyOf(sound.keySet()).forEach(segment -> drop(segment, e));
      }
    }

    /** Many bytes for one segment are not worth writing twice. */
    boolean commitToJournal() {
      var entries = new ArrayList<JournalEntry>();
      long bytes = 0;
      for (GrowingSegment segment : sound.keySet()) {
        for (Piece piece : segment.unconfirmed()) {
          entries.add(new JournalEntry(piece.segment(), piece.offset(), piece.bytes()));
          bytes += piece.bytes().length;
        }
      }
      return bytes > 0 && (sound.size() > 1 || bytes < BULK_BYTES) && journal.commit(entries);
    }

    /** A segment whose pieces have all been refused may already be another thread's. */
    void withEach(Step step) {
      sound.values().removeIf(writes -> writes.stream().allMatch(it -> it.synced().isDone()));
      for (GrowingSegment segment : List.copyOf(sound.keySet())) {
        try {
          step.take(segment);
        } catch (IOException e) {
          drop(segment, e);
        }
      }
    }

    void drop(GrowingSegment segment, IOException why) {
      sound.remove(segment);
      trouble = why;
      try {
        segment.end();
      } catch (IOException e) {
        why.addSuppressed(e);
      }
    }
  }
}
