package latchkey.cli;

import java.util.ArrayList;
import java.util.List;
import latchkey.drill.check.Answers;
import latchkey.drill.check.Operation;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Exchange;
import latchkey.drill.history.FaultSpan;
import latchkey.drill.history.History;
import latchkey.drill.history.Run;
import latchkey.drill.history.Session;
import latchkey.drill.workload.Fault;

/**
 * How long a drill's redemptions waited for processes that lived. A server that is killed with a
 * RADIUS request in hand can send nothing, so that device waits for its own time-out.
 */
record RedemptionWaits(Run run, List<FaultSpan> kills) {
  static double longestMs(History history) {
    var kills = new ArrayList<FaultSpan>();
    var sessions = new ArrayList<Session>();
    history.forEach(
        entry -> {
          if (entry instanceof FaultSpan fault && fault.action() == Fault.Action.KILL) {
            kills.add(fault);
          } else if (entry instanceof Session session) {
            sessions.add(session);
          }
        });
    var waits = new RedemptionWaits(history.run(), kills);
    return sessions.stream().mapToLong(waits::longestUs).max().orElse(0) / 1000.0;
  }

  private long longestUs(Session session) {
    List<Exchange> tries =
        session.exchanges().stream()
            .filter(it -> Operation.of(session, it) == Operation.REDEEM)
            .filter(it -> it.dueUs() >= run.warmupUs())
            .toList();
    return tries.stream()
        .filter(it -> Answers.decided(it) || it.answer() == Answer.TIMEOUT)
        .mapToLong(last -> last.answeredUs() - last.dueUs() - lostUs(tries, last))
        .max()
        .orElse(0);
  }

  private long lostUs(List<Exchange> tries, Exchange last) {
    return tries.stream()
        .filter(it -> it.dueUs() == last.dueUs() && it.attempt() <= last.attempt())
        .mapToLong(this::afterItsServersDeathUs)
        .sum();
  }

  /** Only for a try that the kill overtook. A later one is refused at once. */
  private long afterItsServersDeathUs(Exchange attempt) {
    String server = run.servers().get(attempt.server()).id();
    return kills.stream()
        .filter(kill -> attempt.answer() == Answer.TIMEOUT && kill.processes().contains(server))
        .filter(kill -> attempt.sentUs() <= kill.appliedUs())
        .mapToLong(kill -> Math.max(0, attempt.answeredUs() - kill.appliedUs()))
        .max()
        .orElse(0);
  }
}
