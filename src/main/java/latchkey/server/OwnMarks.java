package latchkey.server;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import latchkey.model.Mark;
import latchkey.model.Refusal;
import latchkey.model.Refused;

/**
 * Rations the marks that principals with no right to revoke write on their own credentials. Nobody
 * knows every token and sign-in, so those may be made up, and every server would keep them all. For
 * the loop alone.
 */
final class OwnMarks {
  private static final long MS_PER_MARK = 1000;
  private static final long MOST_OWED_MS = Mark.MAX_PER_CHANGE * MS_PER_MARK;

  /** When each principal's ration is whole again, in the order of their last marks. */
  private final SequencedMap<String, Long> wholeAtMs = new LinkedHashMap<>();

  /** Throws {@link Refusal#THROTTLED}, and takes nothing, if too few are left. */
  void take(String principal, int marks, long nowMs) {
    while (!wholeAtMs.isEmpty() && wholeAtMs.firstEntry().getValue() <= nowMs) {
      wholeAtMs.pollFirstEntry();
    }
    long atMs = Math.max(nowMs, wholeAtMs.getOrDefault(principal, nowMs)) + marks * MS_PER_MARK;
    if (atMs - nowMs > MOST_OWED_MS) {
      throw new Refused(
          Refusal.THROTTLED,
          "You have revoked too many of your own tokens and sign-ins. A sign-in can always revoke itself, which ends all its tokens, and an admin can revoke the rest.");
    }
    wholeAtMs.putLast(principal, atMs);
  }
}
