package latchkey.audit;

import java.util.concurrent.CompletableFuture;

/** What a store member can tell of the runs in its region that have ended. For any thread. */
public interface EndedRuns {
  /** The last record of each, if this member holds it. A run that is only paused may be named. */
  CompletableFuture<Ranges> lastRecords();

  /** Some of these from any member of the region, or none if none that answers has any. */
  CompletableFuture<Batch> read(Ranges wanted);
}
