package latchkey.server.login;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import latchkey.feed.Eras;
import latchkey.feed.View;
import latchkey.model.Names;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.credentials.SignIn;
import latchkey.model.credentials.Token;
import latchkey.model.estate.Device;
import latchkey.model.layout.Drains;
import latchkey.model.layout.Layout;
import latchkey.model.marks.Minted;
import latchkey.model.marks.Subject;
import latchkey.model.names.LoginName;
import latchkey.runtime.HogsFirst;
import latchkey.server.Core;
import latchkey.server.Stake;
import latchkey.server.Turns;
import latchkey.store.StoreCommand;
import latchkey.store.tokens.Deposit;
import latchkey.store.tokens.Issued;
import latchkey.store.tokens.MintGate;
import latchkey.store.tokens.StandIn;
import latchkey.wire.Bytes;
import org.jspecify.annotations.Nullable;

/** Mints tokens, in the device's home shard. Any thread may call it. */
public final class Mints {
  /**
   * A token that its shard has committed, and the name to log in with.
   *
   * @param standingUser the name that takes every token of its principal. A stand-in's token works
   *     under no such name, so then this is its own
   * @param standIn the region that keeps the token in place of the device's own, or empty
   */
  public record MintedToken(
      Token token, String id, String user, long expiresAtMs, String standingUser, String standIn) {}

  private static final long TIMEOUT_MS = 2500;

  /** Wrapped already, or a future would wrap each refusal of a flood and trace its stack. */
  private final CompletionException shed = new CompletionException(new Refused(Refusal.OVERLOADED));

  private final Core core;
  private final HogsFirst throttle;
  private final Naming naming;
  private final StandIns standIns;
  private final MintWays ways;

  public Mints(Core core) {
    this.core = core;
    naming = new Naming(core);
    standIns = new StandIns(core);
    ways = new MintWays(core);
    throttle = core.pressure.mintThrottle(MintGate.LIMITS);
  }

  public MintWays ways() {
    return ways;
  }

  public CompletableFuture<MintedToken> mint(String credential, String device, String source) {
    return mint(credential, device, false, source, MintWays.ANY_THREAD);
  }

  /**
   * Whatever does not need the loop runs on the caller's {@code thread}. With {@code mayStandIn},
   * this region keeps the token if the device's own does not answer.
   */
  public CompletableFuture<MintedToken> mint(
      String credential, String device, boolean mayStandIn, String source, Executor thread) {
    SignIn signIn = SignIn.verifyEitherKind(credential, core.keyring).orElse(null);
    String name = Names.fold(device);
    String[] fields = {
      "sign_in",
      signIn == null ? "" : signIn.subject().id(),
      "device",
      name,
      "source",
      source,
      "emergency",
      signIn != null && signIn.isForAnEmergency() ? "true" : ""
    };
    if (signIn == null) {
      core.auditRefusal(Refusal.BAD_SIGN_IN, "mint", fields);
      return failedFuture(new CompletionException(new Refused(Refusal.BAD_SIGN_IN)));
    }
    var request =
        new Request(signIn, name, mayStandIn && !signIn.isForAnEmergency(), fields, thread);
    return request
        .inTurn()
        .thenCompose(issue -> issue.recorded().thenApply(_ -> issue.token()))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                request.failed(Refused.reasonOf(failure));
              }
            });
  }

  /** The region that the device needs, if that is one for which this region could stand in. */
  public Optional<String> otherRegionOf(String device) {
    Layout layout = core.around.layout();
    return Optional.ofNullable(core.view().estate().devices().get(Names.fold(device)))
        .flatMap(standIns::otherRegionOf)
        .map(layout::nameOf);
  }

  /**
   * The shard's marks may be newer than this server's, so its word is taken. Only a notice that has
   * come ahead of both is newer still.
   */
  private LoginName standingName(LoginName offered, Issued issued, Device device) {
    boolean mayBeRetired = offered.isPlain() && device.platform().looksUpBeforeLogin();
    if (!offered.isOfASignIn() && !mayBeRetired) {
      return offered;
    }
    String principal = offered.principal();
    if (issued.standing().isEmpty() || core.foresight.retiresTheStandingName(offered, device)) {
      return core.knowledge().forLogins().names().standingName(principal, device.name());
    }
    return new LoginName(principal, issued.standing().get().number());
  }

  /** A token that may be revealed once its record is safe (P13). */
  private record Issue(MintedToken token, CompletableFuture<?> recorded) {}

  /** Each attempt has a token of its own, and only the one that was answered is revealed. */
  private final class Request {
    final SignIn signIn;
    final String deviceName;
    final String[] fields;
    final Executor thread;
    final boolean mayStandIn;
    final long serial;
    Optional<StandIn> standIn = Optional.empty();
    long latestMs;
    @Nullable Token token;
    volatile boolean wasSent;

    /** The record that its attempts carried, if any did. */
    Bytes deposit = Deposit.NO_RECORD;

    Request(
        SignIn signIn, String deviceName, boolean mayStandIn, String[] fields, Executor thread) {
      this.mayStandIn = mayStandIn;
      this.thread = thread;
      this.signIn = signIn;
      this.deviceName = deviceName;
      this.fields = fields;
      // The layout will also choose its home, so no earlier home gets a token with this stamp.
      Drains drains = core.around.layout().drains();
      Device device =
          drains.all().isEmpty() ? null : core.view().estate().devices().get(deviceName);
      int splits = device == null ? 0 : drains.splitsOf(device.region());
      serial =
          Minted.serialFor(
              signIn, deviceName, Minted.stamped(core.around.random().nextLong(), splits));
    }

    /** A mint is where new load is chosen, so this is where an overload is turned away (P14). */
    CompletableFuture<Issue> inTurn() {
      CompletableFuture<Boolean> turn = throttle.enter(signIn.principal());
      return turn.thenComposeAsync(
          admitted -> {
            if (!admitted) {
              return failedFuture(shed);
            }
            latestMs = core.loop.monotonicMs() + Core.HOLD_MS + TIMEOUT_MS;
            return underALease();
          },
          turn.isDone() ? Runnable::run : thread);
    }

    CompletableFuture<Issue> underALease() {
      core.requireRoom();
      return core.emergency
          .requireLeaseFor(signIn, Core.HOLD_MS)
          .thenRun(this::checkAnyEmergency)
          .thenCompose(
              _ ->
                  core.foresight.outwaitDoubts(
                      signIn.principal(), deviceName, latestMs - TIMEOUT_MS))
          .thenCompose(_ -> core.reach(signIn.epoch()))
          .thenCompose(_ -> standIns.choose(signIn, deviceName, mayStandIn))
          .thenAccept(chosen -> standIn = chosen)
          .thenCompose(
              _ ->
                  naming.retrying(
                      estate -> estate.devices().get(deviceName),
                      Math.min(latestMs, core.loop.monotonicMs() + TIMEOUT_MS),
                      this::atItsHome));
    }

    /** Before any wait for another region, which a cut would make long. */
    void checkAnyEmergency() {
      if (signIn.isForAnEmergency()) {
        new EmergencyMint(core, signIn, deviceName).check();
      }
    }

    CompletableFuture<Issue> atItsHome() {
      checkAnyEmergency();
      core.localLocks().checkClear(signIn.principal(), deviceName);
      Refusal refusal = core.againstAMint(signIn);
      if (refusal == null && !signIn.isForAnEmergency()) {
        core.foresight.checkMint(signIn.principal(), deviceName);
      }
      View view = core.view();
      Device device = view.estate().devices().get(deviceName);
      if (refusal != null || device == null) {
        throw new Refused(refusal != null ? refusal : Refusal.NO_ROLE);
      }
      if (Eras.of(signIn.epoch()) > Eras.of(view.index())) {
        // The token would die as soon as that era got here.
        throw new Refused(
            Refusal.NO_LEASE,
            "This sign-in is from after a restore that this region has yet to hear of. Try again, or sign in here with a job's key.");
      }
      Layout layout = core.around.layout();
      Layout.Shard home =
          standIn.isEmpty()
              ? layout.homeOf(device)
              : layout.homeIn(standIn.get().region(), deviceName);
      long deadlineMs = Math.min(core.loop.monotonicMs() + TIMEOUT_MS, latestMs);
      String id = id();
      String[] record = Core.withOutcome("ok", fields, List.of("token", id));
      Depositor depositor = core.depositors.of(home);
      return ways.send(
              home,
              thread,
              shard ->
                  shard.prepare(
                      core.knowledge().indexFor(signIn.principal(), deviceName),
                      () -> attemptAt(home, depositor.recordOf("mint", record)),
                      Issued.class,
                      Turns.Rank.MINT.place(),
                      deadlineMs))
          .whenComplete((_, failure) -> wasSent |= !Refused.isUnsent(failure))
          .thenApplyAsync(
              issued -> {
                var name = new LoginName(signIn.principal(), issued.number());
                String user = core.userNames.spell(name, device.platform());
                boolean isNear = home.region() == layout.indexOf(core.around.self().region());
                if (isNear) {
                  core.foresight.checkOffer(
                      name, new Minted(signIn, deviceName, serial, view.index()), device);
                }
                LoginName standing =
                    standIn.isPresent() || signIn.isForAnEmergency()
                        ? name
                        : standingName(name, issued, device);
                CompletableFuture<?> kept =
                    Stake.GRANT.record(core, issued.deposited(), "mint", record);
                return new Issue(
                    new MintedToken(
                        requireNonNull(token),
                        id,
                        user,
                        issued.expiresAtMs(),
                        core.userNames.spell(standing, device.platform()),
                        standIn.map(it -> layout.nameOf(it.region())).orElse("")),
                    issued.deposited()
                        ? depositor.settleAfter(StoreCommand.Mint.depositId(serial), kept)
                        : kept);
              },
              thread);
    }

    /** If the shard may have minted, its record may say {@code ok}. This one then names it. */
    void failed(Refusal why) {
      String[] all = fields;
      if (token != null && why.undecided() && why != Refusal.OVERLOADED) {
        standIns.suspect(token.shard());
        if (wasSent) {
          core.depositors
              .of(token.shard())
              .failed(StoreCommand.Mint.depositId(serial), deposit, why);
        }
        all = Stream.concat(Stream.of(fields), Stream.of("token", id())).toArray(String[]::new);
      }
      core.auditRefusal(Optional.of(signIn), why, "mint", all);
    }

    String id() {
      return new Subject(Subject.Kind.TOKEN, signIn.principal(), deviceName, serial).id();
    }

    StoreCommand.Mint attemptAt(Layout.Shard home, Bytes record) {
      deposit = record.equals(Deposit.NO_RECORD) ? deposit : record;
      token = Token.generate(home, signIn.isForAnEmergency(), core.around.random());
      return new StoreCommand.Mint(
          token.hash(),
          serial,
          signIn,
          deviceName,
          core.settings.tokenLifetime().toMillis(),
          record,
          standIn);
    }
  }
}
