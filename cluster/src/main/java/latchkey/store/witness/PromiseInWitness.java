package latchkey.store.witness;

import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import latchkey.consensus.Done;
import latchkey.consensus.Promise;
import latchkey.consensus.PromiseRecord;
import latchkey.consensus.Surroundings;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.runtime.Loop;
import latchkey.store.StoreClient;
import latchkey.store.StoreCommand;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A directory member's promise record. It lives in the region's witness, so the member can reboot
 * and vote again while another region is cut off.
 */
public final class PromiseInWitness implements PromiseRecord {
  private static final Logger LOG = LoggerFactory.getLogger(PromiseInWitness.class);
  private static final String CLASH =
      "Another process has made promises under its id. Restart it once the other is gone.";
  private static final long TIMEOUT_MS = 2000;

  private final Loop loop;
  private final StoreClient witness;
  private final Set<Long> ownRuns = new HashSet<>();
  private long run;
  private long writes;
  private Optional<Promise> kept = Optional.empty();
  private boolean superseded;
  private boolean clashLogged;

  public PromiseInWitness(Surroundings around) {
    loop = around.loop();
    witness = new StoreClient(around, around.layout().witnessOf(around.self().region()));
  }

  @Override
  public CompletableFuture<Optional<Promise>> begin() {
    return loop.call(
        () ->
            beginRun()
                .thenApply(
                    begun -> {
                      take(begun);
                      kept = begun.promise();
                      return kept;
                    })
                .exceptionallyCompose(failure -> failedFuture(inOwnWords(failure))));
  }

  @Override
  public CompletableFuture<Void> write(Promise promise) {
    return loop.call(
        () ->
            keep(promise)
                .exceptionallyCompose(
                    failure ->
                        Refused.reasonOf(failure) == Refusal.STALE && !superseded
                            ? reclaim(promise)
                            : failedFuture(failure))
                .exceptionallyCompose(failure -> failedFuture(explained(failure))));
  }

  /** The usual ones are about a device. */
  private static Throwable inOwnWords(Throwable failure) {
    return Refused.reasonOf(failure) == Refusal.NO_STORE
        ? new Refused(Refusal.NO_STORE, "its region's first shard does not answer")
        : failure;
  }

  private Throwable explained(Throwable failure) {
    if (!superseded && Refused.reasonOf(failure) != Refusal.CONFLICT) {
      return inOwnWords(failure);
    }
    if (!clashLogged) {
      clashLogged = true;
      LOG.error("This member falls silent. {}", CLASH);
    }
    return new Refused(Refusal.CONFLICT, CLASH);
  }

  /**
   * A request to begin can arrive late, from a run that has died or as a copy of this one's, and
   * would silence this run for good. It may begin again only if nobody else has made a promise.
   */
  private CompletableFuture<Void> reclaim(Promise promise) {
    return beginRun()
        .thenCompose(
            begun -> {
              if (!ownRuns.contains(begun.promisedBy())
                  && !mayPassForOwn(begun.promise(), promise)) {
                superseded = true;
                throw new Refused(Refusal.CONFLICT);
              }
              take(begun);
              return keep(promise);
            });
  }

  private void take(PromiseKeeper.Run begun) {
    run = begun.number();
    ownRuns.add(run);
  }

  /**
   * For a record that names no run of this process: one from before this process began, or from the
   * first feature level. The pending promise may be there already, if only its reply was lost. But
   * a promise names no vote, so one for a new term may equally be another process's, which has
   * voted otherwise.
   */
  private boolean mayPassForOwn(Optional<Promise> recorded, Promise pending) {
    boolean sameTerm = kept.isPresent() && kept.get().term() == pending.term();
    return recorded.equals(kept) || (sameTerm && recorded.equals(Optional.of(pending)));
  }

  private CompletableFuture<PromiseKeeper.Run> beginRun() {
    return witness.record(new StoreCommand.BeginRun(), PromiseKeeper.Run.class, TIMEOUT_MS);
  }

  /** Each write takes a new number, so that a late copy of an earlier one cannot undo it. */
  private CompletableFuture<Void> keep(Promise promise) {
    return witness
        .record(new StoreCommand.KeepPromise(run, ++writes, promise), Done.class, TIMEOUT_MS)
        .thenAccept(_ -> kept = Optional.of(promise));
  }
}
