package latchkey.server.signin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import latchkey.feed.Knowledge;
import latchkey.model.Digest;
import latchkey.model.Names;
import latchkey.model.Prefix;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.Standing;
import latchkey.model.credentials.Passwords;
import latchkey.model.credentials.SignIn;
import latchkey.model.credentials.SshSignature;
import latchkey.model.estate.Account;
import latchkey.model.estate.Enrolment;
import latchkey.server.Core;
import latchkey.server.Stake;
import latchkey.server.lease.ConfirmationAge;
import latchkey.server.signin.SignIns.SignedIn;
import latchkey.store.witness.KeptExtension;
import latchkey.wire.Feature;
import org.jspecify.annotations.Nullable;

/**
 * Signs engineers in to a region that is cut off. A signature on a fresh challenge needs no
 * directory, since it leaves nothing that another server could take again. Any thread may call it.
 */
public final class EmergencySignIns {
  /** What {@code ssh-keygen -Y sign -n} is given, so that no signature for another use will do. */
  public static final String NAMESPACE = "latchkey-emergency";

  private static final String EVENT = "emergency_sign_in";
  private static final long LIFETIME_MS = 3_600_000;

  private static final String WRONG =
      "The user, key or password is wrong. The key must be among the user's emergency_keys, and only a hardware key that asks for a PIN needs no password.";
  private static final String NOT_FRESH =
      "The challenge is used, over a minute old, or from another server or user. Sign in again.";

  private static final String MAY_LACK_MARKS =
      "This region's store has lost its state or has diverged, so it may lack revocations. It signs nobody in until it reaches the directory.";
  private static final String NOT_EXTENDED =
      "This region is past the ceiling. Two people with the right to extend must first run: latchkey extend --here";

  public final LongAdder given = new LongAdder();
  public final LongAdder refused = new LongAdder();

  private final Core core;
  private final SignIns signIns;
  private @Nullable Challenges challenges;

  EmergencySignIns(Core core, SignIns signIns) {
    this.core = core;
    this.signIns = signIns;
  }

  /** The text to sign. Any name gets one, so that it tells nothing of who has keys. */
  public CompletableFuture<String> challenge(String user) {
    String name = Names.principal(user);
    return core.loop.call(() -> requireACut().thenApply(_ -> challenges().draw(name)));
  }

  /** The password may be empty. */
  public CompletableFuture<SignedIn> signIn(
      String user, String challenge, SshSignature signature, String password, String source) {
    var attempt = new Attempt(Names.fold(user), challenge, signature, password, source);
    return core.audited(
            core.loop.call(attempt::make),
            _ -> Stake.GRANT,
            EVENT,
            signIn -> List.of("sign_in", signIn.subject().id()),
            "user",
            core.userNames.loggable(attempt.name),
            "ssh_key",
            signature.key().fingerprint(),
            "source",
            source)
        .whenComplete((_, failure) -> (failure == null ? given : refused).increment())
        .thenApply(signIn -> new SignedIn(signIn.credential(core.keyring), signIn));
  }

  /** Completes on the loop. */
  private CompletableFuture<?> requireACut() {
    return core.lease
        .await(Core.HOLD_MS)
        .thenAcceptAsync(
            standing -> {
              if (standing == Standing.CURRENT || standing == Standing.UNSURE) {
                throw new Refused(standing.serves() ? Refusal.NOT_CUT : Refusal.NO_LEASE);
              }
              if (ConfirmationAge.isNever(core.lease.confirmationAgeMs())) {
                throw new Refused(Refusal.STALE, MAY_LACK_MARKS);
              }
              if (!Feature.EMERGENCY_ACCESS.isOnAt(core.view().level())) {
                throw Refused.invalid("Emergency access needs feature level 7, and its keys.");
              }
            },
            core.loop);
  }

  private Challenges challenges() {
    if (challenges == null) {
      challenges = new Challenges(core.loop, core.around.random());
    }
    return challenges;
  }

  private final class Attempt {
    final String name;
    final String challenge;
    final SshSignature signature;
    final String password;
    final String source;

    Attempt(String name, String challenge, SshSignature signature, String password, String source) {
      this.name = name;
      this.challenge = challenge;
      this.signature = signature;
      this.password = password;
      this.source = source;
    }

    /**
     * Tries are counted by address, so that no stranger can use up an engineer's. Those with the
     * right key are also counted together, so that a stolen key gains nothing from more addresses.
     */
    CompletableFuture<SignIn> make() {
      return underALease()
          .thenCompose(_ -> signIns.throttled(Digest.of(source + ' ' + name), this::byItsKey));
    }

    CompletableFuture<?> underALease() {
      long deadlineMs = core.loop.monotonicMs() + Core.HOLD_MS;
      return requireACut().thenCompose(_ -> core.foresight.outwaitDoubts(name, "", deadlineMs));
    }

    CompletableFuture<SignIn> byItsKey() {
      if (!challenges().isFresh(challenge, name)) {
        throw new Refused(Refusal.BAD_CREDENTIALS, NOT_FRESH);
      }
      account();
      return signIns
          .offLoop(
              Prefix.senderOf(source), () -> signature.signs(NAMESPACE, challenge.getBytes(UTF_8)))
          .thenCompose(
              signed -> {
                if (!signed || !challenges().take(challenge, name)) {
                  throw new Refused(Refusal.BAD_CREDENTIALS, signed ? NOT_FRESH : WRONG);
                }
                // A lock is named before the password is tried, so that it confirms no guess.
                return unlessOfNoUse(issue(account()));
              })
          .thenCompose(_ -> signIns.throttled(Digest.of(name), this::byItsSecondFactor));
    }

    /** Past the ceiling and with no extension, only those who may extend have any use for one. */
    CompletableFuture<?> unlessOfNoUse(SignIn signIn) {
      return KeptExtension.mayExtend(signIn, core.knowledge())
          ? completedFuture(signIn)
          : core.emergency
              .require(Core.HOLD_MS)
              .exceptionallyCompose(
                  failure ->
                      CompletableFuture.failedFuture(
                          Refused.reasonOf(failure) == Refusal.STALE
                              ? new Refused(Refusal.STALE, NOT_EXTENDED)
                              : failure));
    }

    /** The hashing may outlast a lease, a key or a password, so each is looked at again. */
    CompletableFuture<SignIn> byItsSecondFactor() {
      Optional<String> hash = passwordHashOf(account());
      boolean needsThePassword = !signature.hasVerifiedItsUser();
      CompletableFuture<Boolean> passed =
          needsThePassword && hash.isPresent() && password.length() <= Passwords.MAX_LENGTH
              ? signIns.matches(password, hash.get(), source)
              : completedFuture(!needsThePassword);
      return passed.thenCompose(
          right ->
              underALease()
                  .thenApply(
                      _ -> {
                        SignIn signIn = issue(account());
                        if (!right || !passwordHashOf(account()).equals(hash)) {
                          throw new Refused(Refusal.BAD_CREDENTIALS, WRONG);
                        }
                        return signIn;
                      }));
    }

    /** By the notices too, which may have taken the key or the password away. */
    Account account() {
      Account account = core.knowledge().estate().accounts().get(name);
      if (account == null || !account.principal().hasEmergencyKey(signature.key())) {
        throw new Refused(Refusal.BAD_CREDENTIALS, WRONG);
      }
      return account;
    }

    SignIn issue(Account account) {
      Knowledge known = core.knowledge();
      long epoch = known.epochFor(name);
      long lifetimeMs = Math.min(LIFETIME_MS, core.settings.signInLifetime().toMillis());
      var signIn =
          new SignIn(
              account.principal().name(),
              core.around.random().nextLong(),
              core.emergency.beginningNow().asKeySerial(),
              epoch,
              core.lease.timeMs() + lifetimeMs,
              known.view().saltAt(epoch));
      known.localLocks().checkClear(name, "");
      Refusal refusal = known.markOn(signIn);
      if (refusal != null) {
        throw new Refused(refusal);
      }
      return signIn;
    }
  }

  private static Optional<String> passwordHashOf(Account account) {
    return account.enrolment().map(Enrolment::passwordHash);
  }
}
