package latchkey.consensus.floor;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import latchkey.consensus.Promise;
import latchkey.consensus.PromiseRecord;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Uses a promise record one call at a time, and tries again until it answers. Promises that arrive
 * during a write share the next one. Callable from any thread.
 */
final class PromiseKeeper {
  private static final long RETRY_MS = 100;

  private final Loop loop;
  private final PromiseRecord record;
  private Promise latest = FloorRules.NOTHING;

  /** Completes once {@link #latest} is in the record. Null before this run's first promise. */
  private @Nullable CompletableFuture<Void> latestKept;

  private boolean latestSent;
  private boolean writing;
  private volatile @Nullable String trouble;
  private volatile boolean superseded;

  PromiseKeeper(Loop loop, PromiseRecord record) {
    this.loop = loop;
    this.record = record;
  }

  CompletableFuture<Optional<Promise>> begin() {
    var begun = new CompletableFuture<Optional<Promise>>();
    begin(begun);
    return begun;
  }

  /** Completes once the record holds this promise, or one given after it. */
  synchronized CompletableFuture<Void> keep(Promise promise) {
    if (latestKept != null && promise.equals(latest)) {
      return latestKept;
    }
    latest = promise;
    if (latestKept == null || latestSent) {
      latestKept = new CompletableFuture<>();
      latestSent = false;
    }
    var kept = latestKept;
    writeNext();
    return kept;
  }

  /** Why the last call to the record failed, or null if it did not. */
  @Nullable String trouble() {
    return trouble;
  }

  /** Whether the last call failed because another process has the record. */
  boolean isSuperseded() {
    return superseded;
  }

  private void begin(CompletableFuture<Optional<Promise>> begun) {
    record
        .begin()
        .whenComplete(
            (found, failure) -> {
              if (succeeded(failure, () -> begin(begun))) {
                begun.complete(found);
              }
            });
  }

  private synchronized void writeNext() {
    if (!writing && !latestSent && latestKept != null) {
      writing = true;
      latestSent = true;
      write(latest, latestKept);
    }
  }

  private void write(Promise promise, CompletableFuture<Void> kept) {
    record
        .write(promise)
        .whenComplete(
            (_, failure) -> {
              if (succeeded(failure, () -> write(promise, kept))) {
                synchronized (this) {
                  writing = false;
                  writeNext();
                }
                kept.complete(null);
              }
            });
  }

  private boolean succeeded(@Nullable Throwable failure, Runnable retry) {
    superseded = failure != null && Refused.reasonOf(failure) == Refusal.CONFLICT;
    if (failure == null) {
      trouble = null;
      return true;
    }
    Throwable cause = failure.getCause() == null ? failure : failure.getCause();
    trouble = cause instanceof Refused ? cause.getMessage() : cause.toString();
    loop.schedule(RETRY_MS, retry);
    return false;
  }
}
