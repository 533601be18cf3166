package latchkey.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;

/** The first 128 bits of a SHA-256 hash. */
public record Digest(long high, long low) {
  private static final ThreadLocal<MessageDigest> SHA_256 = ThreadLocal.withInitial(Digest::sha256);

  public static Digest of(String text) {
    return of(text.getBytes(UTF_8));
  }

  public static Digest of(byte[] bytes) {
    var hash = ByteBuffer.wrap(sha256(bytes));
    return new Digest(hash.getLong(), hash.getLong());
  }

  public static byte[] sha256(byte[] bytes) {
    return SHA_256.get().digest(bytes);
  }

  /** For input that comes in pieces. */
  public static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (GeneralSecurityException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }
}
