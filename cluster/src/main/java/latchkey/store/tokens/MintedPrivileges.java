package latchkey.store.tokens;

import latchkey.model.estate.Estate;
import latchkey.model.policy.Policy;
import org.jspecify.annotations.Nullable;

/**
 * What the newest tokens' mints found their privilege to be, so that a redemption under the same
 * estate need not search the grants again. A member that has forgotten one works out the same
 * number, so no snapshot has them.
 */
final class MintedPrivileges {
  /** Five seconds of the peak. Jobs log in well within that. */
  private static final int SLOTS = 1 << 14;

  private final long[] hashes = new long[SLOTS];
  private final byte[] privileges = new byte[SLOTS];
  private @Nullable Estate estate;

  /** The oldest mint that was under that estate. */
  private long firstMint;

  /** The privilege must hold on every ordinary occasion. */
  @SuppressWarnings("ReferenceEquality") // Only an edit makes another.
  void remember(Tokens.Unspent token, Estate under, int privilege) {
    if (under != estate) {
      estate = under;
      firstMint = token.number();
    }
    hashes[slotOf(token)] = token.hash().high();
    privileges[slotOf(token)] = (byte) privilege;
  }

  /** {@link Policy#NO_ROLE} if it is not known. */
  @SuppressWarnings("ReferenceEquality")
  int recall(Tokens.Unspent token, Estate under) {
    return under == estate
            && token.number() >= firstMint
            && hashes[slotOf(token)] == token.hash().high()
        ? privileges[slotOf(token)]
        : Policy.NO_ROLE;
  }

  /** For when mints may be numbered afresh. */
  void forget() {
    estate = null;
  }

  private static int slotOf(Tokens.Unspent token) {
    return (int) token.number() & (SLOTS - 1);
  }
}
