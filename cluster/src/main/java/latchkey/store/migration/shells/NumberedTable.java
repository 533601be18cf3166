package latchkey.store.migration.shells;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Immutable values in the order of their numbers.
 *
 * <p>There may be millions, and a snapshot must not stall the loop to copy them. So they lie in
 * pages, which a snapshot shares until one is next changed. Pages are small because one value that
 * outlives its neighbours keeps its whole page.
 */
public final class NumberedTable<T> {
  private static final int PAGE_BITS = 6;
  private static final int PAGE_SIZE = 1 << PAGE_BITS;

  private static final class Page {
    @Nullable Object[] slots = new Object[PAGE_SIZE];
    int count;
    boolean shared;
  }

  private final NavigableMap<Long, Page> pages = new TreeMap<>();

  /** Adds the value, or replaces the one with this number. */
  public void put(long number, T value) {
    set(number, value);
  }

  public void remove(long number) {
    set(number, null);
  }

  /** At most {@code limit} values, from the one after this number on. */
  public List<T> after(long number, int limit) {
    var found = new ArrayList<T>();
    long first = number + 1;
    for (var page : pages.tailMap(first >> PAGE_BITS, true).entrySet()) {
      int from = page.getKey() == first >> PAGE_BITS ? (int) (first % PAGE_SIZE) : 0;
      for (int at = from; at < PAGE_SIZE; at++) {
        if (found.size() == limit) {
          return found;
        }
        Object value = page.getValue().slots[at];
        if (value != null) {
          found.add(cast(value));
        }
      }
    }
    return found;
  }

  /** At most {@code limit} values, from the one before this number backward. */
  public List<T> before(long number, int limit) {
    var found = new ArrayList<T>();
    for (var page : pages.headMap(number >> PAGE_BITS, true).reversed().entrySet()) {
      for (int at = PAGE_SIZE - 1; at >= 0; at--) {
        if (found.size() == limit) {
          return found;
        }
        Object value = page.getValue().slots[at];
        if (value != null && (page.getKey() << PAGE_BITS) + at < number) {
          found.add(cast(value));
        }
      }
    }
    return found;
  }

  /** Every value as it is now. Any thread may ask for them later. */
  public Supplier<List<T>> freeze() {
    var frozen = new ArrayList<@Nullable Object[]>(pages.size());
    for (Page page : pages.values()) {
      page.shared = true;
      frozen.add(page.slots);
    }
    return () ->
        frozen.stream().flatMap(Arrays::stream).filter(Objects::nonNull).map(this::cast).toList();
  }

  private void set(long number, @Nullable T value) {
    Page page = pages.computeIfAbsent(number >> PAGE_BITS, _ -> new Page());
    if (page.shared) {
      page.slots = page.slots.clone();
      page.shared = false;
    }
    int at = (int) (number % PAGE_SIZE);
    page.count += (value == null ? 0 : 1) - (page.slots[at] == null ? 0 : 1);
    page.slots[at] = value;
    if (page.count == 0) {
      pages.remove(number >> PAGE_BITS);
    }
  }

  @SuppressWarnings("unchecked") // Only put fills a slot.
  private T cast(Object value) {
    return (T) value;
  }
}
