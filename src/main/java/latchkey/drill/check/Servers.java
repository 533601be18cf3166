package latchkey.drill.check;

import java.util.List;
import java.util.stream.IntStream;
import latchkey.drill.history.FaultSpan;
import latchkey.drill.history.Session;
import latchkey.drill.workload.Fault;

/** When each server was away, and how soon it answered again. */
final class Servers {
  /** One absence of one server. */
  private static final class Absence {
    final FaultSpan fault;
    long firstAnswerUs = Times.NEVER;
    long lastSilenceUs = Long.MIN_VALUE;

    Absence(FaultSpan fault) {
      this.fault = fault;
    }

    boolean isRestart() {
      return fault.action() != Fault.Action.PAUSE;
    }

    Span excused() {
      long backUs =
          isRestart()
              ? Math.min(firstAnswerUs, fault.undoneUs() + Times.SERVER_START)
              : fault.undoneUs();
      return new Span(fault.beginUs(), backUs + Times.BACKLOG);
    }
  }

  private final List<List<Absence>> absences;

  Servers(Faults faults) {
    absences =
        faults.run().servers().stream()
            .map(
                server ->
                    faults.all().stream()
                        .filter(fault -> fault.processes().contains(server.id()))
                        .map(Absence::new)
                        .toList())
            .toList();
  }

  /** Every session must be shown here before any question is asked. */
  void learn(Session session) {
    for (var exchange : session.exchanges()) {
      for (var absence : absences.get(exchange.server())) {
        if (exchange.answeredUs() < absence.fault.undoUs() || Need.of(exchange).isRecord()) {
          continue;
        }
        if (Answers.decided(exchange)) {
          absence.firstAnswerUs = Math.min(absence.firstAnswerUs, exchange.answeredUs());
        } else {
          absence.lastSilenceUs = Math.max(absence.lastSilenceUs, exchange.sentUs());
        }
      }
    }
  }

  boolean mayBeAway(int server, Span when) {
    for (var absence : absences.get(server)) {
      if (absence.excused().overlaps(when)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether the server may have been frozen with this request in hand, so that its hold ran out.
   */
  boolean pausedDuring(int server, Span when) {
    return absences.get(server).stream()
        .anyMatch(
            absence ->
                !absence.isRestart()
                    && when.fromUs() <= absence.fault.appliedUs()
                    && absence.fault.undoUs() <= when.toUs());
  }

  /** Whether the server's process ended within this time. */
  boolean restartedDuring(int server, Span when) {
    for (var absence : absences.get(server)) {
      if (absence.isRestart()
          && when.contains(new Span(absence.fault.beginUs(), absence.fault.appliedUs()))) {
        return true;
      }
    }
    return false;
  }

  /**
   * From launch to first answer, for the slowest restart. One that never answered counts as long as
   * it was tried.
   */
  long restartToAnswerMaxUs() {
    return absences.stream()
        .flatMap(List::stream)
        .filter(Absence::isRestart)
        .filter(
            absence ->
                absence.firstAnswerUs != Times.NEVER || absence.lastSilenceUs != Long.MIN_VALUE)
        .mapToLong(
            absence ->
                (absence.firstAnswerUs == Times.NEVER
                        ? absence.lastSilenceUs
                        : absence.firstAnswerUs)
                    - absence.fault.undoUs())
        .reduce(0, Math::max);
  }

  /**
   * The servers that were launched again and tried, but had still not answered when the run ended.
   */
  IntStream neverBack() {
    return IntStream.range(0, absences.size())
        .filter(
            server ->
                absences.get(server).stream()
                    .anyMatch(
                        absence ->
                            absence.firstAnswerUs == Times.NEVER
                                && absence.lastSilenceUs
                                    > absence.fault.undoneUs() + Times.TO_HEAL));
  }
}
