package latchkey.simulation.check;

import java.util.List;
import java.util.stream.Stream;
import latchkey.simulation.world.Attempt;
import latchkey.simulation.world.Box;
import latchkey.simulation.world.History;
import latchkey.simulation.world.Move;

/** Which saved changes to the inventory may bear on a request. */
final class Moves {
  private final List<Move> saved;

  /** Each change must be saved or refused by now. */
  Moves(History history) {
    saved = history.moves.stream().filter(move -> move.change.saved() != null).toList();
  }

  /**
   * Whether by then the two have had a record in common, or swaps have carried shells from one to
   * the other.
   */
  static boolean areKin(Box one, Box other, long byMs) {
    return one == other || one.mayHaveShellsOf(other, byMs) || other.mayHaveShellsOf(one, byMs);
  }

  /** The moves of the box and its kin that had been sent by then. */
  Stream<Move> of(Box box, long byMs) {
    return saved.stream()
        .filter(move -> move.change.firstSentMs() <= byMs)
        .filter(move -> move.boxes.stream().anyMatch(moved -> areKin(moved, box, byMs)));
  }

  /** Those that the user or the server that minted the token, or this server, did not yet know. */
  Stream<Move> since(History.Mint mint, Box box, long serverIndex, long byMs) {
    Attempt<?> minting = mint.attempt();
    long index = Math.min(minting.markIndex(), serverIndex);
    return of(box, byMs)
        .filter(move -> move.change.index() > index || move.knownMs() >= minting.sentMs());
  }
}
