package latchkey.server.disconnect;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import latchkey.model.Line;
import latchkey.model.Marks;
import latchkey.model.RadiusSession;
import latchkey.store.Login;
import latchkey.store.LoginPage;
import latchkey.store.shells.Seen;
import latchkey.store.shells.ShellListing;

/**
 * Revoked RADIUS shells that one Disconnect-Request can end.
 *
 * @param besideGoodLogins a request for the whole line may end a good shell too
 * @param shells how many the line counts
 * @param marked a mark is meant for them, and they are not revoked merely for being inherited
 */
record Due(Key key, Seen seen, boolean besideGoodLogins, int shells, boolean marked) {
  /**
   * An heir's copy of a login is on another line, since it may be on another box.
   *
   * @param token the id of the login's token, or empty for logins that have lost their names
   * @param session its Acct-Session-Id, or empty for every shell on the line
   */
  record Key(Line line, String token, String session) {}

  /** The page lists only what is revoked. */
  static List<Due> allIn(LoginPage page, Marks marks) {
    var all = new ArrayList<Due>();
    for (LoginPage.Listed listed : page.logins()) {
      Login login = listed.login();
      boolean beside = listed.lineRefusal().isEmpty();
      boolean marked = marks.names(login.token());
      Stream.concat(Stream.of(login.task()), listed.otherTasks().stream())
          .map(task -> RadiusSession.idIn(task, login.token()))
          // A stop is surely this login's only if it named the session.
          .filter(session -> session.isEmpty() || !login.stopped())
          .map(session -> new Key(login.line(), login.token().subject().id(), session))
          .forEach(key -> all.add(new Due(key, listed.seen(), beside, listed.shells(), marked)));
    }
    page.unnamed().stream()
        .filter(ShellListing.UnnamedRow::hitWhileOpen)
        .forEach(
            row ->
                all.add(
                    new Due(new Key(row.line(), "", ""), row.seen(), true, row.shells(), true)));
    return all.stream().filter(due -> due.key().line().isOverRadius()).toList();
  }
}
