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

  private static final int MAX_RECENT_PAIRS = 16;
  private static final long[] NO_PAIRS = {};

  static final Fingerprints EMPTY = new Fingerprints(emptyBuckets(), emptyBuckets());

  /** Each bucket holds pairs of hash and index, sorted by hash. */
  private final long[][] settled;

  /** A bucket's newest pairs wait here, so that a mark seldom costs a copy of its whole bucket. */
  private final long[][] recent;

  private Fingerprints(long[][] settled, long[][] recent) {
    this.settled = settled;
    this.recent = recent;
  }

  /** The pairs, in groups that are the same for equal sets. Nobody may change them. */
  public List<long[]> buckets() {
    return Arrays.stream(whole()).filter(bucket -> bucket.length > 0).toList();
  }

  /** The set whose {@link #buckets} these are. */
  public static Fingerprints ofBuckets(List<long[]> filled) {
    long[][] buckets = emptyBuckets();
    for (long[] bucket : filled) {
      buckets[bucketOf(bucket[0])] = bucket;
    }
    return new Fingerprints(buckets, EMPTY.recent);
  }

  boolean contains(Subject subject) {
    return indexOf(subject.id()) != 0;
  }

  /** The index of the newest mark under this id, or 0. */
  long indexOf(String id) {
    long hash = hashOf(id);
    long newest = indexIn(recent[bucketOf(hash)], hash);
    return newest != 0 ? newest : indexIn(settled[bucketOf(hash)], hash);
  }

  Fingerprints with(List<String> ids, long index) {
    if (ids.isEmpty()) {
      return this;
    }
    var next = new Fingerprints(settled.clone(), recent.clone());
    for (String id : ids) {
      long hash = hashOf(id);
      int b = bucketOf(hash);
      next.recent[b] = merged(next.recent[b], new long[] {hash, index});
      if (next.recent[b].length > 2 * MAX_RECENT_PAIRS) {
        next.settled[b] = merged(next.settled[b], next.recent[b]);
        next.recent[b] = NO_PAIRS;
      }
    }
    return next;
  }

  Fingerprints after(long horizon) {
    return new Fingerprints(after(settled, horizon), after(recent, horizon));
  }

  private static long[][] after(long[][] buckets, long horizon) {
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
    return copy;
  }

  private long[][] whole() {
    var buckets = new long[settled.length][];
    Arrays.setAll(buckets, b -> merged(settled[b], recent[b]));
    return buckets;
  }

  /** Where both have a hash, the newer pair stands. */
  private static long[] merged(long[] older, long[] newer) {
    if (newer.length == 0) {
      return older;
    }
    var all = new long[older.length + newer.length];
    int length = 0;
    int from = 0;
    for (int at = 0; at < newer.length; at += 2) {
      int to = placeOf(older, newer[at]);
      System.arraycopy(older, from, all, length, to - from);
      length += to - from;
      all[length++] = newer[at];
      all[length++] = newer[at + 1];
      from = to < older.length && older[to] == newer[at] ? to + 2 : to;
    }
    System.arraycopy(older, from, all, length, older.length - from);
    length += older.length - from;
    return length == all.length ? all : Arrays.copyOf(all, length);
  }

  private static long indexIn(long[] pairs, long hash) {
    int at = placeOf(pairs, hash);
    return at < pairs.length && pairs[at] == hash ? pairs[at + 1] : 0;
  }

  /** Where the hash is, or belongs. Hashes are spread evenly, so its own bits say about where. */
  private static int placeOf(long[] pairs, long hash) {
    int at = 2 * (int) Math.unsignedMultiplyHigh(hash << BUCKET_BITS, pairs.length / 2);
    while (at > 0 && pairs[at - 2] >= hash) {
      at -= 2;
    }
    while (at < pairs.length && pairs[at] < hash) {
      at += 2;
    }
    return at;
  }

  private static long hashOf(String id) {
    return Digest.of(id).high();
  }

  private static int bucketOf(long hash) {
    return (int) (hash >>> (Long.SIZE - BUCKET_BITS));
  }

  private static long[][] emptyBuckets() {
    var buckets = new long[1 << BUCKET_BITS][];
    Arrays.fill(buckets, NO_PAIRS);
    return buckets;
  }
}
