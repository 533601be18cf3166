package latchkey.directory;

import latchkey.consensus.Position;
import latchkey.consensus.Replica;
import latchkey.consensus.ReplicatedLog;
import latchkey.consensus.floor.Standing;
import latchkey.feed.View;

/**
 * The disk that each member of a restored directory starts from: a snapshot at the very end of one
 * era, and a term in the next. The first entry therefore enters a new era, as after an override.
 */
public record RestoredLog(Standing standing, Position position, ReplicatedLog.Frozen snapshot) {
  /**
   * The log's index is the time. No log grows that fast, so a member of the lost directory that
   * turns up is merely far behind: it wins no vote, and the leader replaces its state.
   *
   * @param view it is stored at index 0, so that no witness takes it before the era has begun
   * @param groupTimeMs one that the lost directory had reached
   */
  public static RestoredLog of(
      View view, Restore restore, LockOrigins origins, long groupTimeMs, long wallMs) {
    long term = restore.era() << Position.ERA_SHIFT;
    var position = new Position(term - 1, wallMs);
    var state = new DirectoryState();
    state.mirror().jumpTo(view.renumbered(0, 0));
    state.lastRestore().begin(restore, origins);
    return new RestoredLog(
        Standing.FORMATTED.withVote(term, null),
        position,
        Replica.freeze(state, position, groupTimeMs));
  }
}
