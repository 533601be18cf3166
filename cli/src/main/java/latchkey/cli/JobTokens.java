package latchkey.cli;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import latchkey.api.SignInReply;
import latchkey.api.TokenReply;
import latchkey.client.ProblemException;
import latchkey.model.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * Mints with a job's key, in such a way that the name from one run of the command fits the token
 * from the next.
 */
final class JobTokens {
  /** The kept one may be dead, and a server that is cut off may date the next by its old marks. */
  private static final int MOST_SIGN_INS = 3;

  private static final Set<String> DEAD =
      Set.of(Refusal.REVOKED.code(), Refusal.SIGN_IN_EXPIRED.code(), Refusal.BAD_SIGN_IN.code());

  private final KeptSignIn kept;
  private final Supplier<SignInReply> signIn;
  private final Supplier<Optional<SignInReply>> signInForThePlace;

  /** This run's own, if none can be kept. */
  private volatile @Nullable SignInReply unkept;

  /** Each supplier trades the key for a new sign-in, the second as {@link UnnotedSignIns} does. */
  JobTokens(
      KeptSignIn kept,
      Supplier<SignInReply> signIn,
      Supplier<Optional<SignInReply>> signInForThePlace) {
    this.signInForThePlace = signInForThePlace;
    this.kept = kept;
    this.signIn = signIn;
  }

  /** {@code mint} takes a credential. */
  TokenReply mint(Function<String, TokenReply> mint) {
    return signedIn(
        held -> {
          TokenReply token = mint.apply(held.credential());
          boolean lasts = !held.equals(unkept) && held.expiresAt().isAfter(token.expiresAt());
          return lasts ? token : underTheStandingName(token);
        });
  }

  <T> T signedIn(Function<SignInReply, T> work) {
    SignInReply held = null;
    for (int tries = 1; ; tries++) {
      held = otherThan(held);
      try {
        return work.apply(held);
      } catch (ProblemException e) {
        if (tries == MOST_SIGN_INS || !DEAD.contains(e.problem().code())) {
          throw e;
        }
      }
    }
  }

  private synchronized SignInReply otherThan(@Nullable SignInReply refused) {
    try {
      return kept.get(refused, signIn);
    } catch (IOException _) {
      // Jobs often run with no home that they may write to.
      if (unkept == null || unkept.equals(refused)) {
        SignInReply fresh = signIn.get();
        unkept = kept.note(fresh) ? fresh : signInForThePlace.get().orElse(fresh);
      }
      return unkept;
    }
  }

  /** For when the next run may have another sign-in. */
  private static TokenReply underTheStandingName(TokenReply token) {
    String user = requireNonNullElse(token.standingUser(), token.user());
    return new TokenReply(
        token.token(), token.id(), user, token.expiresAt(), token.standingUser(), token.standIn());
  }
}
