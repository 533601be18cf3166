package latchkey.drill.report;

import latchkey.drill.check.Answers;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Timed;

/** The requests of one operation that were due within some stretch of time. */
final class Tally {

  /** From when each request was due to the end of its last try. */
  final Waits fromDue = new Waits();

  /** From the send of each try to its end. */
  final Waits fromSend = new Waits();

  long offered;
  long answered;
  long denied;
  long timeouts;
  long unavailable;

  /** Counts one try. Only a request's last try has a wait, which covers the tries before it. */
  void add(Timed attempt, boolean last) {
    boolean decided = Answers.decided(attempt);
    if (decided) {
      answered++;
      denied += attempt.answer() == Answer.NO ? 1 : 0;
    } else if (attempt.answer() == Answer.TIMEOUT) {
      timeouts++;
    } else {
      unavailable++;
    }
    offered += last ? 1 : 0;
    // A prompt error is no short wait, so it stays out; a time-out is at least as long as it took.
    if (decided || attempt.answer() == Answer.TIMEOUT) {
      fromSend.add(attempt.tookUs());
      if (last) {
        fromDue.add(attempt.answeredUs() - attempt.dueUs());
      }
    }
  }

  void add(Tally other) {
    fromDue.add(other.fromDue);
    fromSend.add(other.fromSend);
    offered += other.offered;
    answered += other.answered;
    denied += other.denied;
    timeouts += other.timeouts;
    unavailable += other.unavailable;
  }
}
