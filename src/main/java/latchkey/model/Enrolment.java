package latchkey.model;

import java.util.HexFormat;
import latchkey.wire.Bytes;

/**
 * What an engineer signs in with: an Argon2id hash in PHC form, and the sealed code secret.
 *
 * @param version differs whenever the password or the code secret does, but not with the key that
 *     seals. Never 0, which means not enrolled
 */
public record Enrolment(String passwordHash, Bytes sealedCodeSecret, long version) {
  public Enrolment {
    Passwords.checkFormat(passwordHash);
  }

  /** A code secret has at least 128 bits, so the version gives no way to guess it. */
  public static Enrolment of(String passwordHash, byte[] codeSecret, Keyring keyring) {
    String both = passwordHash + ' ' + HexFormat.of().formatHex(codeSecret);
    return new Enrolment(
        passwordHash,
        keyring.seal(Keyring.Purpose.CODE_SECRET, codeSecret),
        Digest.of(both).high() | 1);
  }

  @Override
  public String toString() {
    return "Enrolment";
  }
}
