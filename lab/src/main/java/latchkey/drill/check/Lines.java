package latchkey.drill.check;

import java.util.function.Function;
import java.util.stream.Stream;
import latchkey.drill.history.Session;

/** The lines of some of a history's devices, under the rules of each level that it spans. */
final class Lines {
  private final Commit commit;
  private final CountedLines counted;
  private final NamedLines named;

  Lines(Cluster cluster, Marks marks, Commit commit) {
    this.commit = commit;
    counted = new CountedLines(cluster, marks);
    named = new NamedLines(cluster, marks, commit);
  }

  /** Takes a session that has a token. */
  void add(Session session, Login login) {
    if (!session.hasLoginNames()) {
      counted.of(session).add(login);
    }
    if (commit.when().fromUs() != Times.NEVER) {
      named.add(session, login);
    }
  }

  /** Called once every line has all its logins. */
  void findBars() {
    counted.findBars();
  }

  /** Gives the session's shell under the rules that held at the time of a request. */
  Function<Span, Shell> shellOf(Session session, Login login) {
    if (session.hasLoginNames()) {
      var shell = named.shellOf(session, login, Times.NEVER);
      return _ -> shell;
    }
    var committed = commit.when();
    var before = counted.shellOf(session, login);
    if (committed.fromUs() == Times.NEVER) {
      return _ -> before;
    }
    long barredUs = before.mayBeBarredByOther(committed) ? committed.fromUs() : Times.NEVER;
    var after = named.shellOf(session, login, barredUs);
    return when -> when.toUs() < committed.fromUs() ? before : after;
  }

  Stream<String> describe(Session session, Span when) {
    return session.hasLoginNames()
        ? named.of(session).describe(when)
        : counted.of(session).describe(when);
  }

  void clear() {
    counted.clear();
    named.clear();
  }
}
