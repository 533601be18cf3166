package latchkey.model.credentials;

import java.util.Optional;
import latchkey.model.Decision;
import latchkey.model.Digest;
import latchkey.model.estate.Enrolment;
import latchkey.model.marks.Subject;
import latchkey.model.names.Salt;
import latchkey.wire.MalformedException;
import latchkey.wire.Since;
import org.jspecify.annotations.Nullable;

/**
 * Proof that a principal signed in.
 *
 * @param keySerial the job key that it was traded for, or 0 for an engineer, or its {@link
 *     Emergency}
 * @param epoch the directory index at which it was issued
 * @param salt the {@link Salt} at that index, or 0. It is checked at each use, and a login forgets
 *     it
 */
public record SignIn(
    String principal,
    long serial,
    long keySerial,
    long epoch,
    long expiresAtMs,
    @Since(6) long salt)
    implements Decision {
  private static final SignedForm<SignIn> FORM = new SignedForm<>(SignIn.class);

  /** These bits of an engineer's serial are those of its enrolment's version. */
  private static final long ENROLMENT_BITS = (1 << 24) - 1;

  /** A serial whose top byte is this has its place in the next 24 bits, and 32 random ones. */
  private static final long OF_A_PLACE = 0xa5L << 56;

  private static final long TOP_BYTE = 0xffL << 56;
  private static final long RANDOM_BITS = 0xffff_ffffL;

  /** With no salt. */
  public SignIn(String principal, long serial, long keySerial, long epoch, long expiresAtMs) {
    this(principal, serial, keySerial, epoch, expiresAtMs, 0);
  }

  public SignIn salted(long with) {
    return new SignIn(principal, serial, keySerial, epoch, expiresAtMs, with);
  }

  /** The serial of an engineer's sign-in, which shows the password that it was made with. */
  public static long serialFor(Enrolment enrolment, long random) {
    return (random & ~ENROLMENT_BITS) | (enrolment.version() & ENROLMENT_BITS);
  }

  /** For an engineer's. */
  public boolean wasMadeWith(Enrolment enrolment) {
    return serial == serialFor(enrolment, serial);
  }

  /** The same for a single sign-on, and its identity. */
  public static long serialFor(SsoIdentity identity, long random) {
    long print = Digest.of(identity.issuer() + '\n' + identity.subject()).high();
    return (random & ~ENROLMENT_BITS) | (print & ENROLMENT_BITS);
  }

  public boolean wasMadeAs(SsoIdentity identity) {
    return serial == serialFor(identity, serial);
  }

  /**
   * The serial of a job's sign-in that ends together with all others of its key and place. A job
   * that can write no file has no other way to find its sign-ins again.
   */
  public static long serialAt(String place, long keySerial, long random) {
    long print = Digest.of(keySerial + " " + place).high();
    return OF_A_PLACE | (print & ~TOP_BYTE & ~RANDOM_BITS) | (random & RANDOM_BITS);
  }

  /**
   * The same number for all serials of one key and place, or 0. One in 256 other serials has a
   * number too, by chance, which it shares with no other.
   */
  public static long placeOf(long serial) {
    return (serial & TOP_BYTE) == OF_A_PLACE ? serial & ~RANDOM_BITS : 0;
  }

  /** Null for an ordinary one. */
  public @Nullable Emergency emergency() {
    return Emergency.in(keySerial);
  }

  public boolean isForAnEmergency() {
    return emergency() != null;
  }

  /** The id of the job's key that it was traded for, or null. */
  public @Nullable String keyId() {
    return keySerial == 0 || isForAnEmergency() ? null : Subject.key(principal, keySerial).id();
  }

  /**
   * Empty unless this cluster signed exactly this text, for an ordinary sign-in. Says nothing of
   * expiry or marks.
   */
  public static Optional<SignIn> verify(String credential, Keyring keyring) {
    return verifyEitherKind(credential, keyring).filter(it -> !it.isForAnEmergency());
  }

  /** The same for the few requests that an emergency sign-in may make too. */
  public static Optional<SignIn> verifyEitherKind(String credential, Keyring keyring) {
    return keyring.verify(Keyring.Purpose.SIGN_IN, credential).map(FORM::decode);
  }

  /** What a credential says of itself, for its holder, who has no keyring. It proves nothing. */
  public static Optional<SignIn> claimedBy(String credential) {
    try {
      return Keyring.unverified(credential).filter(it -> it.length > 0).map(FORM::decode);
    } catch (MalformedException _) {
      return Optional.empty();
    }
  }

  /** The bearer credential. The same sign-in always gives the same text. */
  public String credential(Keyring keyring) {
    return keyring.sign(Keyring.Purpose.SIGN_IN, FORM.encode(this, salt != 0));
  }

  public Subject subject() {
    return new Subject(Subject.Kind.SIGN_IN, principal, "", serial);
  }
}
