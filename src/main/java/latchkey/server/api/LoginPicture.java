package latchkey.server.api;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import latchkey.api.LineSpec;
import latchkey.api.LoginsReply;
import latchkey.model.Device;
import latchkey.model.Estate;
import latchkey.model.Line;
import latchkey.model.LineKind;
import latchkey.model.Refusal;
import latchkey.model.SignIn;
import latchkey.model.Subject;
import latchkey.server.Roster;
import latchkey.store.Login;
import latchkey.store.LoginPage;
import org.jspecify.annotations.Nullable;

/** Puts the shards' logins into the API's words. */
record LoginPicture(Estate estate) {
  LoginsReply of(Roster.Page page) {
    var logins = new ArrayList<LoginsReply.Login>();
    var bars = new ArrayList<LineSpec>();
    for (Roster.Part part : page.parts()) {
      part.page().logins().forEach(listed -> logins.add(of(listed, part.region())));
      part.page().bars().forEach(line -> bars.add(of(line)));
    }
    return new LoginsReply(logins, bars, List.copyOf(page.unanswered()), orAbsent(page.next()));
  }

  static LineSpec of(Line line) {
    return new LineSpec(
        line.device(),
        line.user(),
        line.isOverRadius() ? "radius" : "tacacs",
        orAbsent(line.remoteAddress()),
        orAbsent(line.devicePort()));
  }

  private LoginsReply.Login of(LoginPage.Listed listed, String region) {
    Login login = listed.login();
    SignIn signIn = login.token().signIn();
    Device device = estate.devices().get(login.line().device());
    return new LoginsReply.Login(
        of(login.line()),
        region,
        state(listed),
        Instant.ofEpochMilli(login.openedAtMs()).toString(),
        Instant.ofEpochMilli(login.expiresAtMs()).toString(),
        login.token().subject().id(),
        signIn.subject().id(),
        signIn.keySerial() == 0 ? null : Subject.key(signIn.principal(), signIn.keySerial()).id(),
        login.line().isOverRadius() && device != null && device.takesDisconnects());
  }

  private static String state(LoginPage.Listed listed) {
    if (listed.revoked()) {
      return listed.login().line().kind() == LineKind.UNASKED ? "unstoppable" : "revoked";
    }
    return listed.lineRefusal().equals(Optional.of(Refusal.BARRED)) ? "barred" : "live";
  }

  private static @Nullable String orAbsent(String text) {
    return text.isEmpty() ? null : text;
  }
}
