package latchkey.audit.disk;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.stream.LongStream;
import latchkey.audit.Key;
import latchkey.audit.Stored;
import latchkey.wire.Codec;

/**
 * Which pages of a file have which keys. A key is known by a hash of 22 bits, whose first 8 name
 * one of the index's parts, so a search reads only that part.
 */
final class KeyIndex {
  static final int PARTS = 256;

  private static final int HASH_BITS = 22;
  private static final int HASHES_IN_PART = (1 << HASH_BITS) / PARTS;

  /** The gaps between the sorted values of {@code hash * pages + page}. Most take one byte. */
  private record Part(List<Gap> gaps) {}

  private record Gap(long size) {}

  private static final Codec<Part> PART = Codec.of(Part.class);

  private final LongStream.Builder hashesAndPages = LongStream.builder();
  private int pages;

  /** Adds the next page. */
  void add(List<Stored> records) {
    var keys = new HashSet<Key>();
    records.forEach(record -> record.keys(keys::add));
    keys.forEach(key -> hashesAndPages.add((long) hash(key) << Integer.SIZE | pages));
    pages++;
  }

  /** Ends the index, and gives its parts in order. */
  List<byte[]> parts() {
    long[] sorted = hashesAndPages.build().sorted().toArray();
    var parts = new ArrayList<byte[]>();
    for (int next = 0; parts.size() < PARTS; ) {
      var gaps = new ArrayList<Gap>();
      for (long last = 0; next < sorted.length; next++) {
        long hash = sorted[next] >>> Integer.SIZE;
        if (hash / HASHES_IN_PART != parts.size()) {
          break;
        }
        long value = hash % HASHES_IN_PART * pages + (int) sorted[next];
        gaps.add(new Gap(value - last));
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

  /** Part of the stored format. Java's specification fixes the hash of a string. */
  private static int hash(Key key) {
    int plain = 31 * key.name().hashCode() + key.kind().name().hashCode();
    return (plain * 0x9e3779b9) >>> (Integer.SIZE - HASH_BITS);
  }
}
