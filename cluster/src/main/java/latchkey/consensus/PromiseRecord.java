package latchkey.consensus;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Keeps a member's promise where no restore of its disk can reach. Callable from any thread. */
public interface PromiseRecord {
  /**
   * Starts a run of the member, after which writes of earlier runs are ignored.
   *
   * @return the last promise written, or empty if there is no record, which proves nothing. Fails
   *     if the record cannot be reached now; the caller tries again.
   */
  CompletableFuture<Optional<Promise>> begin();

  /**
   * Replaces the promise, and completes once it is kept. One write at a time. Fails if the record
   * cannot be reached now; the caller tries again, and acknowledges nothing meanwhile.
   */
  CompletableFuture<Void> write(Promise promise);
}
