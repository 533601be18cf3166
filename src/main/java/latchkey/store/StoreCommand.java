package latchkey.store;

import latchkey.consensus.Promise;
import latchkey.feed.Page;
import latchkey.model.Digest;
import latchkey.model.Line;
import latchkey.model.SignIn;
import latchkey.model.Standing;
import latchkey.wire.Codec;

/** What a shard's log holds. */
public sealed interface StoreCommand {
  Codec<StoreCommand> CODEC = Codec.of(StoreCommand.class);

  /** The commands that a server may send. */
  sealed interface FromServer extends StoreCommand {}

  /** The commands by which the region's directory member keeps its promise record. */
  sealed interface FromDirectory extends StoreCommand {}

  /**
   * Gives {@link Issued}. Never send one token twice: a late copy could bring it back after its
   * receipt is forgotten.
   */
  record Mint(Digest hash, long serial, SignIn signIn, String device, long lifetimeMs)
      implements FromServer {}

  /**
   * Gives a {@link Redemption}.
   *
   * @param request a hash of all that makes two requests the same
   * @param standing the sender's, and no better than the shard can back with its marks
   */
  record Redeem(Digest hash, Digest request, Line line, Standing standing, long loginLifetimeMs)
      implements FromServer {
    Redeem unsure() {
      return new Redeem(hash, request, line, Standing.UNSURE, loginLifetimeMs);
    }
  }

  /** Notes a command on a line, which prolongs a bar there. Gives a {@link LineSummary}. */
  record Inspect(Line line) implements FromServer {}

  /** The device's name for the shell that has just started. Gives {@link Done}. */
  record Start(Line line, String task) implements FromServer {}

  /**
   * The record in an {@link End}. Release 0.1.0 logged it by itself.
   *
   * @param record the same for each copy of one stop record, and for no other
   * @param elapsedMs how long the shell ran, or 0 if the device does not say
   */
  record Stop(Line line, String task, Digest record, long elapsedMs) implements FromServer {}

  /** An operator vouches that no shell is left on the line. Gives {@link Done}. */
  record Close(Line line) implements FromServer {}

  /**
   * A shell has ended. Gives {@link Done}.
   *
   * @param timed whether the device has said how long it ran, even if that is 0
   */
  record End(Stop stop, boolean timed) implements FromServer {}

  /** Gives a {@link PromiseKeeper.Run}. */
  record BeginRun() implements FromDirectory {}

  /**
   * Gives {@link Done}, or is refused: as stale if a later run has only begun, and as a conflict if
   * a later write has come first.
   */
  record KeepPromise(long run, long write, Promise promise) implements FromDirectory {}

  record Accept(Page page) implements StoreCommand {}

  /** A round that was sent at this time found a majority, and all that it revealed is here. */
  record Confirm(long sentAtMs) implements StoreCommand {}
}
