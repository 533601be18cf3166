package latchkey.audit;

import java.util.List;
import java.util.Optional;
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

  /** Whether the stock leaves out some file because it cannot be read. */
  boolean hasUnreadableFiles();

  /** About 1 MiB at most of the wanted records, or none if it holds none of them. */
  CompletableFuture<Batch> read(Ranges wanted);

  CompletableFuture<Found> search(Search search);

  /** Sets of records that are each quick to count together, and have all those of the period. */
  default CompletableFuture<List<Ranges>> filesOf(Census census) {
    return stock().thenApply(stock -> List.of(stock.held()));
  }

  /** Counts some of the wanted records, or none if it holds none of them. */
  default CompletableFuture<Counted> count(Census census, Ranges wanted) {
    return read(wanted)
        .thenApply(
            batch -> {
              var counter = new Counter(census, Sifter.Masking.UNKNOWN);
              batch.records().stream().distinct().forEach(counter::add);
              return counter.end(batch.ranges());
            });
  }

  /** Starts a segment of the batches that are kept here from now on. */
  Packer pack(String segment);

  /** Completes once the segment is synced up to the piece's end. Fails if that leaves a gap. */
  CompletableFuture<Void> append(Piece piece, boolean vital);

  /** The segments that are still growing here. */
  List<Tail> tails();

  /** A file that is worth copying whole for the sake of the first of these records, if any is. */
  CompletableFuture<Optional<Parcel>> parcel(Ranges wanted, Ranges owed);

  /** A few MiB at most of a segment or a parcel, if there is more of it here than the tail has. */
  CompletableFuture<Optional<Piece>> after(Tail tail);

  /** Whether its disk fails writes, though it has room. */
  default boolean takesNoWrites() {
    return false;
  }

  /** Whether its stock leaves out records of release 0.1.0, which have yet to get numbers. */
  default boolean hasUnnumbered() {
    return false;
  }
}
