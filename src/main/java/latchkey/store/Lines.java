package latchkey.store;

import latchkey.model.Line;
import latchkey.model.Minted;
import latchkey.store.shells.LineState;
import latchkey.wire.FrozenPart;

/**
 * A shard's logins and shells, by the line that commands will name, as one feature level has it.
 */
sealed interface Lines permits FirstLevelLines, CountedLines {
  /** No token that was minted before {@code oldestMint} can still be redeemed. */
  void advance(long nowMs, long oldestMint);

  /** Changes nothing that a snapshot holds, so a member may call it outside the log. */
  LineSummary summary(Line line, long nowMs);

  /** The same. */
  LoginPage page(StoreRequest.ListLogins request, long nowMs);

  /** The number of the name that the principal should log in with. */
  long freeNumber(String principal, String device);

  /**
   * @param mint the token's place among the shard's mints
   * @param given the number that came with it
   */
  boolean admits(Line line, Minted token, long mint, long given);

  /** {@code budget} is 0 if the sender did not say. */
  void open(Line line, LineState.Opening opening, int budget);

  /** Decides any command of a server's that is not about a token. */
  Object apply(StoreCommand.FromServer command, long nowMs);

  FrozenPart freeze();
}
