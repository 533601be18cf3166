package latchkey.audit;

import static java.util.stream.Collectors.joining;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.Predicate;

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
    boolean endsAs(Range other) {
      return end == other.end && compareRuns(other) == 0;
    }

    private int compareRuns(Range other) {
      int order = server.compareTo(other.server);
      return order != 0 ? order : run.compareTo(other.run);
    }

    private int compareStarts(Range other) {
      int order = compareRuns(other);
      return order != 0 ? order : Long.compare(first, other.first);
    }

    private boolean isBefore(Range other) {
      int order = compareRuns(other);
      return order < 0 || (order == 0 && end <= other.first);
    }

    private Range with(long newFirst, long newEnd) {
      return new Range(server, run, newFirst, newEnd);
    }
  }

  /** Ranges that are known to be in order, with no two that touch. It is built from the first. */
  private static final class Ordered extends AbstractList<Range> implements RandomAccess {
    private final ArrayList<Range> ranges = new ArrayList<>();

    @Override
    public Range get(int index) {
      return ranges.get(index);
    }

    @Override
    public int size() {
      return ranges.size();
    }

    /** How many are equal, from these places on. It is quick where the two share their objects. */
    int sameAs(int from, Ordered other, int otherFrom) {
      int most = Math.min(size() - from, other.size() - otherFrom);
      int same = 0;
      while (same < most && Objects.equals(get(from + same), other.get(otherFrom + same))) {
        same++;
      }
      return same;
    }

    /** It must not start before the last one does. */
    void append(Range next) {
      Range last = ranges.isEmpty() ? null : ranges.getLast();
      if (last != null && next.first <= last.end && last.compareRuns(next) == 0) {
        if (next.end > last.end) {
          ranges.set(ranges.size() - 1, last.with(last.first, next.end));
        }
      } else if (next.first < next.end) {
        ranges.add(next);
      }
    }

    /** Once one of them stands apart from those before it, the rest are copied unseen. */
    void append(List<Range> ordered, int from, int to) {
      for (int size = size(); from < to && size() == size; from++) {
        append(ordered.get(from));
      }
      if (from < to) {
        ranges.addAll(((Ordered) ordered).ranges.subList(from, to));
      }
    }
  }

  /** Takes ranges in any order, and they may overlap. */
  public Ranges {
    if (!(list instanceof Ordered)) {
      var sorted = new ArrayList<>(list);
      sorted.sort(Range::compareStarts);
      var merged = new Ordered();
      sorted.forEach(merged::append);
      list = merged;
    }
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

  /** Like {@link #minus}, it compares about as many ranges as the smaller set has. */
  public Ranges plus(Ranges other) {
    if (other.list.size() > list.size()) {
      return other.plus(this);
    }
    if (other.isEmpty()) {
      return this;
    }
    var both = new Ordered();
    int copied = 0;
    for (Range range : other.list) {
      int next = first(copied, it -> it.compareStarts(range) > 0);
      both.append(list, copied, next);
      both.append(range);
      copied = next;
    }
    both.append(list, copied, list.size());
    return new Ranges(both);
  }

  public Ranges minus(Ranges other) {
    if (other.isEmpty()) {
      return this;
    }
    var left = new Ordered();
    for (int mine = 0, theirs = 0; mine < list.size(); ) {
      Range range = list.get(mine);
      int same = ((Ordered) list).sameAs(mine, (Ordered) other.list, theirs);
      if (same > 0) {
        mine += same;
        theirs += same;
        continue;
      }
      theirs = other.first(theirs, it -> !it.isBefore(range));
      if (other.meets(theirs, range)) {
        long from = range.first;
        for (int i = theirs; other.meets(i, range); i++) {
          if (from < other.list.get(i).first) {
            left.append(range.with(from, other.list.get(i).first));
          }
          from = other.list.get(i).end;
        }
        if (from < range.end) {
          left.append(range.with(from, range.end));
        }
        mine++;
      } else {
        Range cut = theirs < other.list.size() ? other.list.get(theirs) : null;
        int next = first(mine, it -> cut != null && !it.isBefore(cut));
        left.append(list, mine, next);
        mine = next;
      }
    }
    return new Ranges(left);
  }

  /** What both have. */
  public Ranges within(Ranges other) {
    return other.list.size() < list.size() ? other.within(this) : minus(minus(other));
  }

  public Ranges ofServer(String server) {
    int from = first(0, it -> it.server.compareTo(server) >= 0);
    var own = new Ordered();
    own.append(list, from, first(from, it -> !it.server.equals(server)));
    return new Ranges(own);
  }

  public Ranges ofServers(Collection<String> servers) {
    return union(servers.stream().map(this::ofServer).toList());
  }

  /** Costs little if either is small. */
  public boolean overlaps(Ranges other) {
    if (other.list.size() < list.size()) {
      return other.overlaps(this);
    }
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
    return first(0, it -> !it.isBefore(range));
  }

  /** The first index from this one at which the test holds, as it must at all later ones. */
  private int first(int from, Predicate<Range> test) {
    int low = from;
    int high = from;
    for (int step = 1; high < list.size() && !test.test(list.get(high)); step *= 2) {
      low = high + 1;
      high += step;
    }
    for (high = Math.min(high, list.size()); low < high; ) {
      int middle = (low + high) >>> 1;
      if (test.test(list.get(middle))) {
        high = middle;
      } else {
        low = middle + 1;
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
