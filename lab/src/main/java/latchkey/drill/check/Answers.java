package latchkey.drill.check;

import latchkey.drill.history.Answer;
import latchkey.drill.history.Timed;

/** What an answer, or the lack of one, proves. */
public final class Answers {
  private Answers() {}

  /** Whether the server said yes or no. */
  public static boolean decided(Timed request) {
    return request.answer() == Answer.YES || request.answer() == Answer.NO;
  }

  /** Whether the request may have come to a server, and so may take effect at any later time. */
  static boolean mayHaveArrived(Timed request) {
    return request.answer() != Answer.UNREACHED && request.answer() != Answer.NOT_SENT;
  }
}
