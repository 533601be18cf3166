package latchkey.audit.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.lang.ref.SoftReference;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import latchkey.audit.Key;
import latchkey.audit.KeyFinder;
import latchkey.audit.Page;
import org.jspecify.annotations.Nullable;

/**
 * The keys that have been seen in the pages of a file, so that searches can skip pages. A quiet
 * server's segment has no index for an hour. It is forgotten if memory is short. For any thread.
 */
final class PageKeys {
  /** The sorted 16-bit hashes of a page's keys, when it had this length. */
  private static final class Seen {
    final int length;
    final char[] hashes;

    Seen(int length, char[] hashes) {
      this.length = length;
      this.hashes = hashes;
    }

    boolean hasAll(List<Key> keys) {
      for (Key key : keys) {
        if (Arrays.binarySearch(hashes, (char) KeyIndex.hash(key)) < 0) {
          return false;
        }
      }
      return true;
    }
  }

  private SoftReference<Map<Long, Seen>> byOffset = new SoftReference<>(new HashMap<>());

  /** False only if the page is known to lack one of them. */
  boolean mayHave(Page page, List<Key> keys) {
    return anyMayHave(List.of(page), keys);
  }

  synchronized boolean anyMayHave(List<Page> pages, List<Key> keys) {
    for (Page page : pages) {
      Seen seen = seen(page);
      if (seen == null || seen.hasAll(keys)) {
        return true;
      }
    }
    return false;
  }

  private boolean knows(Page page) {
    return seen(page) != null;
  }

  void learn(Page page, byte[] lines) {
    if (!knows(page)) {
      learn(page, hashesIn(lines));
    }
  }

  private void learn(Page page, BitSet found) {
    var hashes = new char[found.cardinality()];
    for (int i = 0, hash = -1; i < hashes.length; i++) {
      hash = found.nextSetBit(hash + 1);
      hashes[i] = (char) hash;
    }
    keep(page, new Seen(page.length(), hashes));
  }

  private static BitSet hashesIn(byte[] lines) {
    var found = new BitSet(Character.MAX_VALUE + 1);
    new KeyFinder() {
      @Override
      protected void found(Key.Kind kind, String text, int from, int to, boolean folds) {
        found.set((char) KeyIndex.hash(kind, text, from, to, folds));
      }
    }.scan(new String(lines, ISO_8859_1));
    return found;
  }

  private synchronized @Nullable Seen seen(Page page) {
    Map<Long, Seen> all = byOffset.get();
    Seen seen = all == null ? null : all.get(page.offset());
    return seen != null && seen.length == page.length() ? seen : null;
  }

  private synchronized void keep(Page page, Seen seen) {
    Map<Long, Seen> all = byOffset.get();
    if (all == null) {
      all = new HashMap<>();
      byOffset = new SoftReference<>(all);
    }
    all.put(page.offset(), seen);
  }
}
