package latchkey.model.estate;

import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import latchkey.model.Prefix;
import latchkey.model.platforms.Line;
import latchkey.model.tables.Packing;
import latchkey.model.tables.Table;

/** The {@link Tenure} of each address that has changed hands. Immutable. */
public final class Tenures {
  /** The trait is the hash code of the name that left the address. */
  public static final Packing<Prefix, Tenure> BY_PREFIX =
      Packing.flat(
          Tenure.class,
          Tenure::prefix,
          it -> it.leftBy().map(left -> left.names().name().hashCode()).orElse(0));

  public static final Tenures NONE = new Tenures(Table.empty(BY_PREFIX), new int[0], false);

  private final Table<Prefix, Tenure> byPrefix;

  /** Of every prefix here, longest first. */
  private final int[] lengths;

  private final boolean mayHaveLostOnes;

  private Tenures(Table<Prefix, Tenure> byPrefix, int[] lengths, boolean mayHaveLostOnes) {
    this.byPrefix = byPrefix;
    this.lengths = lengths;
    this.mayHaveLostOnes = mayHaveLostOnes;
  }

  /** What would otherwise take a walk through the table. */
  public record Summary(long[] prefixLengths, boolean mayHaveLostOnes) {}

  public static Tenures of(Table<Prefix, Tenure> byPrefix, Summary summary) {
    return new Tenures(
        byPrefix, PackedEstate.longestFirst(summary.prefixLengths()), summary.mayHaveLostOnes());
  }

  public Summary summary() {
    return new Summary(IntStream.of(lengths).asLongStream().toArray(), mayHaveLostOnes);
  }

  public Table<Prefix, Tenure> byPrefix() {
    return byPrefix;
  }

  /** That of the box which a line of this device is on. A host's is that of all its addresses. */
  public Tenure of(Device device, Line line) {
    Prefix own = device.prefix();
    boolean inANetwork = !line.box().isEmpty() && lengths.length > 0;
    Tenure all = at(inANetwork ? Prefix.parse(line.box()) : own, own.length());
    for (Prefix other : device.otherAddresses()) {
      all = all.and(at(other, own.length()));
    }
    return all;
  }

  /** The newest mark on a record that had this box of a network for a while, or 0. */
  public long sweptAt(Prefix box, Prefix network) {
    return at(box, network.length()).sweptAt();
  }

  /** What is noted of this prefix, and of the networks around it that are at least this long. */
  Tenure at(Prefix prefix, int shortest) {
    var all = new Tenure(prefix, 0, 0, 0, Optional.empty(), 0);
    for (int length : lengths) {
      boolean applies = shortest <= length && length <= prefix.length();
      Tenure wider = applies ? byPrefix.get(prefix.shortenedTo(length)) : null;
      all = wider == null ? all : all.and(wider);
    }
    return all;
  }

  /** Whether one may be {@link Tenure#lost}, and so unknown to the inventory's lineages. */
  boolean mayHaveLostOnes() {
    return mayHaveLostOnes;
  }

  public Tenures with(Collection<Tenure> changed) {
    if (changed.isEmpty()) {
      return this;
    }
    var table = byPrefix.edit();
    changed.forEach(each -> table.put(each.prefix(), each));
    return new Tenures(
        table.done(),
        Stream.concat(
                IntStream.of(lengths).boxed(), changed.stream().map(it -> it.prefix().length()))
            .distinct()
            .sorted(Comparator.reverseOrder())
            .mapToInt(Integer::intValue)
            .toArray(),
        mayHaveLostOnes || changed.stream().anyMatch(it -> it.wasLeftBy(String::isEmpty)));
  }

  /** Whoever takes an address that one of these devices has left vacant inherits this mark too. */
  public Tenures afterMarksOn(Set<String> devices, long index) {
    if (devices.isEmpty()) {
      return this;
    }
    int[] hashes = devices.stream().mapToInt(String::hashCode).sorted().toArray();
    return with(
        byPrefix
            .valuesWhere(left -> Arrays.binarySearch(hashes, left) >= 0)
            .filter(it -> it.wasLeftBy(devices::contains))
            .map(it -> it.retired(index))
            .toList());
  }
}
