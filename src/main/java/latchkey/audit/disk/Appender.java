package latchkey.audit.disk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import latchkey.audit.Batch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Queues batches for the live file. Whatever arrives during one sync shares the next. */
final class Appender {
  private static final Logger LOG = LoggerFactory.getLogger(Appender.class);

  /** About two seconds of a whole carrier's peak. */
  private static final long MAX_QUEUED_BYTES = 48L << 20;

  private record Queued(Batch batch, boolean vital, CompletableFuture<Void> synced) {}

  private final Catalogue catalogue;
  private final RotatingFile file;
  private final Space.Gauge gauge;
  private final Executor writer;
  private List<Queued> queue = new ArrayList<>();
  private long queuedBytes;

  /** The writer's thread alone uses it. */
  private boolean failing;

  Appender(Catalogue catalogue, RotatingFile file, Space.Gauge gauge, Executor writer) {
    this.catalogue = catalogue;
    this.file = file;
    this.gauge = gauge;
    this.writer = writer;
  }

  synchronized CompletableFuture<Void> add(Batch batch, boolean vital) {
    if (queuedBytes >= MAX_QUEUED_BYTES) {
      return CompletableFuture.failedFuture(new IOException("the disk is too slow"));
    }
    var queued = new Queued(batch, vital, new CompletableFuture<>());
    queue.add(queued);
    queuedBytes += batch.lines().length();
    if (queue.size() == 1) {
      writer.execute(() -> write(take()));
    }
    return queued.synced();
  }

  private synchronized List<Queued> take() {
    List<Queued> taken = queue;
    queue = new ArrayList<>();
    queuedBytes = 0;
    return taken;
  }

  private void write(List<Queued> group) {
    try {
      file.open();
      Space space = gauge.of(catalogue.folder());
      var batches = new ArrayList<Batch>();
      for (Queued queued : group) {
        if (!space.takes(queued.vital())) {
          queued.synced().completeExceptionally(new IOException("the disk is full"));
        } else if (!catalogue.holds(queued.batch().ranges())) {
          batches.add(queued.batch());
        }
      }
      if (!batches.isEmpty()) {
        file.append(batches);
      }
      group.forEach(queued -> queued.synced().complete(null));
      report(space.takes(false) ? "" : "the disk is full, but for its reserve");
    } catch (IOException e) {
      group.forEach(queued -> queued.synced().completeExceptionally(e));
      report(e.toString());
    }
  }

  private void report(String trouble) {
    if (!trouble.isEmpty() && !failing) {
      LOG.error("Cannot write audit records in {}: {}", catalogue.folder(), trouble);
    } else if (trouble.isEmpty() && failing) {
      LOG.info("Audit records are written in {} again", catalogue.folder());
    }
    failing = !trouble.isEmpty();
  }
}
