package latchkey.feed;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import latchkey.model.Digest;
import latchkey.wire.Codec;

/**
 * A hash of all the deltas that led to a view. Two views at one index have the same marks only if
 * the directory never lost a change, and their chains show whether it did.
 */
public final class Chain {
  /** Of a view below the second feature level, or where the sender no longer knows it. */
  public static final long UNKNOWN = 0;

  private Chain() {}

  static long after(long chain, byte[] delta) {
    if (Codec.levelOf(delta) < 2) {
      return UNKNOWN;
    }
    MessageDigest hash = Digest.sha256();
    hash.update(ByteBuffer.allocate(Long.BYTES).putLong(chain).array());
    return ByteBuffer.wrap(hash.digest(delta)).getLong() | 1;
  }

  public static boolean differ(long one, long other) {
    return one != UNKNOWN && other != UNKNOWN && one != other;
  }
}
