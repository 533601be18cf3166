package latchkey.audit.proof;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** Works out one {@link Stretch} after another. For one thread. */
final class Hasher {
  private static final int HASH_BYTES = 32;

  /** To forge a stretch takes a second preimage, for which 128 bits are ample. */
  private static final int STATED_BYTES = 16;

  private final MessageDigest ofLine = sha256();
  private final MessageDigest ofHashes = sha256();
  private final byte[] hash = new byte[HASH_BYTES];
  private byte[] line = new byte[512];
  private int count;
  private long sum;
  private long weightedSum;

  static String hexOf(String text) {
    return HexFormat.of().formatHex(sha256().digest(text.getBytes(ISO_8859_1)));
  }

  /** The hash of a line without its newline. The array is used again by the next call. */
  @SuppressWarnings("deprecation") // Each character of a stored line is one byte.
  byte[] hashOf(String lines, int from, int to) {
    line = line.length < to - from ? new byte[to - from] : line;
    lines.getBytes(from, to, line, 0);
    ofLine.update(line, 0, to - from);
    try {
      ofLine.digest(hash, 0, HASH_BYTES);
    } catch (DigestException impossible) {
      throw new AssertionError(impossible);
    }
    return hash;
  }

  void add(byte[] hashOfLine) {
    ofHashes.update(hashOfLine);
    long part = Integer.toUnsignedLong(ByteBuffer.wrap(hashOfLine).getInt()) >>> 1;
    sum += part;
    weightedSum += ++count * part;
  }

  int count() {
    return count;
  }

  /** Gives the stretch of what has been added, and starts another. */
  Stretch end(long first, Stretch.Kind kind) {
    assert count <= Stretch.MOST_RECORDS;
    String all = HexFormat.of().formatHex(ofHashes.digest(), 0, STATED_BYTES);
    var stretch =
        new Stretch(first, count, kind, all, sum % Stretch.PRIME, weightedSum % Stretch.PRIME);
    sum = weightedSum = count = 0;
    return stretch;
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException impossible) {
      throw new AssertionError(impossible);
    }
  }
}
