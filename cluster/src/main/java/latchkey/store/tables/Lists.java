package latchkey.store.tables;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Changed copies of short, immutable lists. */
public final class Lists {
  public static final int NOWHERE = -1;

  private Lists() {}

  public static <T> int indexOf(List<T> items, Predicate<T> wanted) {
    for (int at = 0; at < items.size(); at++) {
      if (wanted.test(items.get(at))) {
        return at;
      }
    }
    return NOWHERE;
  }

  public static <T> int lastIndexOf(List<T> items, Predicate<T> wanted) {
    int fromTheEnd = indexOf(items.reversed(), wanted);
    return fromTheEnd == NOWHERE ? NOWHERE : items.size() - 1 - fromTheEnd;
  }

  public static <T> List<T> plus(List<T> items, T item) {
    if (items.isEmpty()) {
      return List.of(item);
    }
    var copy = new ArrayList<>(items);
    copy.add(item);
    return List.copyOf(copy);
  }

  public static <T> List<T> replacing(List<T> items, int at, T item) {
    var copy = new ArrayList<>(items);
    copy.set(at, item);
    return List.copyOf(copy);
  }

  public static <T> List<T> without(List<T> items, int at) {
    var copy = new ArrayList<>(items);
    copy.remove(at);
    return List.copyOf(copy);
  }

  /** The same list if all are kept. */
  public static <T> List<T> keeping(List<T> items, Predicate<T> kept) {
    return indexOf(items, kept.negate()) == NOWHERE
        ? items
        : List.copyOf(items.stream().filter(kept).toList());
  }
}
