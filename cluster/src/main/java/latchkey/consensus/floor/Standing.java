package latchkey.consensus.floor;

import latchkey.consensus.Position;
import org.jspecify.annotations.Nullable;

/**
 * What a member keeps on disk beside its log.
 *
 * @param vote the member voted for in this term
 * @param reach the highest position that this disk knows to have been promised without its log
 *     holding it: a floor, or entries since replaced. A record beyond both proves the disk old.
 * @param whole false from when the disk is found empty or old until its log reaches the floor
 */
public record Standing(long term, @Nullable String vote, Position reach, boolean whole) {
  public static final Standing FORMATTED = new Standing(0, null, Position.START, true);
  public static final Standing EMPTY = FORMATTED.withWhole(false);

  public Standing withVote(long newTerm, @Nullable String newVote) {
    return new Standing(newTerm, newVote, reach, whole);
  }

  public Standing reaching(Position position) {
    return new Standing(term, vote, FloorRules.max(reach, position), whole);
  }

  public Standing withWhole(boolean newWhole) {
    return new Standing(term, vote, reach, newWhole);
  }
}
