package latchkey.store;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import latchkey.consensus.Done;
import latchkey.consensus.Promise;
import latchkey.consensus.PromiseRecord;
import latchkey.consensus.Surroundings;
import latchkey.runtime.Loop;

/**
 * A directory member's promise record. It lives in the region's witness, so the member can reboot
 * and vote again while another region is cut off.
 */
public final class PromiseInWitness implements PromiseRecord {
  private static final long TIMEOUT_MS = 2000;

  private final Loop loop;
  private final StoreClient witness;
  private long run;
  private long writes;

  public PromiseInWitness(Surroundings around) {
    loop = around.loop();
    witness = new StoreClient(around, around.layout().witnessOf(around.self().region()));
  }

  @Override
  public CompletableFuture<Optional<Promise>> begin() {
    return loop.call(
        () ->
            witness
                .record(new StoreCommand.BeginRun(), PromiseKeeper.Run.class, TIMEOUT_MS)
                .thenApply(
                    begun -> {
                      run = begun.number();
                      return begun.promise();
                    }));
  }

  /** Each write takes a new number, so that a late copy of an earlier one cannot undo it. */
  @Override
  public CompletableFuture<Void> write(Promise promise) {
    return loop.call(
        () ->
            witness
                .record(
                    new StoreCommand.KeepPromise(run, ++writes, promise), Done.class, TIMEOUT_MS)
                .thenAccept(_ -> {}));
  }
}
