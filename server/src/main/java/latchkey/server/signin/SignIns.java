package latchkey.server.signin;

import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import latchkey.directory.CodeSteps;
import latchkey.directory.Majority;
import latchkey.directory.Proposal;
import latchkey.feed.Knowledge;
import latchkey.feed.View;
import latchkey.model.Digest;
import latchkey.model.Names;
import latchkey.model.Prefix;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.Settings;
import latchkey.model.credentials.JobKey;
import latchkey.model.credentials.Keyring;
import latchkey.model.credentials.Passwords;
import latchkey.model.credentials.SignIn;
import latchkey.model.credentials.Totp;
import latchkey.model.estate.Account;
import latchkey.model.estate.Enrolment;
import latchkey.model.policy.Need;
import latchkey.runtime.Throttle;
import latchkey.server.Core;
import latchkey.server.Stake;
import latchkey.server.admin.LastAdmin;
import latchkey.wire.Feature;
import org.jspecify.annotations.Nullable;

/** Turns a password and a code, or a job's key, into a sign-in (P3, P4). Any thread may call it. */
public final class SignIns {
  /** The credential is a secret. */
  public record SignedIn(String credential, SignIn signIn) {
    @Override
    public String toString() {
      return signIn.subject().id();
    }
  }

  private static final String WRONG_OR_LOCKED =
      "The user, password or code is wrong, the code was used already, or the user is locked."
          + " Check them, and try a new code. Several wrong codes lock a user: wait, or ask an admin.";

  /** Only a right password gets as far as spending, so every such refusal says the same. */
  private static final String MAY_BE_SPENT =
      "This region cannot reach a directory majority. The code may be spent, so use the next one.";

  private static final String INSTEAD_OF_A_CODE =
      " No code signs in here meanwhile. Sign in at a server of another region, or use a sign-in or a job's key that you already have."
          + " If you have an emergency key, run: latchkey login USER --emergency --ssh-key FILE."
          + " With an admin's, latchkey lock --here shuts somebody out of this region.";

  /** A few seconds of hashing may wait. It is the first work to be held back in an overload. */
  private static final Throttle.Limits HASHING = new Throttle.Limits(4, 256, 2, 5000, 3000);

  /** Hashing yields the CPU, so on a full machine it may outlast a client. */
  private static final long HASH_LIMIT_MS = 6000;

  private static final int DECOY_SECRET_BYTES = 20;

  private final Core core;
  private final Throttle hashes;
  private final Hashing passwords;
  private final LastAdmin lastAdmin;
  private final Enrolment decoy;

  public SignIns(Core core, Hashing passwords, LastAdmin lastAdmin) {
    this.lastAdmin = lastAdmin;
    this.core = core;
    hashes = core.pressure.throttle(HASHING);
    this.passwords = passwords;
    decoy = Enrolment.of(Passwords.DECOY, new byte[DECOY_SECRET_BYTES], core.keyring);
  }

  /**
   * From cached state, so that automation keeps working in a cut.
   *
   * @param place unless it is empty, a logout ends all that the key has made for that place
   */
  public CompletableFuture<SignedIn> withKey(String key, String place, String source) {
    Optional<JobKey> parsed = JobKey.parse(key);
    String job = parsed.map(it -> it.subject().principal()).orElse("");
    long deadlineMs = core.loop.monotonicMs() + Core.HOLD_MS;
    return issued(
        core.loop
            .call(() -> core.lease.requireAtAnyLevel(Core.HOLD_MS))
            .thenCompose(_ -> core.foresight.outwaitDoubts(job, "", deadlineMs))
            .thenApply(_ -> trade(parsed, place, source))
            .thenCompose(signIn -> lastAdmin.checkClear(signIn.principal()).thenApply(_ -> signIn)),
        "key",
        parsed.map(known -> known.subject().id()).orElse(""),
        "source",
        source);
  }

  /**
   * A retry with the same request id and code gets the same sign-in, for two minutes. A refusal has
   * the true reason, and the caller may hear only {@link #asTold}.
   */
  public CompletableFuture<SignedIn> withCode(
      String user, String password, String code, String requestId, String source) {
    String name = Names.fold(user);

    return issued(
        core.loop.call(
            () -> {
              if (!Totp.isCode(code) || password.length() > Passwords.MAX_LENGTH) {
                throw new Refused(Refusal.BAD_CREDENTIALS);
              }
              return core.lease
                  .requireAtAnyLevel(Core.HOLD_MS)
                  .thenCompose(
                      _ ->
                          throttled(
                              Digest.of(source + ' ' + name),
                              () -> tryCode(name, password, code, requestId, source)));
            }),
        "user",
        core.userNames.loggable(name),
        "source",
        source);
  }

  /** Only a right password gets as far as a lock, so naming the lock would confirm a guess. */
  public static Refused asTold(Refused refused) {
    return switch (refused.refusal()) {
      case BAD_CREDENTIALS, CODE_LOCKED, LOCKED ->
          new Refused(Refusal.BAD_CREDENTIALS, WRONG_OR_LOCKED);
      case NO_MAJORITY -> new Refused(Refusal.NO_MAJORITY, MAY_BE_SPENT + INSTEAD_OF_A_CODE);
      case STALE -> new Refused(Refusal.STALE, refused.getMessage() + INSTEAD_OF_A_CODE);
      default -> refused;
    };
  }

  /** With no source, any address will do. */
  public SignIn trade(Optional<JobKey> parsed, @Nullable String source) {
    return trade(parsed, "", source);
  }

  private SignIn trade(Optional<JobKey> parsed, String place, @Nullable String source) {
    JobKey key = parsed.orElseThrow(() -> new Refused(Refusal.BAD_CREDENTIALS));
    Knowledge known = core.knowledge();
    View view = known.view();
    if (view.index() == 0) {
      // A new cluster's leases can come before its first admin does.
      throw new Refused(Refusal.NO_LEASE);
    }
    Account account = view.estate().accounts().get(key.subject().principal());
    if (account == null || account.isAService()) {
      throw new Refused(Refusal.BAD_CREDENTIALS);
    }
    long nowMs = core.lease.timeMs();
    long expiresAtMs =
        account
            .accept(key.stored(), source, nowMs)
            .limit(nowMs + core.settings.signInLifetime().toMillis());
    long epoch = known.epochFor(account.principal().name());
    long serial = core.around.random().nextLong();
    if (!place.isEmpty()) {
      if (!Feature.LOGOUT_BY_PLACE.isOnAt(view.level())) {
        throw Refused.invalid("'place' needs feature level 7. Run: latchkey upgrade");
      }
      serial = SignIn.serialAt(place, key.subject().serial(), serial);
      epoch = Math.max(epoch, known.outlook().marks().newestLogoutOf(account.principal().name()));
    }
    var signIn =
        new SignIn(
            account.principal().name(),
            serial,
            key.subject().serial(),
            epoch,
            expiresAtMs,
            view.saltAt(epoch));
    Refusal refusal = known.markOn(signIn);
    if (refusal != null) {
      throw new Refused(refusal);
    }
    return signIn;
  }

  /** Every "no" costs a guess, or the throttle would tell a right password from a wrong one. */
  CompletableFuture<SignIn> throttled(Digest guesser, Supplier<CompletableFuture<SignIn>> attempt) {
    return core.witness
        .countGuess(guesser, false)
        .thenCompose(
            _ ->
                attempt
                    .get()
                    .whenComplete(
                        (_, failure) -> {
                          Refused refused = failure == null ? null : Refused.in(failure);
                          if (refused == null || refused.refusal().undecided()) {
                            core.witness.countGuess(guesser, true);
                          }
                        }));
  }

  private CompletableFuture<SignIn> tryCode(
      String name, String password, String code, String requestId, String source) {
    Account account = core.view().estate().accounts().get(name);
    Optional<Enrolment> enrolment = account == null ? Optional.empty() : account.enrolment();
    String hash = enrolment.map(Enrolment::passwordHash).orElse(Passwords.DECOY);
    return matches(password, hash, source)
        .thenCompose(right -> spendIfClear(name, enrolment.filter(_ -> right), code, requestId));
  }

  CompletableFuture<Boolean> matches(String password, String hash, String source) {
    return offLoop(
        Prefix.senderOf(source), () -> Passwords.matches(password, hash, passwords.engine()));
  }

  /** {@code enrolment} is empty unless the password was right. */
  private CompletableFuture<SignIn> spendIfClear(
      String name, Optional<Enrolment> enrolment, String code, String requestId) {
    return core.directory
        .checkReach()
        .thenCompose(
            majority ->
                lastAdmin
                    .isKeptOut(name)
                    .thenCompose(
                        keptOut ->
                            enrolment.isEmpty() || keptOut
                                ? refuseAsSlowly(
                                    enrolment.isEmpty() ? Refusal.BAD_CREDENTIALS : Refusal.LOCKED,
                                    code,
                                    requestId,
                                    majority)
                                : spend(name, enrolment.get(), code, requestId, majority)));
  }

  /** Spends the code for nobody, so that neither time nor a cut shows the difference. */
  private CompletableFuture<SignIn> refuseAsSlowly(
      Refusal why, String code, String requestId, Majority majority) {
    return spend("", decoy, code, requestId, majority)
        .exceptionallyCompose(
            failure ->
                failedFuture(Refused.reasonOf(failure).undecided() ? failure : new Refused(why)));
  }

  /** Runs slow hashing on its own pool, in its sender's turn, and continues on the loop. */
  <T> CompletableFuture<T> offLoop(String sender, Supplier<T> hashing) {
    CompletableFuture<T> hashed =
        hashes
            .enter(sender)
            .thenCompose(
                admitted ->
                    admitted
                        ? CompletableFuture.supplyAsync(hashing, passwords.pool())
                            .whenComplete((_, _) -> hashes.leave())
                        : failedFuture(new Refused(Refusal.OVERLOADED)));
    return core.failingAfter(HASH_LIMIT_MS, Refusal.OVERLOADED, hashed)
        .whenCompleteAsync((_, _) -> {}, core.loop);
  }

  /** Right and wrong codes take the same path, so that only a commit tells them apart. */
  private CompletableFuture<SignIn> spend(
      String name, Enrolment enrolment, String code, String requestId, Majority majority) {
    byte[] secret =
        core.keyring
            .open(Keyring.Purpose.CODE_SECRET, enrolment.sealedCodeSecret())
            .orElseThrow(
                () -> new IllegalStateException("no key opens the code secret of " + name));
    Settings settings = core.settings;
    var terms =
        new Proposal.Terms(
            SignIn.serialFor(enrolment, core.around.random().nextLong()),
            settings.signInLifetime().toMillis(),
            settings.wrongCodeLimit(),
            settings.codeLockTime().toMillis());
    Digest attempt =
        Digest.of(String.join(" ", name, Long.toString(enrolment.version()), code, requestId));
    long[] matches = CodeSteps.matches(secret, code, majority.timeMs());
    var spend =
        new Proposal.SpendCode(
            name, enrolment.version(), attempt, matches, terms, Totp.fingerprint(secret));
    return fromTheDirectory(spend);
  }

  /** Call it on the loop. */
  CompletableFuture<SignIn> fromTheDirectory(Proposal spend) {
    return Refused.ifUndecided(core.directory.propose(spend, SignIn.class), Refusal.NO_MAJORITY);
  }

  CompletableFuture<SignedIn> issued(CompletableFuture<SignIn> result, String... fields) {
    return core.audited(
            result,
            this::stakeOf,
            "sign_in",
            signIn -> List.of("sign_in", signIn.subject().id()),
            fields)
        .thenApply(signIn -> new SignedIn(signIn.credential(core.keyring), signIn));
  }

  /** Whoever may revoke may need to while nothing can be recorded. */
  private Stake stakeOf(SignIn signIn) {
    return core.knowledge().authorityOf(signIn).meets(Need.REVOKE) ? Stake.RESCUE : Stake.GRANT;
  }
}
