package latchkey.drill.report;

import latchkey.drill.check.Answers;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Timed;
import org.HdrHistogram.IntCountsHistogram;

/** The requests of one operation that were due within some stretch of time. */
final class Tally {
  private static final int DIGITS = 2;

  private final IntCountsHistogram waitsUs = new IntCountsHistogram(DIGITS);
  private long maxUs;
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
    if (last && (decided || attempt.answer() == Answer.TIMEOUT)) {
      long waitUs = Math.max(0, attempt.answeredUs() - attempt.dueUs());
      waitsUs.recordValue(waitUs);
      maxUs = Math.max(maxUs, waitUs);
    }
  }

  void add(Tally other) {
    waitsUs.add(other.waitsUs);
    maxUs = Math.max(maxUs, other.maxUs);
    offered += other.offered;
    answered += other.answered;
    denied += other.denied;
    timeouts += other.timeouts;
    unavailable += other.unavailable;
  }

  boolean hasWaits() {
    return waitsUs.getTotalCount() > 0;
  }

  /** At most 1% above the true figure; 0 if there is no wait. */
  double percentileMs(double percent) {
    return Math.min(maxUs, waitsUs.getValueAtPercentile(percent)) / 1e3;
  }
}
