package latchkey.server.device;

import latchkey.model.commands.Grammar;
import latchkey.server.Intake;
import latchkey.server.Recorder;
import latchkey.server.metrics.RequestMetrics;
import latchkey.tacacs.AccountingReply;
import latchkey.tacacs.Receipt;
import latchkey.tacacs.Text;

/** Copies one thread's TACACS+ accounting records from their packets into the audit log. */
final class Clerk {
  private static final AccountingReply NOT_KEPT =
      new AccountingReply(
          AccountingReply.Status.ERROR, "The record may not be stored. Send it again.");

  private final Recorder recorder;
  private final RequestMetrics.Wait wait;

  Clerk(Recorder recorder, RequestMetrics.Wait wait) {
    this.recorder = recorder;
    this.wait = wait;
  }

  static AccountingReply replyFor(boolean kept) {
    return kept ? AccountingReply.KEPT : NOT_KEPT;
  }

  /** Has the same fields as {@link KnownDevice#keep}, and gives the receipt once they are kept. */
  void record(
      Activity.Kind kind,
      Recorder.SharedFields caller,
      Text command,
      Text details,
      Grammar grammar,
      Receipt receipt) {
    long startNs = System.nanoTime();
    recorder.begin(Intake.EVENT, grammar);
    recorder.word("record", kind.word);
    recorder.fields(caller);
    recorder.field("command", command.bytes(), 0, command.length());
    recorder.field("details", details.bytes(), 0, details.length());
    Recorder.Waiter waiter =
        (sinceNs, kept) -> {
          wait.since(sinceNs);
          receipt.give(replyFor(kept));
        };
    if (!recorder.end(waiter, startNs)) {
      waiter.settled(startNs, false);
    }
  }
}
