package latchkey.drill.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import latchkey.drill.history.Run;
import latchkey.drill.history.Session;

/** The logins that a device's requests cannot tell apart, and the bars that they may raise. */
final class Line {
  /** How a platform's requests are matched to logins. */
  enum Kind {
    /** By a port that one login has at a time. */
    UNIQUE_PORT,
    /** By user and remote address, so a revoked login bars the rest. */
    SHARED,
    /** On a device that never asks per command, so that a bar would stop nothing. */
    UNBARRED
  }

  /** What identifies a line. */
  record Key(Kind kind, int device, int principal, String remoteAddress, String port) {
    static Key of(Run run, Session session) {
      var platform = run.devices().get(session.device()).platform();
      if (session.protocol() == Session.Protocol.RADIUS) {
        return new Key(Kind.UNBARRED, session.device(), session.principal(), "", session.port());
      }
      if (platform.equals("junos")) {
        return new Key(Kind.UNBARRED, session.device(), session.principal(), "", "");
      }
      return platform.equals("ios")
          ? new Key(
              Kind.UNIQUE_PORT,
              session.device(),
              session.principal(),
              session.remoteAddress(),
              session.port())
          : new Key(
              Kind.SHARED, session.device(), session.principal(), session.remoteAddress(), "");
    }
  }

  private final Kind kind;
  private final List<Login> logins = new ArrayList<>(1);
  private Spans mayBeBarred = Spans.NONE;
  private List<Login> revokedWhileOpen = List.of();

  Line(Kind kind) {
    this.kind = kind;
  }

  void add(Login login) {
    if (login.mayOpenUs() != Times.NEVER) {
      logins.add(login);
    }
  }

  /**
   * Called once the line has all its logins. A stop record does not say which login it ends, so a
   * mark on any login of a busy stretch may bar the line until that stretch's last stop.
   */
  void findBars() {
    if (kind != Kind.SHARED
        || logins.stream().allMatch(login -> login.revocation().fromUs() == Times.NEVER)) {
      return;
    }
    var busy = Spans.union(logins.stream().map(Login::mayBeOpen));
    mayBeBarred =
        Spans.union(
            logins.stream()
                .map(
                    login -> {
                      var stretch =
                          Objects.requireNonNullElse(
                              busy.around(login.mayOpenUs()), login.mayBeOpen());
                      return new Span(
                          Math.max(login.mayOpenUs(), login.revocation().fromUs()), stretch.toUs());
                    }));
    revokedWhileOpen =
        logins.stream().filter(login -> login.revocation().savedUs() < login.stopSentUs()).toList();
  }

  /** What the line's bars demand of a command or a redemption. */
  Duty barDuty(Request request, Cluster cluster) {
    var when = request.when();
    if (!mayBeBarred.overlap(when)) {
      return new Duty.Permit();
    }
    for (var login : revokedWhileOpen) {
      long savedUs = login.revocation().savedUs();
      if (login.surelyOpen().contains(when)
          && login.byAge(cluster.run, when) instanceof Duty.Permit
          && cluster.deadlineUs(request, savedUs) < when.fromUs()) {
        return new Duty.Revoked("a revoked shell is open on the line", savedUs, Cause.BAR);
      }
    }
    return new Duty.Either(Cause.BAR);
  }

  /** Whether a login other than the session's own can account for a permit. */
  boolean mayHaveOtherLogin(Login own, Request request, Cluster cluster) {
    var when = request.when();
    boolean replacedEarlier = kind == Kind.UNIQUE_PORT && own.openedUs() < when.fromUs();
    return logins.stream()
        .anyMatch(
            other ->
                !other.equals(own)
                    && !(replacedEarlier && other.mintedUs() < own.mintedUs())
                    && other.mayBeOpen().extendedBy(Times.LINE_CACHE).overlaps(when)
                    && !(other.byAge(cluster.run, when) instanceof Duty.Deny)
                    && cluster.deadlineUs(request, other.revocation().savedUs()) >= when.fromUs());
  }

  /** Whether another login may have been revoked, so that a denial says nothing about this one. */
  boolean mayBeBarredByOther(Login own, Span when) {
    return mayBeBarred.overlap(when)
        && logins.stream()
            .anyMatch(other -> !other.equals(own) && other.revocation().mayApply(when));
  }

  Stream<String> describe(Span when) {
    return logins.stream()
        .sorted(Comparator.comparingLong(login -> Math.abs(login.mayOpenUs() - when.fromUs())))
        .limit(6)
        .map(login -> kind + " line: " + login);
  }
}
