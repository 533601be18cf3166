package latchkey.drill.report;

import java.util.BitSet;
import latchkey.drill.check.Answers;
import latchkey.drill.history.Run;
import latchkey.drill.history.Timed;

/** Finds the longest time for which requests of one kind were waiting and none was answered. */
final class Gaps {
  private final BitSet dueMs = new BitSet();
  private final BitSet answeredMs = new BitSet();

  void add(Timed request) {
    if (request.dueUs() >= 0) {
      dueMs.set(ms(request.dueUs()));
      if (Answers.decided(request)) {
        answeredMs.set(ms(request.answeredUs()));
      }
    }
  }

  /** A gap starts when a request falls due, so a quiet spell is none. The run's end closes one. */
  long longestMs(Run run) {
    int endMs = ms(run.durationUs());
    int longest = 0;
    int due = dueMs.nextSetBit(ms(run.warmupUs()));
    while (0 <= due && due < endMs) {
      int answered = answeredMs.nextSetBit(due);
      int closed = answered < 0 ? endMs : answered;
      longest = Math.max(longest, closed - due);
      due = dueMs.nextSetBit(closed + 1);
    }
    return longest;
  }

  private static int ms(long us) {
    return (int) (us / 1000);
  }
}
