package latchkey.tacacs;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The chained MD5 pad of RFC 8907 §4.5. */
final class Obfuscation {
  private static final int PAD_BYTES = 16;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final ThreadLocal<MessageDigest> MD5 = ThreadLocal.withInitial(Obfuscation::md5);

  private Obfuscation() {}

  /** XORs the body with its pad, in place, and returns it. Its own inverse. */
  static byte[] apply(Header header, byte[] key, byte[] body) {
    // What is hashed: a seed, and after the first time also the last pad.
    int padAt = Integer.BYTES + key.length + 2;
    byte[] input =
        ByteBuffer.allocate(padAt + PAD_BYTES)
            .putInt(header.sessionId())
            .put(key)
            .put((byte) header.version())
            .put((byte) header.sequence())
            .array();
    MessageDigest md5 = MD5.get();
    for (int start = 0; start < body.length; start += PAD_BYTES) {
      md5.update(input, 0, start == 0 ? padAt : input.length);
      try {
        md5.digest(input, padAt, PAD_BYTES);
      } catch (DigestException e) {
        throw new AssertionError("a pad is as long as a digest", e);
      }
      xor(input, padAt, body, start);
    }
    return body;
  }

  private static void xor(byte[] pad, int padAt, byte[] body, int start) {
    if (body.length - start >= PAD_BYTES) {
      for (int i = 0; i < PAD_BYTES; i += Long.BYTES) {
        LONGS.set(
            body, start + i, (long) LONGS.get(body, start + i) ^ (long) LONGS.get(pad, padAt + i));
      }
    } else {
      for (int i = 0; start + i < body.length; i++) {
        body[start + i] ^= pad[padAt + i];
      }
    }
  }

  private static MessageDigest md5() {
    try {
      return MessageDigest.getInstance("MD5");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("TACACS+ needs MD5", e);
    }
  }
}
