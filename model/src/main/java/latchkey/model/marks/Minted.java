package latchkey.model.marks;

import latchkey.model.Digest;
import latchkey.model.credentials.SignIn;

/**
 * All that a mark can know of a token, and of the login that it opens.
 *
 * @param mintIndex the home shard's mark index at the mint, which a device's marks are held against
 */
public record Minted(SignIn signIn, String device, long serial, long mintIndex) {
  /** These bits of a serial follow from the sign-in and the device, so a token's id names both. */
  static final long SIGN_IN_BITS = (1 << 24) - 1;

  /**
   * These say how often the device's region had been called lost, as the token's minter knew it.
   */
  private static final long STAMP_BITS = 63L << 24;

  /**
   * A random number for {@link #serialFor}, which tells the token from those of every earlier home.
   *
   * @param splits see {@link latchkey.model.layout.Drain#splits}
   */
  public static long stamped(long random, int splits) {
    long stamp = splits == 0 ? 0 : 1 + (splits - 1) % 63;
    return (random & ~STAMP_BITS) | (stamp << 24);
  }

  /** Whether the token with this serial is from after the last of so many splits. */
  public static boolean isFromAfter(int splits, long serial) {
    return splits != 0 && serial == stamped(serial, splits);
  }

  public static long serialFor(SignIn signIn, String device, long random) {
    long hash = Digest.of(signIn.serial() + " " + device).high();
    return (random & ~SIGN_IN_BITS) | (hash & SIGN_IN_BITS);
  }

  /**
   * Whether its serial is from {@link #serialFor}. Only then does its mark retire a sign-in name.
   */
  public boolean namesItsSignIn() {
    return serial == serialFor(signIn, device, serial);
  }

  public Subject subject() {
    return new Subject(Subject.Kind.TOKEN, signIn.principal(), device, serial);
  }
}
