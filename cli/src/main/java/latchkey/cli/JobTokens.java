package latchkey.cli;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import latchkey.api.SignInReply;
import latchkey.api.TokenReply;
import latchkey.client.ProblemException;
import latchkey.model.Refusal;

/**
 * Mints with a job's key, in such a way that the name from one run of the command fits the token
 * from the next.
 *
 * @param signIn trades the key for a new sign-in
 */
record JobTokens(KeptSignIn kept, Supplier<SignInReply> signIn) {
  /** The kept one may be dead, and a server that is cut off may date the next by its old marks. */
  private static final int MOST_SIGN_INS = 3;

  private static final Set<String> DEAD =
      Set.of(Refusal.REVOKED.code(), Refusal.SIGN_IN_EXPIRED.code(), Refusal.BAD_SIGN_IN.code());

  /** {@code mint} takes a credential. */
  TokenReply mint(Function<String, TokenReply> mint) {
    SignInReply held = null;
    for (int tries = 1; ; tries++) {
      boolean isKept = true;
      try {
        held = kept.get(held, signIn);
      } catch (IOException _) {
        // Jobs often run with no home that they may write to.
        held = signIn.get();
        isKept = false;
      }
      try {
        TokenReply token = mint.apply(held.credential());
        boolean lasts = isKept && held.expiresAt().isAfter(token.expiresAt());
        return lasts ? token : underTheStandingName(token);
      } catch (ProblemException e) {
        if (tries == MOST_SIGN_INS || !DEAD.contains(e.problem().code())) {
          throw e;
        }
      }
    }
  }

  /** For when the next run may have another sign-in. */
  private static TokenReply underTheStandingName(TokenReply token) {
    String user = requireNonNullElse(token.standingUser(), token.user());
    return new TokenReply(
        token.token(), token.id(), user, token.expiresAt(), token.standingUser(), token.standIn());
  }
}
