package latchkey.model.credentials;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.Optional;
import java.util.random.RandomGenerator;
import latchkey.model.Digest;
import latchkey.model.Refused;
import latchkey.model.marks.Subject;
import latchkey.wire.Bytes;
import latchkey.wire.Since;

/** A job's key, written {@code lk_SERIAL_SECRET_PRINCIPAL}. Only its hash is stored. */
public final class JobKey {
  /**
   * What the directory keeps, of a {@link ServicePassword} too: the serial number in the key's id,
   * and the key's SHA-256.
   *
   * @param expiresAtMs 0 for never. It cannot change, so no sign-in outlasts it
   */
  public record Stored(long serial, Bytes hash, @Since(7) long expiresAtMs) {
    public Stored {
      if (serial == 0 || hash.array().length != 32) {
        throw Refused.invalid("A key needs a serial number other than 0 and a SHA-256 hash.");
      }
    }

    public Stored(long serial, Bytes hash) {
      this(serial, hash, 0);
    }

    /** Whatever their expiries. */
    public boolean isTheSameAs(Stored other) {
      return serial == other.serial && hash.equals(other.hash);
    }

    public Stored expiringAt(long timeMs) {
      return new Stored(serial, hash, timeMs);
    }

    /** This time, or the expiry if that is sooner. */
    public long limit(long timeMs) {
      return expiresAtMs == 0 ? timeMs : Math.min(timeMs, expiresAtMs);
    }
  }

  private static final int SECRET_BYTES = 20;

  private final String text;
  private final Subject subject;

  private JobKey(String text, Subject subject) {
    this.text = text;
    this.subject = subject;
  }

  public static JobKey generate(String principal, RandomGenerator random) {
    var subject = Subject.key(principal, random.nextLong() | 1);
    var secret = new byte[SECRET_BYTES];
    random.nextBytes(secret);
    var hex = HexFormat.of();
    String serial = hex.toHexDigits(subject.serial());
    return new JobKey(
        String.join("_", "lk", serial, hex.formatHex(secret), subject.principal()), subject);
  }

  public static Optional<JobKey> parse(String text) {
    String[] parts = text.split("_", 4);
    if (parts.length != 4 || !parts[0].equals("lk") || parts[2].length() != 2 * SECRET_BYTES) {
      return Optional.empty();
    }
    try {
      return Optional.of(new JobKey(text, Subject.key(parts[3], Subject.parseSerial(parts[1]))));
    } catch (Refused malformed) {
      return Optional.empty();
    }
  }

  /** The secret itself. */
  public String text() {
    return text;
  }

  public Subject subject() {
    return subject;
  }

  public Stored stored() {
    return new Stored(subject.serial(), new Bytes(Digest.sha256(text.getBytes(UTF_8))));
  }

  @Override
  public String toString() {
    return subject.id();
  }
}
