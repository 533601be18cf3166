package latchkey.drill.check;

import latchkey.drill.history.Answer;
import latchkey.drill.history.Session;

/** When the cluster committed feature level 5, as the replies to its mints show. */
final class Commit {
  private long lastOldMintUs = -Times.NEVER;
  private long firstNewMintUs = Times.NEVER;

  /** Every session must be shown here before any question is asked. */
  void learn(Session session) {
    var mint = session.mints().getLast();
    if (session.hasLoginNames()) {
      firstNewMintUs = Math.min(firstNewMintUs, mint.answeredUs());
    } else if (mint.answer() == Answer.YES) {
      lastOldMintUs = Math.max(lastOldMintUs, mint.sentUs());
    }
  }

  /**
   * No process had the level before this span, and all had it afterwards. It travels as marks do.
   */
  Span when() {
    return firstNewMintUs == Times.NEVER
        ? new Span(Times.NEVER, Times.NEVER)
        : new Span(lastOldMintUs - Times.TO_HEAL, firstNewMintUs + Times.TO_HEAL);
  }
}
