package latchkey.model;

import java.util.HexFormat;
import latchkey.wire.Bytes;

/** What an engineer signs in with: an Argon2id hash in PHC form, and the sealed code secret. */
public record Enrolment(String passwordHash, Bytes sealedCodeSecret) {
  public Enrolment {
    Passwords.checkFormat(passwordHash);
  }

  /** Differs whenever the password or the code secret does. Never 0, which means not enrolled. */
  public long version() {
    String both = passwordHash + ' ' + HexFormat.of().formatHex(sealedCodeSecret.array());
    return Digest.of(both).high() | 1;
  }

  @Override
  public String toString() {
    return "Enrolment";
  }
}
