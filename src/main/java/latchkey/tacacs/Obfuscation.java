package latchkey.tacacs;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The chained MD5 pad of RFC 8907 §4.5. */
final class Obfuscation {
  private static final int PAD_BYTES = 16;

  private Obfuscation() {}

  /** XORs the body with its pad, in place, and returns it. Its own inverse. */
  static byte[] apply(Header header, byte[] key, byte[] body) {
    byte[] seed =
        ByteBuffer.allocate(Integer.BYTES + key.length + 2)
            .putInt(header.sessionId())
            .put(key)
            .put((byte) header.version())
            .put((byte) header.sequence())
            .array();
    MessageDigest md5 = md5();
    byte[] pad = {};
    for (int i = 0; i < body.length; i++) {
      if (i % PAD_BYTES == 0) {
        md5.update(seed);
        pad = md5.digest(pad);
      }
      body[i] ^= pad[i % PAD_BYTES];
    }
    return body;
  }

  private static MessageDigest md5() {
    try {
      return MessageDigest.getInstance("MD5");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("TACACS+ needs MD5", e);
    }
  }
}
