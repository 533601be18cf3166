package latchkey.server;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import latchkey.feed.View;
import latchkey.model.Device;
import latchkey.model.LoginName;
import latchkey.model.Names;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.SignIn;
import latchkey.model.Subject;
import latchkey.model.Token;
import latchkey.runtime.Throttle;
import latchkey.store.Issued;
import latchkey.store.MintGate;
import latchkey.store.StoreCommand;
import org.jspecify.annotations.Nullable;

/** Mints tokens, in the device's home shard. Any thread may call it. */
public final class Mints {
  /** A token that its shard has committed, and the name to log in with. */
  public record MintedToken(Token token, String id, String user, long expiresAtMs) {}

  private static final long TIMEOUT_MS = 2500;

  private final Core core;
  private final Throttle throttle;
  private final Naming naming;

  Mints(Core core) {
    this.core = core;
    naming = new Naming(core);
    throttle = core.pressure.regionalThrottle(MintGate.LIMITS);
  }

  public CompletableFuture<MintedToken> mint(String credential, String device, String source) {
    Optional<SignIn> signIn = SignIn.verify(credential, core.keyring);
    String name = Names.fold(device);
    return core.audited(
        signIn
            .map(known -> inTurn(known, name))
            .orElseGet(() -> failedFuture(new Refused(Refusal.BAD_SIGN_IN))),
        _ -> Stake.GRANT,
        "mint",
        minted -> List.of("token", minted.id()),
        "sign_in",
        signIn.map(known -> known.subject().id()).orElse(""),
        "device",
        name,
        "source",
        source);
  }

  /** A mint is where new load is chosen, so this is where an overload is turned away (P14). */
  private CompletableFuture<MintedToken> inTurn(SignIn signIn, String deviceName) {
    return throttle
        .enter(signIn.principal())
        .thenCompose(
            admitted -> {
              if (!admitted) {
                return failedFuture(new Refused(Refusal.OVERLOADED));
              }
              long latestMs = core.loop.monotonicMs() + Core.HOLD_MS + TIMEOUT_MS;
              return core.turns.call(Turns.Rank.MINT, () -> mint(signIn, deviceName, latestMs));
            });
  }

  private CompletableFuture<MintedToken> mint(SignIn signIn, String deviceName, long latestMs) {
    core.requireRoom();
    return core.lease
        .require(Core.HOLD_MS)
        .thenCompose(_ -> core.reach(signIn.epoch()))
        .thenCompose(
            _ ->
                naming.retrying(
                    estate -> estate.devices().get(deviceName),
                    Math.min(latestMs, core.loop.monotonicMs() + TIMEOUT_MS),
                    () -> atItsHome(signIn, deviceName, latestMs)));
  }

  private CompletableFuture<MintedToken> atItsHome(
      SignIn signIn, String deviceName, long latestMs) {
    View view = core.view();
    Refusal refusal = view.marks().againstUse(signIn, core.lease.timeMs());
    Device device = view.estate().devices().get(deviceName);
    if (refusal != null || device == null) {
      throw new Refused(refusal != null ? refusal : Refusal.NO_ROLE);
    }
    var attempts = new Attempts(signIn, device);
    long leftMs = Math.min(TIMEOUT_MS, latestMs - core.loop.monotonicMs());
    return core.homeOf(device)
        .decide(view.index(), attempts::next, Issued.class, leftMs)
        .thenApply(attempts::last);
  }

  /** Each attempt has a token of its own, and only the one that was answered is revealed. */
  private final class Attempts {
    final SignIn signIn;
    final Device device;
    final long serial = core.around.random().nextLong();
    @Nullable Token token;

    Attempts(SignIn signIn, Device device) {
      this.signIn = signIn;
      this.device = device;
    }

    StoreCommand.Mint next() {
      token = Token.generate(core.around.layout().homeOf(device), core.around.random());
      return new StoreCommand.Mint(
          token.hash(), serial, signIn, device.name(), core.settings.tokenLifetime().toMillis());
    }

    MintedToken last(Issued issued) {
      var subject = new Subject(Subject.Kind.TOKEN, signIn.principal(), device.name(), serial);
      return new MintedToken(
          requireNonNull(token),
          subject.id(),
          core.spell(new LoginName(signIn.principal(), issued.number()), device.platform()),
          issued.expiresAtMs());
    }
  }
}
