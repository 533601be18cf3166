package latchkey.audit.disk;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import latchkey.audit.Batch;

/** Writes batches to the live file, but for those that the folder holds already. */
final class Appender {
  private final Catalogue catalogue;
  private final RotatingFile file;
  private final WriteQueue<Batch> queue;

  Appender(Catalogue catalogue, RotatingFile file, Room room, Executor writer) {
    this.catalogue = catalogue;
    this.file = file;
    queue = new WriteQueue<>(room.guard(file::open, this::write), writer, () -> 0);
  }

  CompletableFuture<Void> add(Batch batch, boolean vital) {
    return batch.isEmpty()
        ? completedFuture(null)
        : queue.add(batch, batch.lines().length(), vital);
  }

  /** Closes the live file after the batches that have been added. An empty one stands for that. */
  void closeFile() {
    queue.add(Batch.EMPTY, 0, false);
  }

  private void write(List<WriteQueue.Write<Batch>> group) throws IOException {
    var batches = new ArrayList<Batch>();
    for (WriteQueue.Write<Batch> write : group) {
      if (write.item().isEmpty()) {
        file.append(batches);
        batches.clear();
        file.rotate();
      } else if (!catalogue.holds(write.item().ranges())) {
        batches.add(write.item());
      }
    }
    file.append(batches);
  }
}
