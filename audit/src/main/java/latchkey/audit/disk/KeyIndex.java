package latchkey.audit.disk;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import latchkey.audit.Key;
import latchkey.audit.KeyFinder;
import latchkey.wire.Codec;

/**
 * Which pages of a file have which keys. A key is known by a hash of 22 bits, whose first 8 name
 * one of the index's parts, so a search reads only that part.
 */
final class KeyIndex extends KeyFinder {
  static final int PARTS = 256;

  static final int HASH_BITS = 22;
  private static final int HASHES_IN_PART = (1 << HASH_BITS) / PARTS;

  /** The gaps between the sorted values of {@code hash * pages + page}. Most take one byte. */
  private record Part(List<Gap> gaps) {}

  private record Gap(long size) {}

  private static final Codec<Part> PART = Codec.of(Part.class);

  /** Each is a hash in the upper half, and a page in the lower. */
  private long[] entries = new long[1024];

  private int count;
  private int pages;

  /** Keeps most repeats out of the entries, and is small enough to stay in a CPU's cache. */
  private final long[] lately = new long[2048];

  KeyIndex() {
    Arrays.fill(lately, -1);
  }

  @Override
  protected void found(Key.Kind kind, String text, int from, int to, boolean folds) {
    int hash = hash(kind, text, from, to, folds);
    long entry = (long) hash << Integer.SIZE | pages;
    int slot = hash & (lately.length - 1);
    if (lately[slot] != entry) {
      lately[slot] = entry;
      entries = count < entries.length ? entries : Arrays.copyOf(entries, 2 * count);
      entries[count++] = entry;
    }
  }

  /** What has been {@linkplain #scan scanned} since the last call is the next page. */
  void endPage() {
    pages++;
  }

  /** Ends the index, and gives its parts in order. */
  List<byte[]> parts() {
    Arrays.sort(entries, 0, count);
    var parts = new ArrayList<byte[]>();
    for (int next = 0; parts.size() < PARTS; ) {
      var gaps = new ArrayList<Gap>();
      for (long last = 0; next < count; next++) {
        long hash = entries[next] >>> Integer.SIZE;
        if (hash / HASHES_IN_PART != parts.size()) {
          break;
        }
        long value = hash % HASHES_IN_PART * pages + (int) entries[next];
        if (next == 0 || entries[next] != entries[next - 1]) {
          gaps.add(new Gap(value - last));
        }
        last = value;
      }
      parts.add(PART.encode(new Part(gaps)));
    }
    return parts;
  }

  static int partOf(Key key) {
    return hash(key) / HASHES_IN_PART;
  }

  /**
   * The numbers of the pages that may have the key, given its part and how many pages there are.
   */
  static BitSet lookUp(Key key, byte[] part, int pages) {
    var found = new BitSet();
    long page = (long) -(hash(key) % HASHES_IN_PART) * pages;
    for (Gap gap : PART.decode(part).gaps()) {
      page += gap.size();
      if (page >= 0 && page < pages) {
        found.set((int) page);
      }
    }
    return found;
  }

  /** The distinct hashes in the part of this number, in order. */
  static IntStream hashesIn(int number, byte[] part, int pages) {
    var hashes = IntStream.builder();
    long value = 0;
    long last = -1;
    for (Gap gap : PART.decode(part).gaps()) {
      value += gap.size();
      if (value / pages != last) {
        last = value / pages;
        hashes.add(number * HASHES_IN_PART + (int) last);
      }
    }
    return hashes.build();
  }

  /** Of a key as a {@link KeyFinder} gives it. */
  static int hash(Key.Kind kind, String text, int from, int to, boolean folds) {
    int nameHash = 0;
    for (int at = from; at < to; at++) {
      char letter = text.charAt(at);
      nameHash = 31 * nameHash + (folds && letter >= 'A' && letter <= 'Z' ? letter | ' ' : letter);
    }
    return hash(kind, nameHash);
  }

  static int hash(Key key) {
    return hash(key.kind(), key.name().hashCode());
  }

  /** Part of the stored format. Java's specification fixes the hash of a string. */
  private static int hash(Key.Kind kind, int nameHash) {
    int plain = 31 * nameHash + kind.name().hashCode();
    return (plain * 0x9e3779b9) >>> (Integer.SIZE - HASH_BITS);
  }
}
