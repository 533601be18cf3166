package latchkey.model;

import java.util.Optional;
import latchkey.wire.Codec;

/**
 * Proof that a principal signed in.
 *
 * @param keySerial the job key that it was traded for, or 0 for an engineer
 * @param epoch the directory index at which it was issued
 */
public record SignIn(String principal, long serial, long keySerial, long epoch, long expiresAtMs)
    implements Decision {
  private static final Codec<SignIn> CODEC = Codec.of(SignIn.class);

  /** These bits of an engineer's serial are those of its enrolment's version. */
  private static final long ENROLMENT_BITS = (1 << 24) - 1;

  /** The serial of an engineer's sign-in, which shows the password that it was made with. */
  public static long serialFor(Enrolment enrolment, long random) {
    return (random & ~ENROLMENT_BITS) | (enrolment.version() & ENROLMENT_BITS);
  }

  /** For an engineer's. */
  public boolean wasMadeWith(Enrolment enrolment) {
    return serial == serialFor(enrolment, serial);
  }

  /** Empty unless this cluster signed exactly this text. Says nothing of expiry or marks. */
  public static Optional<SignIn> verify(String credential, Keyring keyring) {
    return keyring.verify(Keyring.Purpose.SIGN_IN, credential).map(CODEC::decode);
  }

  /** The bearer credential. The same sign-in always gives the same text. */
  public String credential(Keyring keyring) {
    return keyring.sign(Keyring.Purpose.SIGN_IN, CODEC.encode(this));
  }

  public Subject subject() {
    return new Subject(Subject.Kind.SIGN_IN, principal, "", serial);
  }
}
