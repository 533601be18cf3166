package latchkey.store.logins;

import java.util.List;
import latchkey.model.estate.Device;
import latchkey.model.marks.Minted;
import latchkey.model.names.LoginName;
import latchkey.model.platforms.Line;
import latchkey.model.platforms.LineKind;

/** The names that a stand-in offers. An emergency's are noted in the same way. */
public record StandInOffers(LoginBook book, long nowMs) {
  /** No line of a device's has a port and is shared. */
  private static final String PORT = "offered";

  public LoginName nameFor(Minted token, Device device, int region) {
    Judge judge = book.judge(nowMs);
    if (!device.platform().mayAskAboutCommands()) {
      return judge.view().names().offered(token, device.platform());
    }
    return noted(judge.view().names().signInName(token).heldIn(region), token, device);
  }

  /** A device that looks users up will ask about the name before it has a login. */
  LoginName noted(LoginName name, Minted token, Device device) {
    if (device.platform().looksUpBeforeLogin() && !name.isPlain()) {
      Judge judge = book.judge(nowMs);
      // Such a row gives no rights, is never listed, and is dropped after a token's lifetime.
      var terms = new Row.Terms(token.mintIndex(), nowMs, nowMs, 0, Row.Past.NONE, "");
      LineLog log = book.logOf(lineOf(device.name(), name), judge);
      book.keep(log.with(List.of(Row.of(token, terms).asStopped()), log.sessions()), nowMs);
    }
    return name;
  }

  /** Whether the line's name was noted, and has not been retired since. */
  public boolean has(Line line) {
    LineLog log = book.table().get(LineLog.class, lineOf(line.device(), line.loginName()));
    return log != null && !book.judge(nowMs).fate(log, log.rows().getFirst()).isDead();
  }

  private static Line lineOf(String device, LoginName name) {
    return new Line(device, name.principal(), "", PORT, LineKind.SHARED, name.number(), "");
  }
}
