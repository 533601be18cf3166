package latchkey.audit;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Makes one segment from batches. For one thread. */
public interface Packer {
  /** A segment has no index until it ends, so it ends at this age even if it is small. */
  long LONGEST_MS = 3_600_000;

  /** False once the segment is full. */
  boolean takes(Batch batch);

  /** Lets it save CPU while records are many: it may compress less, and be full early. */
  default void allowHaste() {}

  Piece add(Batch batch);

  /** Ends the open page, so that any program can read all that has been added. */
  Optional<Piece> endPage();

  /**
   * Makes the index, in the background. Call it last, with no page open.
   *
   * @param full whether the machine's own live file should close here too, and so share the bytes
   */
  CompletableFuture<Piece> seal(boolean full);
}
