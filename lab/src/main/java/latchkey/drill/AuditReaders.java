package latchkey.drill;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import latchkey.api.AuditQuery;
import latchkey.api.AuditReply;
import org.jspecify.annotations.Nullable;

/**
 * Reads the audit log through several servers at once, since most of a page's time goes on round
 * trips and on one server's thread. Each record of a query is taken once.
 *
 * @param taker is called on any thread
 */
record AuditReaders(List<Reader> readers, BiConsumer<AuditQuery, AuditReply> taker) {
  /** Records come in bursts, so each reader gets several stretches of a long period. */
  private static final int STRETCHES_PER_READER = 6;

  /** Blocks until it has the page. */
  interface Reader {
    AuditReply page(AuditQuery query, @Nullable String after);
  }

  private record Rest(AuditQuery query, @Nullable String after) {}

  void readAll(List<AuditQuery> queries) {
    share(queries.stream().map(it -> new Rest(it, null)).toList(), Long.MAX_VALUE);
  }

  /**
   * Reads every record from {@code since} on. Returns false if it gave up, which it may once it has
   * read more than {@code most}.
   */
  boolean readPeriod(Instant since, @Nullable Instant until, long most) {
    AuditReply first = read(readers.getFirst(), period(since, until), null);
    if (first.next() == null) {
      return true;
    }
    // Only the first stretch, which goes on from that page, may overlap the page's times.
    Instant from =
        first.records().isEmpty()
            ? since
            : Instant.parse(first.records().getLast().path("time").asString());
    Instant end = until == null ? Instant.now() : until;
    long spanMs = Duration.between(from, end).toMillis();
    long stepMs = Math.max(1, Math.ceilDiv(spanMs, STRETCHES_PER_READER * readers.size()));
    var stretches = new ArrayList<Rest>();
    String after = first.next();
    for (; from.plusMillis(stepMs).isBefore(end); from = from.plusMillis(stepMs)) {
      stretches.add(new Rest(period(from, from.plusMillis(stepMs)), after));
      after = null;
    }
    stretches.add(new Rest(period(from, until), after));
    return share(stretches, most - first.records().size());
  }

  private boolean share(List<Rest> work, long most) {
    var queue = new ConcurrentLinkedQueue<>(work);
    var left = new AtomicLong(most);
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var ends =
          readers.stream()
              .map(it -> CompletableFuture.supplyAsync(() -> drain(it, queue, left), threads))
              .toList();
      return ends.stream().map(CompletableFuture::join).reduce(true, Boolean::logicalAnd);
    }
  }

  private boolean drain(Reader reader, Queue<Rest> queue, AtomicLong left) {
    for (Rest rest; (rest = queue.poll()) != null; ) {
      String after = rest.after();
      do {
        if (left.get() < 0) {
          return false;
        }
        AuditReply page = read(reader, rest.query(), after);
        left.addAndGet(-page.records().size());
        after = page.next();
      } while (after != null);
    }
    return true;
  }

  private AuditReply read(Reader reader, AuditQuery query, @Nullable String after) {
    AuditReply page = reader.page(query, after);
    taker.accept(query, page);
    return page;
  }

  private static AuditQuery period(Instant since, @Nullable Instant until) {
    return new AuditQuery(null, null, null, since, until);
  }
}
