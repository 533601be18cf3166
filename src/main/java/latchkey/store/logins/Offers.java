package latchkey.store.logins;

import static java.util.Objects.requireNonNullElse;

import latchkey.feed.View;
import latchkey.model.Device;
import latchkey.model.Line;
import latchkey.model.LoginName;
import latchkey.model.Minted;
import latchkey.model.Platform;

/** Which name a mint offers, where that depends on what the device has seen before. */
public record Offers(EntryTable table, View view) {
  /** Counts the name as given. */
  public LoginName nameFor(Minted token, Platform platform, long nowMs) {
    String principal = token.signIn().principal();
    if (platform.looksUpBeforeLogin()
        && table.get(RadiusHost.class, RadiusHost.named(token.device()).line()) != null) {
      return new LoginName(principal, 0);
    }
    LoginName name = view.names().offered(token, platform);
    return name.isOfASignIn()
            && platform.equals(Platform.NXOS)
            && !fits(name, token.device(), nowMs)
        ? view.names().standingName(principal, token.device())
        : name;
  }

  /** A good token has come on this line of this record. */
  public void attempted(Line line, Device device) {
    if (!device.platform().looksUpBeforeLogin()) {
      return;
    }
    if (line.isOverRadius() && device.prefix().isHost()) {
      table.put(RadiusHost.named(device.name()), EntryTable.Shelf.NEEDED);
    } else {
      table.remove(RadiusHost.named(device.name()));
    }
  }

  /** NX-OS keeps an account for each name for a while, and its limit is unknown. */
  private boolean fits(LoginName name, String device, long nowMs) {
    NamesGiven none = NamesGiven.none(device, name.principal());
    NamesGiven before = requireNonNullElse(table.get(NamesGiven.class, none.line()), none);
    NamesGiven after = before.with(name, nowMs);
    if (after != null && !after.equals(before)) {
      table.put(after, EntryTable.Shelf.NEEDED);
    }
    return after != null;
  }
}
