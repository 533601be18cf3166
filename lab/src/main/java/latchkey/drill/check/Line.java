package latchkey.drill.check;

import latchkey.drill.history.Run;
import latchkey.drill.history.Session;

/**
 * All that a device's requests say about which login they belong to. Each of a principal's login
 * names has lines of its own.
 */
record Line(Kind kind, int device, int principal, String user, String remoteAddress, String port) {
  /** How a platform's requests are matched to logins. */
  enum Kind {
    /** By a port that one login has at a time. */
    UNIQUE_PORT,
    /** By name and remote address, so a permit for one login is a permit for all. */
    SHARED,
    /** On a device that never asks per command, so that no denial would stop a shell. */
    UNASKED
  }

  static Line of(Run run, Session session) {
    if (session.protocol() == Session.Protocol.RADIUS) {
      return of(Kind.UNASKED, session, "", session.port());
    }
    return switch (run.devices().get(session.device()).platform()) {
      case "junos" -> of(Kind.UNASKED, session, "", "");
      case "ios" -> of(Kind.UNIQUE_PORT, session, session.remoteAddress(), session.port());
      case "linux" -> of(Kind.SHARED, session, "", "");
      default -> of(Kind.SHARED, session, session.remoteAddress(), "");
    };
  }

  private static Line of(Kind kind, Session session, String remoteAddress, String port) {
    return new Line(
        kind, session.device(), session.principal(), session.user(), remoteAddress, port);
  }
}
