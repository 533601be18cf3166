package latchkey.model;

import java.util.Arrays;
import java.util.List;

/**
 * The revoked sign-ins and tokens, at 16 bytes each: a 64-bit hash of the id, and the mark's index.
 *
 * <p>Immutable; a copy with more in it costs only the buckets that they land in. Two ids with one
 * hash can cause a needless denial, about once in 10^13 credentials per million marks, but never a
 * permit.
 */
public final class Fingerprints {
  private static final int BUCKET_BITS = 12;

  static final Fingerprints EMPTY = new Fingerprints(emptyBuckets());

  /** Each bucket holds pairs of hash and index, sorted by hash. */
  private final long[][] buckets;

  private Fingerprints(long[][] buckets) {
    this.buckets = buckets;
  }

  /** The pairs, in groups that are the same for equal sets. Nobody may change them. */
  public List<long[]> buckets() {
    return Arrays.stream(buckets).filter(bucket -> bucket.length > 0).toList();
  }

  /** The set whose {@link #buckets} these are. */
  public static Fingerprints ofBuckets(List<long[]> filled) {
    long[][] buckets = emptyBuckets();
    for (long[] bucket : filled) {
      buckets[bucketOf(bucket[0])] = bucket;
    }
    return new Fingerprints(buckets);
  }

  boolean contains(Subject subject) {
    long hash = hashOf(subject);
    return find(buckets[bucketOf(hash)], hash) >= 0;
  }

  Fingerprints with(List<Subject> subjects, long index) {
    if (subjects.isEmpty()) {
      return this;
    }
    long[][] copy = buckets.clone();
    for (Subject subject : subjects) {
      long hash = hashOf(subject);
      long[] old = copy[bucketOf(hash)];
      int found = find(old, hash);
      int at = found >= 0 ? found : ~found;
      int rest = found >= 0 ? at + 2 : at;
      long[] grown = Arrays.copyOf(old, old.length + (at + 2 - rest));
      System.arraycopy(old, rest, grown, at + 2, old.length - rest);
      grown[at] = hash;
      grown[at + 1] = index;
      copy[bucketOf(hash)] = grown;
    }
    return new Fingerprints(copy);
  }

  Fingerprints after(long horizon) {
    long[][] copy = buckets.clone();
    for (int b = 0; b < copy.length; b++) {
      long[] kept = copy[b].clone();
      int length = 0;
      for (int at = 0; at < kept.length; at += 2) {
        if (kept[at + 1] > horizon) {
          kept[length++] = kept[at];
          kept[length++] = kept[at + 1];
        }
      }
      copy[b] = length == kept.length ? copy[b] : Arrays.copyOf(kept, length);
    }
    return new Fingerprints(copy);
  }

  /** Where the hash is, or the complement of where it belongs. */
  private static int find(long[] pairs, long hash) {
    int low = 0;
    int high = pairs.length / 2;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (pairs[2 * middle] == hash) {
        return 2 * middle;
      } else if (pairs[2 * middle] < hash) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return ~(2 * low);
  }

  private static long hashOf(Subject subject) {
    return Digest.of(subject.id()).high();
  }

  private static int bucketOf(long hash) {
    return (int) (hash >>> (Long.SIZE - BUCKET_BITS));
  }

  private static long[][] emptyBuckets() {
    var buckets = new long[1 << BUCKET_BITS][];
    Arrays.fill(buckets, new long[0]);
    return buckets;
  }
}
