package latchkey.audit;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * A set of records, by their numbers. It says what a file or a machine holds, what is owed, and how
 * far an exporter has come.
 *
 * @param list in order, with no two that touch
 */
public record Ranges(List<Range> list) {
  public static final Ranges NONE = new Ranges(List.of());

  /** The records from {@code first} up to, but without, {@code end}, of one run of one server. */
  public record Range(String server, String run, long first, long end) {
    private int compareRuns(Range other) {
      int order = server.compareTo(other.server);
      return order != 0 ? order : run.compareTo(other.run);
    }

    private boolean isBefore(Range other) {
      int order = compareRuns(other);
      return order < 0 || (order == 0 && end <= other.first);
    }

    private Range with(long newFirst, long newEnd) {
      return new Range(server, run, newFirst, newEnd);
    }
  }

  /** Takes ranges in any order, and they may overlap. */
  public Ranges {
    var sorted = new ArrayList<>(list);
    sorted.sort(((Comparator<Range>) Range::compareRuns).thenComparingLong(Range::first));
    var merged = new ArrayList<Range>();
    for (Range next : sorted) {
      Range last = merged.isEmpty() ? null : merged.getLast();
      if (last != null && last.compareRuns(next) == 0 && next.first <= last.end) {
        merged.set(merged.size() - 1, last.with(last.first, Math.max(last.end, next.end)));
      } else if (next.first < next.end) {
        merged.add(next);
      }
    }
    list = List.copyOf(merged);
  }

  public static Ranges of(String server, String run, long first, long end) {
    return new Ranges(List.of(new Range(server, run, first, end)));
  }

  public static Ranges union(Collection<Ranges> sets) {
    return new Ranges(sets.stream().flatMap(set -> set.list.stream()).toList());
  }

  /** Reads what {@link #text} wrote, and throws {@link IllegalArgumentException} at the rest. */
  public static Ranges parse(String text) {
    return new Ranges(text.lines().map(Ranges::parseLine).toList());
  }

  /** One line for each range: its server, its run, and its first and last numbers. */
  public String text() {
    return list.stream()
        .map(it -> it.server + ' ' + it.run + ' ' + it.first + ' ' + (it.end - 1) + '\n')
        .collect(joining());
  }

  public boolean isEmpty() {
    return list.isEmpty();
  }

  public long count() {
    return list.stream().mapToLong(range -> range.end - range.first).sum();
  }

  public Ranges plus(Ranges other) {
    return union(List.of(this, other));
  }

  public Ranges minus(Ranges other) {
    var left = new ArrayList<Range>();
    for (Range range : list) {
      long from = range.first;
      for (int i = other.firstNotBefore(range); other.meets(i, range); i++) {
        left.add(range.with(from, other.list.get(i).first));
        from = other.list.get(i).end;
      }
      left.add(range.with(from, range.end));
    }
    left.removeIf(range -> range.first >= range.end);
    return new Ranges(left);
  }

  /** What both have. */
  public Ranges within(Ranges other) {
    return minus(minus(other));
  }

  public Ranges ofServer(String server) {
    return new Ranges(list.stream().filter(range -> range.server.equals(server)).toList());
  }

  /** Costs little however large the other is. */
  public boolean overlaps(Ranges other) {
    return list.stream().anyMatch(range -> other.meets(other.firstNotBefore(range), range));
  }

  public boolean containsAll(Ranges other) {
    return other.minus(this).isEmpty();
  }

  public boolean contains(Stored record) {
    Range range = record.range();
    return meets(firstNotBefore(range), range);
  }

  private boolean meets(int index, Range range) {
    return index < list.size() && !range.isBefore(list.get(index));
  }

  private int firstNotBefore(Range range) {
    int low = 0;
    for (int high = list.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (list.get(middle).isBefore(range)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static Range parseLine(String line) {
    String[] words = line.split(" ", -1);
    if (words.length != 4) {
      throw new IllegalArgumentException("a range is a server, a run and two numbers");
    }
    return new Range(words[0], words[1], Long.parseLong(words[2]), Long.parseLong(words[3]) + 1);
  }
}
