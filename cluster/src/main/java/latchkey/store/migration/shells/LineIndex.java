package latchkey.store.migration.shells;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Values by keys that are not negative and need not differ, at eight bytes each. It is two sorted
 * arrays. Once those are long it forks by the next bit of the key, so an insertion stays cheap.
 */
public final class LineIndex<T> {
  private static final int MOST_UNFORKED = 128;
  private static final int[] NO_KEYS = {};
  private static final Object[] NO_VALUES = {};

  /** The bit that it forks by, or 0 where all keys are equal. */
  private final int bit;

  private int[] keys = NO_KEYS;
  private @Nullable Object[] values = NO_VALUES;
  private int size;
  private @Nullable LineIndex<T> without;
  private @Nullable LineIndex<T> with;

  public LineIndex() {
    this(1 << 30);
  }

  private LineIndex(int bit) {
    this.bit = bit;
  }

  public boolean isEmpty() {
    return (without == null || with == null) ? size == 0 : (without.isEmpty() && with.isEmpty());
  }

  public @Nullable T find(int key, Predicate<T> wanted) {
    LineIndex<T> leaf = leafOf(key);
    for (int at = leaf.placeOf(key); at < leaf.size && leaf.keys[at] == key; at++) {
      if (wanted.test(leaf.valueAt(at))) {
        return leaf.valueAt(at);
      }
    }
    return null;
  }

  /** The ends are included. They must differ in their last bits alone, and in all of those. */
  public void forEach(int least, int most, Consumer<T> action) {
    if (without != null && with != null) {
      if ((least & bit) == 0) {
        without.forEach(least, most, action);
      }
      if ((most & bit) != 0) {
        with.forEach(least, most, action);
      }
    }
    for (int at = placeOf(least); at < size && keys[at] <= most; at++) {
      action.accept(valueAt(at));
    }
  }

  public void add(int key, T value) {
    LineIndex<T> leaf = leafOf(key);
    leaf.insert(key, value);
    if (leaf.size > MOST_UNFORKED && leaf.bit != 0) {
      leaf.fork();
    }
  }

  /** That very object must be here under the key. Null removes it. */
  @SuppressWarnings("ReferenceEquality")
  public void replace(int key, T old, @Nullable T value) {
    LineIndex<T> leaf = leafOf(key);
    int at = leaf.placeOf(key);
    while (leaf.values[at] != old) {
      at++;
    }
    if (value != null) {
      leaf.values[at] = value;
    } else {
      leaf.size--;
      System.arraycopy(leaf.keys, at + 1, leaf.keys, at, leaf.size - at);
      System.arraycopy(leaf.values, at + 1, leaf.values, at, leaf.size - at);
      leaf.values[leaf.size] = null;
    }
  }

  private void insert(int key, T value) {
    if (size == keys.length) {
      keys = Arrays.copyOf(keys, size + size / 4 + 4);
      values = Arrays.copyOf(values, keys.length);
    }
    int at = placeOf(key);
    System.arraycopy(keys, at, keys, at + 1, size - at);
    System.arraycopy(values, at, values, at + 1, size - at);
    keys[at] = key;
    values[at] = value;
    size++;
  }

  private void fork() {
    without = new LineIndex<>(bit >> 1);
    with = new LineIndex<>(bit >> 1);
    for (int at = 0; at < size; at++) {
      leafOf(keys[at]).insert(keys[at], valueAt(at));
    }
    keys = NO_KEYS;
    values = NO_VALUES;
    size = 0;
  }

  private LineIndex<T> leafOf(int key) {
    LineIndex<T> branch = (key & bit) == 0 ? without : with;
    return branch == null ? this : branch.leafOf(key);
  }

  /** Of the first key that is not less. */
  private int placeOf(int key) {
    int low = 0;
    for (int high = size; low < high; ) {
      int middle = (low + high) >>> 1;
      if (keys[middle] < key) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  @SuppressWarnings({"unchecked", "NullAway"}) // Each place below the size holds a T.
  private T valueAt(int at) {
    return (T) values[at];
  }
}
