package latchkey.audit;

import java.util.concurrent.CompletableFuture;

/** One machine's records. No method blocks, and a result may complete on any thread. */
public interface Holder {
  /**
   * Completes once the batch is synced there.
   *
   * @param vital whether it may use some of the disk's reserve
   */
  CompletableFuture<Void> keep(Batch batch, boolean vital);

  CompletableFuture<Stock> stock();

  /** About 1 MiB at most of the wanted records, or none if it holds none of them. */
  CompletableFuture<Batch> read(Ranges wanted);

  CompletableFuture<Found> search(Search search);
}
