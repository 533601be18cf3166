package latchkey.server.api;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import latchkey.api.LoginsReply;
import latchkey.feed.View;
import latchkey.model.Refusal;
import latchkey.model.credentials.SignIn;
import latchkey.model.platforms.Line;
import latchkey.model.platforms.LineKind;
import latchkey.server.admin.RevokedShells;
import latchkey.server.admin.Roster;
import latchkey.store.logins.Login;
import latchkey.store.logins.LoginPage;
import latchkey.store.logins.Scope;
import latchkey.store.logins.Seen;
import latchkey.store.logins.UnnamedRow;
import latchkey.store.logins.Whereabouts;
import org.jspecify.annotations.Nullable;

/** Puts the shards' logins into the API's words. */
record LoginPicture(View view) {
  LoginsReply of(Roster.Page page) {
    var logins = new ArrayList<LoginsReply.Login>();
    var unnamed = new ArrayList<LoginsReply.Unnamed>();
    for (Roster.Part part : page.parts()) {
      part.page().logins().forEach(listed -> logins.add(of(listed, part.region())));
      part.page().unnamed().forEach(row -> unnamed.add(of(row, part.region())));
      for (Line bar : part.page().bars()) {
        var row =
            new UnnamedRow(
                bar,
                Scope.LINE,
                0,
                true,
                false,
                Seen.everythingBefore(0),
                Whereabouts.UNKNOWN,
                false,
                List.of());
        unnamed.add(of(row, part.region()));
      }
    }
    return new LoginsReply(
        logins,
        unnamed.stream().filter(it -> it.state().equals("barred")).map(it -> it.line()).toList(),
        List.copyOf(page.unanswered()),
        LineSpecs.orAbsent(page.next()),
        unnamed,
        view.drains().all().stream()
            .filter(it -> it.isLost() && it.steps() == 0)
            .map(it -> it.plan().name())
            .toList());
  }

  private LoginsReply.Unnamed of(UnnamedRow row, String region) {
    return new LoginsReply.Unnamed(
        LineSpecs.of(row.line(), row.scope(), row.seen(), view),
        region,
        !row.revoked() ? "open" : row.unasked() ? "unstoppable" : "barred",
        row.shells() == 0 ? null : row.shells(),
        LineSpecs.orAbsent(row.where().address()),
        LineSpecs.orAbsent(row.where().formerAddress()),
        presentDevice(row.line()),
        stopsAClose(row.revoked(), row.line()));
  }

  private LoginsReply.Login of(LoginPage.Listed listed, String region) {
    Login login = listed.login();
    SignIn signIn = login.token().signIn();
    return new LoginsReply.Login(
        LineSpecs.of(login.line(), Scope.LINE, listed.seen(), view),
        region,
        state(listed),
        Instant.ofEpochMilli(login.openedAtMs()).toString(),
        Instant.ofEpochMilli(login.expiresAtMs()).toString(),
        login.token().subject().id(),
        signIn.subject().id(),
        signIn.keyId(),
        login.line().isOverRadius()
            && view.estate().recipientFor(login.line(), view.level()) != null,
        listed.shells() == 0 ? null : listed.shells(),
        LineSpecs.orAbsent(listed.where().address()),
        LineSpecs.orAbsent(listed.where().formerAddress()),
        presentDevice(login.line()),
        stopsAClose(listed.revoked(), login.line()));
  }

  private @Nullable Boolean stopsAClose(boolean revoked, Line line) {
    return (revoked && RevokedShells.stopsACloseOn(line, view)) ? true : null;
  }

  private @Nullable String presentDevice(Line line) {
    String name = view.estate().underItsPresentRecord(line).device();
    return name.equals(line.device()) ? null : name;
  }

  private static String state(LoginPage.Listed listed) {
    if (listed.revoked()) {
      return listed.login().line().kind() == LineKind.UNASKED ? "unstoppable" : "revoked";
    }
    if (listed.lineRefusal().equals(Optional.of(Refusal.BARRED))) {
      return "barred";
    }
    return listed.login().expiresAtMs() <= listed.seen().atMs() ? "expired" : "live";
  }
}
