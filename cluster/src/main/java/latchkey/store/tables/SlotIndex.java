package latchkey.store.tables;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/**
 * Slots of a {@link SlotHeap} in the order of their keys, which need not differ. It is a B-tree of
 * two levels whose leaves hold no references, so a change leaves the collector nothing to follow.
 */
public final class SlotIndex {
  public static final int NONE = -1;

  private static final int LEAF_SIZE = 64;
  private static final int LEAST_CAPACITY = 4;

  private static final class Leaf {
    long[] keys = new long[LEAST_CAPACITY];
    int[] slots = new int[LEAST_CAPACITY];
    int size;

    /** Whether a snapshot reads {@link #slots}. */
    boolean shared;

    void resize(int capacity) {
      keys = Arrays.copyOf(keys, capacity);
      slots = Arrays.copyOf(slots, capacity);
      shared = false;
    }

    /** Moves everything from one place on to another. */
    void shift(int from, int to) {
      slots = shared ? slots.clone() : slots;
      shared = false;
      System.arraycopy(keys, from, keys, to, size - from);
      System.arraycopy(slots, from, slots, to, size - from);
      size += to - from;
    }
  }

  private record Share(int[] slots, int size) {}

  private final List<Leaf> leaves = new ArrayList<>(List.of(new Leaf()));

  /** For each leaf but the first: no key in it is less, and none before it is greater. */
  private long[] bounds = new long[1];

  public void add(long key, int slot) {
    int number = leafFor(key);
    Leaf leaf = leaves.get(number);
    int at = firstNotBelow(key, leaf.keys, 0, leaf.size);
    if (leaf.size == LEAF_SIZE) {
      // Keys that only rise leave full leaves behind them.
      int kept = at == LEAF_SIZE ? LEAF_SIZE : LEAF_SIZE / 2;
      Leaf next = split(number, kept, at == LEAF_SIZE ? key : leaf.keys[kept]);
      if (at > kept || kept == LEAF_SIZE) {
        leaf = next;
        at -= kept;
      }
    } else if (leaf.size == leaf.keys.length) {
      leaf.resize(2 * leaf.size);
    }
    leaf.shift(at, at + 1);
    leaf.keys[at] = key;
    leaf.slots[at] = slot;
  }

  /** The slot must be here under the key. */
  public void remove(long key, int slot) {
    for (int number = leafFor(key); ; number++) {
      Leaf leaf = leaves.get(number);
      for (int at = firstNotBelow(key, leaf.keys, 0, leaf.size); at < leaf.size; at++) {
        assert leaf.keys[at] == key : "slot " + slot + " is not under " + key;
        if (leaf.slots[at] == slot) {
          leaf.shift(at + 1, at);
          shrink(number);
          return;
        }
      }
    }
  }

  /** Offers the slots from the least key to the most, and returns the first that is wanted. */
  public int find(long least, long most, IntPredicate wanted) {
    for (int number = leafFor(least); number < leaves.size(); number++) {
      Leaf leaf = leaves.get(number);
      for (int at = firstNotBelow(least, leaf.keys, 0, leaf.size); at < leaf.size; at++) {
        if (leaf.keys[at] > most) {
          return NONE;
        }
        if (wanted.test(leaf.slots[at])) {
          return leaf.slots[at];
        }
      }
    }
    return NONE;
  }

  /** The same for the keys below this one, from the greatest down. */
  public int findBelow(long key, IntPredicate wanted) {
    for (int number = leafFor(key); number >= 0; number--) {
      Leaf leaf = leaves.get(number);
      for (int at = firstNotBelow(key, leaf.keys, 0, leaf.size) - 1; at >= 0; at--) {
        if (wanted.test(leaf.slots[at])) {
          return leaf.slots[at];
        }
      }
    }
    return NONE;
  }

  /** Every slot in order, as it is now. Any thread may ask for them later. */
  public Supplier<int[]> freeze() {
    var shares = new ArrayList<Share>(leaves.size());
    for (Leaf leaf : leaves) {
      leaf.shared = true;
      shares.add(new Share(leaf.slots, leaf.size));
    }
    return () -> shares.stream().flatMapToInt(it -> Arrays.stream(it.slots, 0, it.size)).toArray();
  }

  /** The first leaf that may have the key. */
  private int leafFor(long key) {
    return firstNotBelow(key, bounds, 1, leaves.size()) - 1;
  }

  private Leaf split(int number, int kept, long bound) {
    Leaf leaf = leaves.get(number);
    var next = new Leaf();
    next.keys = Arrays.copyOfRange(leaf.keys, kept, kept + LEAF_SIZE);
    next.slots = Arrays.copyOfRange(leaf.slots, kept, kept + LEAF_SIZE);
    next.size = leaf.size - kept;
    leaf.size = kept;
    bounds = leaves.size() < bounds.length ? bounds : Arrays.copyOf(bounds, 2 * bounds.length);
    System.arraycopy(bounds, number + 1, bounds, number + 2, leaves.size() - number - 1);
    bounds[number + 1] = bound;
    leaves.add(number + 1, next);
    return next;
  }

  private void shrink(int number) {
    Leaf leaf = leaves.get(number);
    if (leaf.size == 0 && leaves.size() > 1) {
      leaves.remove(number);
      System.arraycopy(bounds, number + 1, bounds, number, leaves.size() - number);
    } else if (leaf.keys.length > LEAST_CAPACITY && leaf.size <= leaf.keys.length / 4) {
      leaf.resize(leaf.keys.length / 2);
    }
  }

  private static int firstNotBelow(long key, long[] sorted, int from, int to) {
    int low = from;
    for (int high = to; low < high; ) {
      int middle = (low + high) >>> 1;
      if (sorted[middle] < key) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
