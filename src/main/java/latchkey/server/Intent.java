package latchkey.server;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import latchkey.model.Refusal;

/**
 * Records what a request is about to do, so that the log has its author and its reason even if this
 * server dies just as it takes effect (P13). The record of the outcome follows as usual.
 */
final class Intent {
  /** Enough to pass over one bad machine. A log in worse trouble must not hold up a revocation. */
  private static final long PATIENCE_MS = 500;

  private Intent() {}

  /** The same as below, for one record. */
  static CompletableFuture<?> write(Core core, String event, String... fields) {
    return write(core, event, List.<String[]>of(fields));
  }

  /**
   * Call it on the loop, where it also completes, and only for a caller whose credential lives.
   * Never fails.
   *
   * @param records the fields of each, which follow the outcome {@code asked}
   */
  static CompletableFuture<?> write(Core core, String event, List<String[]> records) {
    if (records.isEmpty() || !core.keepsCopies()) {
      return completedFuture(null);
    }
    CompletableFuture<?>[] kept =
        records.stream()
            .map(it -> core.audit.recordVital(event, Core.withOutcome("asked", it, List.of())))
            .toArray(CompletableFuture<?>[]::new);
    return core.failingAfter(PATIENCE_MS, Refusal.NO_AUDIT, CompletableFuture.allOf(kept))
        .handleAsync((_, _) -> null, core.loop);
  }
}
