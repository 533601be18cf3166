package latchkey.audit.proof;

import java.math.BigInteger;
import java.util.Locale;
import java.util.OptionalLong;

/**
 * What a checkpoint says of some records of one run whose numbers follow each other.
 *
 * @param hash the start of the SHA-256 of the SHA-256s of their lines, in hexadecimal
 * @param sum of a part of each line's hash. It proves nothing, but see {@link #oneChangedIn}
 * @param weightedSum the same, with each part multiplied by its record's place from 1
 */
record Stretch(long first, int count, Kind kind, String hash, long sum, long weightedSum) {
  static final int MOST_RECORDS = 1024;

  /** The sums' modulus. */
  static final long PRIME = Integer.MAX_VALUE;

  enum Kind {
    KEPT,
    /** No two machines were known to have these, so any of them may be missing. */
    REFUSED,
    CHECKPOINT
  }

  static Stretch parse(long first, String text) {
    String[] parts = text.split(":", -1);
    int count = Integer.parseInt(parts[0]);
    if (parts.length != 5 || count < 1 || count > MOST_RECORDS) {
      throw new IllegalArgumentException("a stretch is malformed");
    }
    return new Stretch(
        first,
        count,
        Kind.valueOf(parts[1].toUpperCase(Locale.ROOT)),
        parts[2],
        Long.parseLong(parts[3], 16),
        Long.parseLong(parts[4], 16));
  }

  String text() {
    String name = kind.name().toLowerCase(Locale.ROOT);
    return String.format(Locale.ROOT, "%d:%s:%s:%x:%x", count, name, hash, sum, weightedSum);
  }

  long end() {
    return first + count;
  }

  /**
   * The number of the record that differs in what was found, if it looks as though just one does.
   */
  OptionalLong oneChangedIn(Stretch found) {
    var step = BigInteger.valueOf(Math.floorMod(found.sum - sum, PRIME));
    if (step.signum() == 0) {
      return OptionalLong.empty();
    }
    long inverse = step.modInverse(BigInteger.valueOf(PRIME)).longValue();
    long place = Math.floorMod(found.weightedSum - weightedSum, PRIME) * inverse % PRIME;
    return place >= 1 && place <= count ? OptionalLong.of(first + place - 1) : OptionalLong.empty();
  }
}
