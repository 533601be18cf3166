package latchkey.drill.check;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Change;
import latchkey.drill.history.Entry;
import latchkey.drill.history.FaultSpan;
import latchkey.drill.history.History;
import latchkey.drill.history.Lateness;
import latchkey.drill.history.Night;
import latchkey.drill.history.Rotation;
import latchkey.drill.history.Search;
import latchkey.drill.history.Session;
import latchkey.drill.history.ShutOut;
import latchkey.drill.history.SignIn;
import latchkey.drill.history.Usage;

/**
 * Checks every answer in a history.
 *
 * <p>The history is streamed, never held. One pass collects sign-ins, changes and faults. Then, for
 * a share of the devices at a time, one pass gathers each line's logins and another judges the
 * sessions. Lines never span devices, so memory depends on the share and not on the run's length.
 */
public final class Checker {
  /** Twice what a session on a line of its own takes. */
  private static final int HEAP_BYTES_PER_SESSION = 1_000;

  private final History history;
  private final List<SignIn> signIns = new ArrayList<>();
  private final List<Change> changes = new ArrayList<>();
  private final List<FaultSpan> faults = new ArrayList<>();
  private final List<Search> searches = new ArrayList<>();
  private final List<ShutOut> shutOuts = new ArrayList<>();
  private final List<Night> nights = new ArrayList<>();
  private final List<Rotation> rotations = new ArrayList<>();
  private final Marks marks = new Marks();
  private long sessions;

  private Checker(History history) {
    this.history = history;
  }

  /** Judges the whole history, warm-up included. */
  public static Outcome check(History history) {
    return check(history, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_SESSION);
  }

  static Outcome check(History history, long sessionsPerShare) {
    var checker = new Checker(history);
    history.forEach(checker::collect);
    return checker.judge(Math.max(1, Math.ceilDiv(checker.sessions, sessionsPerShare)));
  }

  private void collect(Entry entry) {
    switch (entry) {
      case Session session -> sessions++;
      case SignIn signIn -> signIns.add(signIn);
      case FaultSpan fault -> faults.add(fault);
      case Search search -> searches.add(search);
      case ShutOut shutOut -> shutOuts.add(shutOut);
      case Night night -> nights.add(night);
      case Rotation rotation -> rotations.add(rotation);
      case Change change -> {
        changes.add(change);
        marks.learn(change);
      }
      case Usage _, Lateness _ -> {}
    }
  }

  private Outcome judge(long shares) {
    var cluster = new Cluster(history.run(), faults);
    if (!cluster.restores.isEmpty()) {
      forEachSession(cluster.restores::learn);
    }
    var credentials = new Credentials(cluster, marks, signIns);
    var lines = new NamedLines(cluster, marks);
    var findings = new Findings();
    var judge =
        new Judge(
            cluster,
            Floods.reconciling(cluster, marks),
            new OverloadCheck(cluster),
            new Evidence(cluster, credentials, lines),
            findings);
    var sessionCheck = new SessionCheck(cluster, credentials, judge);
    var audits =
        searches.stream().map(search -> new AuditCheck(cluster, findings, search)).toList();

    for (long share = 0; share < shares; share++) {
      long current = share;
      lines.clear();
      forEachSession(
          session -> {
            if (current == 0) {
              cluster.servers.learn(session);
              cluster.budget.learn(session);
              cluster.powerLosses.learn(session);
              cluster.hangUps.learn(session);
            }
            if (session.device() % shares == current
                && session.mints().getLast().answer() == Answer.YES) {
              lines.add(session, credentials.loginOf(session));
            }
          });
      forEachSession(
          session -> {
            if (session.device() % shares == current) {
              sessionCheck.check(session, lines);
              audits.forEach(audit -> audit.check(session));
            }
          });
    }
    sessionCheck.enforcement.finish();
    new SignInCheck(cluster, marks, judge).check(signIns);
    var changeCheck = new ChangeCheck(cluster, credentials, judge);
    changeCheck.check(changes);
    shutOuts.forEach(new ShutOutCheck(cluster, findings)::check);
    nights.forEach(night -> new NightCheck(judge, night).check());
    rotations.forEach(rotation -> new RotationCheck(judge, rotation).check());
    changeCheck.checkOrder(marks.changes());
    for (var audit : audits) {
      signIns.forEach(audit::check);
      changes.forEach(audit::check);
    }
    cluster
        .servers
        .neverBack()
        .forEach(
            server ->
                findings.test(
                    Check.P11,
                    false,
                    () ->
                        new Example(
                            "a server never answered again",
                            () -> List.of(history.run().servers().get(server).id()))));
    return new Outcome(
        findings,
        sessionCheck.timeToDeny,
        cluster.servers.restartToAnswerMaxUs(),
        judge.reconciling(),
        Coverage.dueIn(cluster, marks));
  }

  private void forEachSession(Consumer<Session> action) {
    history.forEach(
        entry -> {
          if (entry instanceof Session session) {
            action.accept(session);
          }
        });
  }
}
