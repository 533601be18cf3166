package latchkey.drill.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import latchkey.drill.history.Exchange;
import latchkey.drill.history.FaultSpan;
import latchkey.drill.history.Run;
import latchkey.drill.history.Session;
import latchkey.drill.workload.Fault;

/** When each server was away or impaired, and how soon it answered again. */
final class Servers {
  /** One absence of one server. */
  private static final class Absence {
    final FaultSpan fault;
    long firstAnswerUs = Times.NEVER;
    long lastSilenceUs = Long.MIN_VALUE;

    /**
     * For each device that keeps a connection, when each exchange that met a pause sent packets.
     */
    final Map<Integer, List<Span>> packets = new HashMap<>();

    Absence(FaultSpan fault) {
      this.fault = fault;
    }

    boolean isRestart() {
      return Damage.endsProcess(fault);
    }

    void notePackets(int device, Span sent) {
      if (fault.action() == Fault.Action.PAUSE
          && sent.overlaps(
              new Span(fault.beginUs() - Times.USUAL_PATIENCE, fault.undoneUs() + Times.TO_WAKE))) {
        packets.computeIfAbsent(device, _ -> new ArrayList<>()).add(sent);
      }
    }

    boolean leftNoTime(Span when, int device) {
      return fault.action() == Fault.Action.PAUSE
          && fault.beginUs() <= when.toUs()
          && (wokeJustBefore(Times.LEAST_PATIENCE, when)
              || wokeJustBefore(Times.USUAL_PATIENCE, when)
              || hidItsAge(when, device));
    }

    /** For all that the server knows, a packet behind which another came is as old as the pause. */
    private boolean hidItsAge(Span when, int device) {
      return when.fromUs() <= fault.undoneUs()
          && when.toUs() - fault.beginUs() >= Times.LEAST_PATIENCE - Times.LAST_MOMENT
          && when.toUs() <= fault.undoneUs() + Times.TO_WAKE
          && packets.getOrDefault(device, List.of()).stream().filter(when::overlaps).count() > 1;
    }

    private boolean wokeJustBefore(long patienceUs, Span when) {
      long givesUpUs = when.fromUs() + patienceUs;
      return givesUpUs - Times.TO_WAKE <= fault.undoneUs()
          && Math.abs(when.toUs() - givesUpUs) <= Times.LAST_MOMENT;
    }

    long backUs() {
      return isRestart()
          ? Math.min(firstAnswerUs, fault.undoneUs() + Times.SERVER_START)
          : fault.undoneUs();
    }

    Span excused() {
      return new Span(fault.beginUs(), backUs() + Times.BACKLOG);
    }
  }

  private final List<Run.Device> devices;
  private final List<List<Absence>> absences;

  /** The faults through which a server runs, and so must answer every command. */
  private final List<List<FaultSpan>> impairments;

  Servers(Faults faults) {
    devices = faults.run().devices();
    var hits =
        faults.run().servers().stream()
            .map(
                server ->
                    faults.all().stream()
                        .filter(fault -> fault.processes().contains(server.id()))
                        .toList())
            .toList();
    absences =
        hits.stream()
            .map(all -> all.stream().filter(Servers::takesAway).map(Absence::new).toList())
            .toList();
    impairments =
        hits.stream().map(all -> all.stream().filter(fault -> !takesAway(fault)).toList()).toList();
  }

  private static boolean takesAway(FaultSpan fault) {
    return fault.action() != Fault.Action.SLOW_DISK && fault.action() != Fault.Action.ISOLATE;
  }

  /** Every session must be shown here before any question is asked. */
  void learn(Session session) {
    for (var exchange : session.exchanges()) {
      for (var absence : absences.get(exchange.server())) {
        if (devices.get(session.device()).singleConnect()) {
          absence.notePackets(session.device(), packetsOf(session, exchange));
        }
        if (exchange.answeredUs() < absence.fault.undoUs() || Need.of(exchange).isRecord()) {
          continue;
        }
        if (!Answers.decided(exchange)) {
          absence.lastSilenceUs = Math.max(absence.lastSilenceUs, exchange.sentUs());
        } else if (!absence.isRestart() || exchange.sentUs() >= absence.fault.appliedUs()) {
          // The answer to an earlier request is the old process's, however late it is read.
          absence.firstAnswerUs = Math.min(absence.firstAnswerUs, exchange.answeredUs());
        }
      }
    }
  }

  /** A login that is prompted for its password sends that later. */
  private static Span packetsOf(Session session, Exchange exchange) {
    return Need.of(exchange).isLogin() && session.protocol() == Session.Protocol.TACACS_ASCII
        ? Span.of(exchange)
        : new Span(exchange.sentUs(), exchange.sentUs());
  }

  boolean mayBeAway(int server, Span when) {
    for (var absence : absences.get(server)) {
      if (absence.excused().overlaps(when)) {
        return true;
      }
    }
    return false;
  }

  /** Whether it may have been away at this very moment, and not merely catching up. */
  boolean mayBeOut(int server, long us) {
    return absences.get(server).stream()
        .anyMatch(absence -> absence.fault.beginUs() <= us && us <= absence.backUs());
  }

  /** Whether it was launched and not held up, so that a port which took a request was open. */
  boolean surelyRuns(int server, Span when) {
    return absences.get(server).stream()
        .map(
            it -> it.isRestart() ? new Span(it.fault.beginUs(), it.fault.undoneUs()) : it.excused())
        .noneMatch(when::overlaps);
  }

  /** Whether it had been launched again and was still cold. */
  boolean mayBeCold(int server, Span when) {
    for (var absence : absences.get(server)) {
      if (absence.isRestart()
          && new Span(absence.fault.undoUs(), absence.backUs() + Times.TO_WARM).overlaps(when)) {
        return true;
      }
    }
    return false;
  }

  /** Whether its disk or its links may have kept it from serving anything but commands. */
  boolean mayBeImpaired(int server, Span when) {
    return impairments.get(server).stream().anyMatch(fault -> impairs(fault, when));
  }

  /** Whether it may have been unable to tell its own isolation from its region being down. */
  boolean mayReachNobody(int server, Span when) {
    return impairments.get(server).stream()
        .anyMatch(
            fault -> fault.from().equals(Optional.of(Fault.Side.ALL)) && impairs(fault, when));
  }

  /**
   * Whether it had to answer before it could judge, because it came out of a pause just before the
   * device might have run the command.
   */
  boolean mayHaveHadNoTime(int server, Span when, int device) {
    return absences.get(server).stream().anyMatch(absence -> absence.leftNoTime(when, device));
  }

  private static boolean impairs(FaultSpan fault, Span when) {
    return new Span(fault.beginUs(), fault.undoneUs() + Times.TO_HEAL).overlaps(when);
  }

  /** When it was last launched before this time, or 0 if that was before the run. */
  long launchedUs(int server, long beforeUs) {
    return absences.get(server).stream()
        .filter(absence -> absence.isRestart() && absence.fault.undoUs() <= beforeUs)
        .mapToLong(absence -> absence.fault.undoUs())
        .reduce(0, Math::max);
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
