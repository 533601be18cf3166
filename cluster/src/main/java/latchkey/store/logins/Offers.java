package latchkey.store.logins;

import static java.util.Objects.requireNonNullElse;

import java.util.function.Consumer;
import latchkey.feed.ServiceRules;
import latchkey.feed.View;
import latchkey.model.estate.Device;
import latchkey.model.marks.Minted;
import latchkey.model.names.LoginName;
import latchkey.model.platforms.Line;
import latchkey.model.platforms.LineKind;
import latchkey.model.platforms.Platform;
import latchkey.wire.Feature;
import org.jspecify.annotations.Nullable;

/** Which name a mint offers, where that depends on what the device has seen before. */
public record Offers(EntryTable table, View view) {
  /** Counts the name as given, to a token that lasts this long. */
  public LoginName nameFor(Minted token, Device device, long nowMs, long lifetimeMs) {
    if (view.names().needsItsOwnName(token)) {
      return LoginName.ofToken(token.signIn(), token.serial());
    }
    LoginName name =
        choose(token, device, nowMs, given -> table.put(given, EntryTable.Shelf.NEEDED));
    if (hasSpares(name, device)) {
      new SpareNames(table, view, nowMs).claim(token, name, lifetimeMs);
    }
    return name;
  }

  /** A name that the next token will work under. It needs that token, so it does not count yet. */
  public LoginName nameToAdvise(Minted token, Device device, long nowMs) {
    return choose(token, device, nowMs, _ -> {});
  }

  private LoginName choose(Minted token, Device device, long nowMs, Consumer<NamesGiven> count) {
    Platform platform = device.platform();
    String principal = token.signIn().principal();
    RadiusHost host = mayBeAStockSshd(device) ? hostOf(token.device()) : null;
    if (host != null && host.onlyPlain()) {
      return new LoginName(principal, 0);
    }
    LoginName name = view.names().offered(token, platform);
    if (token.signIn().isForAnEmergency()
        || ServiceRules.isAPasswords(token.signIn(), view.estate())) {
      return name;
    }
    if (name.isOfASignIn()
        && platform.equals(Platform.NXOS)
        && !fits(name, token.device(), nowMs, count)) {
      name = view.names().standingName(principal, token.device());
    }
    if (name.isPlain()
        && platform.lineKind() == LineKind.SHARED
        && MissedShells.barAny(principal, token.device(), table, view, nowMs)) {
      name = view.names().taggedStandingName(principal, token.device());
    }
    return hasSpares(name, device)
        ? new SpareNames(table, view, nowMs).choose(token, name, !mayTakeOnlyPlainNames(device))
        : name;
  }

  private boolean hasSpares(LoginName name, Device device) {
    return !name.isOfASignIn()
        && device.platform().lineKind() == LineKind.SHARED
        && Feature.SPARE_NAMES.isOnAt(view.level());
  }

  /** A host that has only ever used RADIUS, or may be about to, has no account for a spare name. */
  private boolean mayTakeOnlyPlainNames(Device device) {
    RadiusHost host = hostOf(device.name());
    return host == null ? mayBeAStockSshd(device) : host.onlyPlain();
  }

  /**
   * A good token has come on this line of this record. A host that has ever used TACACS+ is not
   * offered the plain name again, since a retired one would be refused there.
   */
  public void attempted(Line line, Device device) {
    if (!device.platform().looksUpBeforeLogin()) {
      return;
    }
    RadiusHost known = hostOf(device.name());
    boolean onlyPlain = line.isOverRadius() && line.number() == 0 && device.prefix().isHost();
    if (known == null || (known.onlyPlain() && !onlyPlain)) {
      table.put(
          new RadiusHost(RadiusHost.lineOf(device.name()), onlyPlain), EntryTable.Shelf.NEEDED);
    }
  }

  /** The device is known to have used TACACS+ before the upgrade. */
  public void usedTacacs(String name) {
    Device device = view.estate().devices().get(name);
    if (device != null && device.platform().looksUpBeforeLogin()) {
      table.put(new RadiusHost(RadiusHost.lineOf(name), false), EntryTable.Shelf.NEEDED);
    }
  }

  /** Whether its record is as the manual of 0.4.0 had it, before there was {@code linux-radius}. */
  private static boolean mayBeAStockSshd(Device device) {
    return device.platform().looksUpBeforeLogin()
        && !device.requiresMessageAuthenticator()
        && !device.hasAnUpstream();
  }

  private @Nullable RadiusHost hostOf(String device) {
    return table.get(RadiusHost.class, RadiusHost.lineOf(device));
  }

  /** NX-OS keeps an account for each name for a while, and its limit is unknown. */
  private boolean fits(LoginName name, String device, long nowMs, Consumer<NamesGiven> count) {
    NamesGiven none = NamesGiven.none(device, name.principal());
    NamesGiven before = requireNonNullElse(table.get(NamesGiven.class, none.line()), none);
    NamesGiven after = before.with(name, nowMs);
    if (after != null && !after.equals(before)) {
      count.accept(after);
    }
    return after != null;
  }
}
