package latchkey.store.shells;

import latchkey.model.Marks;
import latchkey.model.Minted;
import latchkey.model.SignIn;

/**
 * The marks after an index. The horizon by itself hits nothing, since it would bar every old shell
 * in turn. But if it has passed that index, marks were pruned unseen, and they may have hit
 * anything.
 */
public record MarksSince(Marks marks, long index, String principal, String device)
    implements NewMarks {

  @Override
  public boolean hit(Minted token) {
    long issuedAt = Math.min(token.signIn().epoch(), token.mintIndex());
    return marks.names(token) || (wereMissed() && issuedAt < marks.horizon());
  }

  @Override
  public boolean logOut(SignIn signIn) {
    return marks.hasLoggedOut(signIn);
  }

  @Override
  public boolean mayHitATokenOf(SignIn signIn) {
    return wereMissed() || marks.names(signIn) || marks.newestOnTokens(principal, device) > index;
  }

  @Override
  public boolean mayHitAnyToken() {
    return wereMissed()
        || marks.newestOnSignIns(principal) > index
        || marks.newestOnTokens(principal, device) > index;
  }

  private boolean wereMissed() {
    return marks.horizon() > index;
  }
}
