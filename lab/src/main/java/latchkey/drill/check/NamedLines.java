package latchkey.drill.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import latchkey.drill.history.Mark;
import latchkey.drill.history.Session;

/** The lines of some devices, and the marks that retire their names. */
final class NamedLines {
  private record SignInOn(int device, String signIn) {}

  private final Cluster cluster;
  private final Marks marks;
  private final Map<Line, NamedLine> lines = new HashMap<>();
  private final Map<SignInOn, List<Submission>> tokenMarks = new HashMap<>();
  private final Map<Pair, Long> firstRadiusLoginUs = new HashMap<>();

  NamedLines(Cluster cluster, Marks marks) {
    this.cluster = cluster;
    this.marks = marks;
  }

  /** Takes every session that has a token, since a mark on an unspent one retires a name too. */
  void add(Session session, Login login) {
    marks
        .revoking(Mark.Subject.TOKEN, session.mints().getLast().id())
        .forEach(
            mark ->
                tokenMarks.computeIfAbsent(signInOn(session), _ -> new ArrayList<>()).add(mark));
    if (login.mayOpenUs() == Times.NEVER) {
      return;
    }
    of(session).add(login);
    if (session.protocol() == Session.Protocol.RADIUS) {
      firstRadiusLoginUs.merge(Pair.of(session), login.mayOpenUs(), Math::min);
    }
  }

  NamedLine of(Session session) {
    return lines.computeIfAbsent(Line.of(cluster.run, session), key -> new NamedLine(key.kind()));
  }

  Shell shellOf(Session session, Login login) {
    var line = of(session);
    var retirement = by(retiring(session, onThePrincipal(session)), session, login);
    var ending =
        isStanding(session)
            ? by(retiring(session, onItsLoginsThere(session)), session, login)
            : retirement;
    boolean nameInDoubt =
        line.kind == Line.Kind.SHARED && session.ignoredName() && !isStanding(session);
    return new Shell(cluster, login, line, retirement, ending, nameInDoubt, keptUntilUs(login));
  }

  /** What these changes do to the login, along with those that end it whatever its name. */
  private Revocation by(Stream<Submission> changes, Session session, Login login) {
    var line = of(session);
    var ending =
        switch (line.kind) {
          case UNASKED ->
              needsACurrentName(session) ? after(session, login, changes) : Revocation.NONE;
          case UNIQUE_PORT ->
              (session.stoodIn() ? after(session, login, changes) : Revocation.NONE)
                  .orFrom(line.sharerMayBeRevokedUs(login));
          case SHARED -> after(session, login, changes);
        };
    long doubtUs = doubtFromUs(session, login, line.kind);
    return doubtUs == Times.NEVER
        ? ending
        : ending.orFrom(Math.max(doubtUs, after(session, login, onThePrincipal(session)).fromUs()));
  }

  void clear() {
    lines.clear();
    tokenMarks.clear();
    firstRadiusLoginUs.clear();
  }

  /** The changes that retire the session's name, if they follow its mint. */
  private Stream<Submission> retiring(Session session, Stream<Submission> ifStanding) {
    String device = cluster.run.devices().get(session.device()).name();
    return Stream.concat(
        marks.revoking(Mark.Subject.DEVICE, device),
        isStanding(session)
            ? ifStanding
            : tokenMarks.getOrDefault(signInOn(session), List.of()).stream());
  }

  /** A RADIUS shell may ask over TACACS+, so it gets no retired tag but the one it was offered. */
  private boolean needsACurrentName(Session session) {
    return session.ignoredName() && !isPlain(session) && !platformOf(session).equals("junos");
  }

  private boolean isPlain(Session session) {
    return session.user().equals(cluster.run.principals().get(session.principal()).name());
  }

  private String platformOf(Session session) {
    return cluster.run.devices().get(session.device()).platform();
  }

  /**
   * On the other platforms a mint must offer a sign-in name, so its name is judged as one. NX-OS is
   * offered either kind, and only the name itself says which.
   */
  private boolean isStanding(Session session) {
    String platform = platformOf(session);
    return !session.stoodIn()
        && session.user().equals(session.standingName())
        && (session.ignoredName()
            || platform.equals("linux")
            || (platform.equals("nxos") && !hasASignInsTag(session)));
  }

  /** A standing name's tag ends in one of the last four letters, and no other tag does. */
  private boolean hasASignInsTag(Session session) {
    return !isPlain(session) && !session.user().matches(".*[w-z]");
  }

  /** A mark on a token for another device retires the standing name, and ends no shell here. */
  private Stream<Submission> onItsLoginsThere(Session session) {
    return Stream.concat(
        cluster.restores.stream(),
        marks.onAnyLoginOf(
            cluster.run.principals().get(session.principal()).name(),
            cluster.run.devices().get(session.device()).name()));
  }

  private Stream<Submission> onThePrincipal(Session session) {
    return Stream.concat(
        cluster.restores.stream(),
        marks.onAnyCredentialOf(cluster.run.principals().get(session.principal()).name()));
  }

  /**
   * Those of these changes that the session's mint may not have known of. Its own marks are left
   * out, so that a denial can still be traced to them.
   */
  private Revocation after(Session session, Login login, Stream<Submission> changes) {
    var mint = Span.of(session.mints().getLast());
    boolean named = !session.ignoredName() || isStanding(session);
    var retirement = Revocation.NONE;
    for (var change : changes.toList()) {
      long knownUs =
          Math.max(
              cluster.deadlineUs(cluster.homeOf(session), change.savedUs()),
              cluster.deadlineUs(session.clientRegion(), change.savedUs()));
      if (mint.fromUs() <= knownUs && change.submittedUs() != login.revocation().fromUs()) {
        retirement = retirement.with(change, named && mint.toUs() < change.submittedUs());
      }
    }
    return retirement;
  }

  /** From when any later revocation of its principal may end the login, whatever its name. */
  private long doubtFromUs(Session session, Login login, Line.Kind kind) {
    if (kind != Line.Kind.UNIQUE_PORT) {
      return Times.NEVER;
    }
    // A newer login may have taken its port unseen: over RADIUS, or in a log that was then lost.
    return Math.min(
        firstRadiusLoginUs.getOrDefault(Pair.of(session), Times.NEVER),
        cluster.region(cluster.homeOf(session)).storeMayDoubt.firstFrom(login.namedUs()));
  }

  /** A shard that is over its budget drops stopped logins, but none sooner than a token expires. */
  private long keptUntilUs(Login login) {
    long leastUs = login.mayOpenUs() + cluster.run.limits().tokenLifetimeUs() - Times.CLOCK_SLACK;
    return Math.max(Math.max(login.stopSentUs(), leastUs), cluster.budget.mayBeFullUs());
  }

  private static SignInOn signInOn(Session session) {
    return new SignInOn(session.device(), session.signIn());
  }
}
