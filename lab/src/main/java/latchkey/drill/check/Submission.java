package latchkey.drill.check;

import latchkey.drill.history.Answer;
import latchkey.drill.history.Change;

/**
 * What is known about when a change took effect. Each time is {@link Times#NEVER} if it did not
 * come.
 *
 * @param number tells changes apart
 * @param triedUs the send of its first try
 * @param submittedUs the send of the first try that was not refused: it cannot apply earlier
 * @param savedUs the first answer "saved": it had applied by then
 */
record Submission(
    int number, Change.Origin origin, long triedUs, long submittedUs, long savedUs, long index) {

  static Submission of(int number, Change change) {
    long triedUs = Times.NEVER;
    long submittedUs = Times.NEVER;
    for (var call : change.calls()) {
      triedUs = Math.min(triedUs, call.sentUs());
      if (Answers.mayHaveArrived(call)
          && call.answer() != Answer.UNAVAILABLE
          && call.answer() != Answer.NO) {
        submittedUs = Math.min(submittedUs, call.sentUs());
      }
      if (call.answer() == Answer.YES) {
        return new Submission(
            number, change.origin(), triedUs, submittedUs, call.answeredUs(), call.index());
      }
    }
    return new Submission(number, change.origin(), triedUs, submittedUs, Times.NEVER, 0);
  }

  boolean isSaved() {
    return savedUs != Times.NEVER;
  }

  @Override
  public String toString() {
    if (submittedUs == Times.NEVER) {
      return "refused, tried " + Times.text(triedUs);
    }
    return "submitted "
        + Times.text(submittedUs)
        + (isSaved()
            ? ", saved " + Times.text(savedUs) + " at index " + index
            : ", outcome unknown");
  }
}
