package latchkey.model.estate;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import latchkey.model.Prefix;
import latchkey.model.estate.Lineage.Origin;
import latchkey.model.tables.Table;
import latchkey.wire.Feature;
import org.jspecify.annotations.Nullable;

/** Works out which records inherit from which in one change to the inventory. */
public final class Succession {
  private static final Comparator<Prefix> BY_ADDRESS =
      Comparator.comparing(Prefix::high, Long::compareUnsigned)
          .thenComparing(Prefix::low, Long::compareUnsigned)
          .thenComparingInt(Prefix::length);

  /** How deep origins are nested while {@link Lineages#former} is not kept. */
  private static final int NESTED_DEPTH = 4;

  public static final int FEW_EDITS = 100;

  private final Estate before;
  private final Estate after;
  private final long index;
  private final boolean byBox;
  private final boolean keepsRemoved;
  private final boolean knowsItsBox;
  private final Table<String, Lineage>.Editor byName;
  private final Table<String, Lineage>.Editor replaced;
  private final Table<Prefix, Origin>.Editor vacated;
  private final List<Origin> justVacated = new ArrayList<>();

  /** Has the length of each prefix that was ever vacated. */
  private final BitSet vacatedLengths = new BitSet();

  /** What each record inherits by address. */
  private final Map<String, List<Origin>> taken = new TreeMap<>();

  /** Made only if a network is put, which must find the addresses inside it. */
  private @Nullable NavigableMap<Prefix, Origin> vacatedInOrder;

  Succession(Estate before, Estate after, long index, int level) {
    byBox = Feature.HAND_OVER_BY_BOX.isOnAt(level);
    keepsRemoved = Feature.WHOLE_LISTINGS.isOnAt(level);
    knowsItsBox = Feature.SHELLS_IN_DOUBT.isOnAt(level);
    replaced = before.lineages().former().edit();
    this.before = before;
    this.after = after;
    this.index = index;
    byName = before.lineages().byName().edit();
    vacated = before.lineages().vacated().edit();
  }

  Lineages of(List<String> edited) {
    var names = new TreeSet<String>();
    // A large import is nearly all new names. They vacate nothing, so their order does not matter.
    var added = new ArrayList<Device>();
    for (String name : edited) {
      Device old = before.devices().get(name);
      Device now = after.devices().get(name);
      if (old == null && now != null && before.lineages().of(name) == null) {
        added.add(now);
      } else if (hasMoved(old, now)) {
        names.add(name);
      }
    }
    if (names.isEmpty() && added.isEmpty()) {
      return before.lineages();
    }
    names.forEach(this::vacate);
    findVacatedLengths(edited.size());
    names.forEach(this::occupy);
    added.forEach(now -> now.addresses().forEach(address -> occupy(now, address)));
    names.addAll(taken.keySet());
    names.forEach(this::succeed);
    taken.values().forEach(origins -> origins.forEach(this::noteSuccession));
    return new Lineages(byName.done(), vacated.done(), replaced.done(), before.lineages().keys());
  }

  /** Parts the lines of each record that took them to a new address from the old address's. */
  Lineages ofRenumbered() {
    before
        .lineages()
        .vacated()
        .values()
        .map(Origin::from)
        .filter(left -> sharesItsLines(left, placeIn(before, left.place().name())))
        .map(left -> left.place().name())
        .distinct()
        .forEach(name -> begin(name, lineageBefore(requireNonNull(placeIn(before, name))), false));
    return new Lineages(byName.done(), vacated.done(), replaced.done(), before.lineages().keys());
  }

  static boolean hasMoved(@Nullable Device old, @Nullable Device now) {
    if (old == null || now == null) {
      return !Objects.equals(old, now);
    }
    return !Place.of(old).equals(Place.of(now)) || !old.addresses().equals(now.addresses());
  }

  /** A small change tries every length, which costs it less than reading every vacated address. */
  private void findVacatedLengths(int edits) {
    if (edits <= FEW_EDITS) {
      vacatedLengths.set(0, Prefix.MAX_LENGTH + 1);
    } else {
      before.lineages().vacatedLengths().forEach(vacatedLengths::set);
      justVacated.forEach(origin -> vacatedLengths.set(origin.from().place().prefix().length()));
    }
  }

  private boolean sharesItsLines(Lineage left, @Nullable Place now) {
    return now != null && lineageBefore(now).hasTheLinesOf(left);
  }

  /** A record that gives up its address leaves its boxes to any network around them. */
  private void vacate(String name) {
    for (Prefix address : addressesIn(before, name)) {
      if (!addressesIn(after, name).contains(address)) {
        Lineage old = lineageBefore(requireNonNull(placeIn(before, name)));
        Origin origin = leaving(old.at(address), address);
        vacated.put(address, origin);
        justVacated.add(origin);
        take(after.deviceAt(address), origin);
      }
    }
  }

  /** A record with a new address takes boxes from whoever had them, last or until now. */
  private void occupy(String name) {
    for (Prefix address : addressesIn(after, name)) {
      if (!addressesIn(before, name).contains(address)) {
        occupy(requireNonNull(after.devices().get(name)), address);
      }
    }
  }

  private void occupy(Device now, Prefix address) {
    Device holder = before.deviceAt(address);
    if (holder != null) {
      Lineage held = lineageBefore(Place.of(holder));
      take(now, leaving(holder.prefix().isHost() ? held.at(address) : held, address));
      if (byBox) {
        return; // It has inherited from whoever had them before it.
      }
    }
    for (int length = vacatedLengths.previousSetBit(address.length());
        length >= 0;
        length = vacatedLengths.previousSetBit(length - 1)) {
      Origin left = vacated.get(address.shortenedTo(length));
      if (left != null) {
        take(now, new Origin(left.from(), address, left.leftAt()));
      }
    }
    if (!address.isHost()) {
      for (Origin left : vacatedInOrder().tailMap(address, false).values()) {
        if (!address.contains(left.boxes())) {
          break;
        }
        take(now.equals(after.deviceAt(left.boxes())) ? now : null, left);
      }
    }
  }

  private void take(@Nullable Device heir, Origin origin) {
    if (heir != null
        && !hasKeptItsBox(heir, origin)
        && (!isInheritedByName(heir.name(), origin.from()) || becomesABox(heir, origin))) {
      taken.computeIfAbsent(heir.name(), _ -> new ArrayList<>()).add(origin);
    }
  }

  /**
   * Whether the box has only dropped one of its other addresses, and takes it back. Each record at
   * its first address has handed its lines to the next, so they are newer than those that it left.
   */
  private boolean hasKeptItsBox(Device heir, Origin dropped) {
    Lineage left = dropped.from();
    Prefix first = heir.prefix();
    Prefix other = left.place().prefix();
    if (!knowsItsBox || !first.isHost() || !other.isHost() || first.equals(other)) {
      return false;
    }
    Lineage own = lineageBefore(Place.of(heir));
    while (own.place().prefix().equals(first)) {
      if (own.place().name().equals(left.place().name()) && own.generation() <= left.generation()) {
        return own.generation() == left.generation() && own.hasTheLinesOf(left);
      }
      // What was handed on before the address was dropped may lack shells that were left there.
      Origin earlier =
          own.origins().reversed().stream()
              .filter(it -> it.from().place().prefix().equals(first))
              .findFirst()
              .orElse(null);
      if (earlier == null || earlier.leftAt() < dropped.leftAt()) {
        return false;
      }
      own = before.lineages().whole(earlier.from());
    }
    return false;
  }

  /** In a network each address is a box of its own, and only the first is inherited by name. */
  private boolean becomesABox(Device heir, Origin origin) {
    Place old = before.lastPlaceOf(heir.name());
    return byBox
        && !heir.prefix().isHost()
        && old != null
        && !old.prefix().equals(origin.from().place().prefix());
  }

  /** What a record left at an earlier address may since have been ended by another box's word. */
  private boolean isInheritedByName(String heir, Lineage from) {
    return heir.equals(from.place().name())
        && (!byBox || lineageBefore(from.place()).hasTheLinesOf(from));
  }

  private void succeed(String name) {
    Place old = placeIn(before, name);
    Place now = placeIn(after, name);
    Lineage former = old == null ? before.lineages().of(name) : lineageBefore(old);
    if (now == null) {
      Optional<Device> record =
          Optional.ofNullable(before.devices().get(name))
              .filter(it -> keepsRemoved && it.takesDisconnects());
      byName.put(name, requireNonNull(former).keeping(record));
      return;
    }
    boolean keepsLines = old != null && keepsLines(old, now);
    if (!taken.containsKey(name) && (former == null || keepsLines)) {
      if (former != null && former.generation() > 0) {
        byName.put(
            name,
            new Lineage(now, former.generation(), former.incarnation(), false, former.origins()));
      }
      return;
    }
    begin(name, former, keepsLines);
  }

  private void begin(String name, @Nullable Lineage former, boolean keepsLines) {
    var origins = new ArrayList<>(distinct(taken.getOrDefault(name, List.of())));
    if (former != null) {
      origins.add(leaving(former, Prefix.EVERYWHERE));
      if (byBox && former.generation() > 0) {
        replaced.put(former.id(), former.keeping(Optional.empty()));
      }
    }
    Place now = requireNonNull(placeIn(after, name));
    int generation = 1 + origins.stream().mapToInt(it -> it.from().generation()).max().orElse(0);
    int incarnation = keepsLines ? requireNonNull(former).incarnation() : generation;
    byName.put(name, new Lineage(now, generation, incarnation, false, List.copyOf(origins)));
  }

  private void noteSuccession(Origin origin) {
    String name = origin.from().place().name();
    Lineage removed = after.devices().get(name) == null ? byName.get(name) : null;
    Place place = origin.from().place();
    if (removed != null
        && !removed.succeeded()
        && origin.boxes().contains(place.prefix())
        && (!keepsRemoved || removed.hasTheLinesOf(origin.from()))) {
      byName.put(name, removed.asSucceeded(keepsRemoved ? index : 0));
    }
  }

  private NavigableMap<Prefix, Origin> vacatedInOrder() {
    if (vacatedInOrder == null) {
      var all = new TreeMap<Prefix, Origin>(BY_ADDRESS);
      before.lineages().vacated().values().forEach(origin -> all.put(origin.boxes(), origin));
      justVacated.forEach(origin -> all.put(origin.boxes(), origin));
      vacatedInOrder = all;
    }
    return vacatedInOrder;
  }

  private Origin leaving(Lineage from, Prefix boxes) {
    return from.leaving(boxes, index, byBox ? 0 : NESTED_DEPTH);
  }

  private Lineage lineageBefore(Place place) {
    Lineage known = before.lineages().of(place.name());
    return known == null ? Lineage.first(place) : known;
  }

  /** One link may be found from both of its ends. */
  private static List<Origin> distinct(List<Origin> origins) {
    var found = new LinkedHashMap<List<Object>, Origin>();
    for (Origin it : origins) {
      found.putIfAbsent(List.of(it.from().place(), it.boxes(), it.leftAt()), it);
    }
    return List.copyOf(found.values());
  }

  /**
   * The inventory cannot tell whether a box has moved with its record or has been replaced. So the
   * old address keeps the lines as they are, where nothing that the new one says can end a shell.
   */
  private boolean keepsLines(Place old, Place now) {
    boolean renumbers = !byBox && old.prefix().isHost() && now.prefix().isHost();
    boolean keepsAddresses =
        old.prefix().equals(now.prefix())
            && addressesIn(after, now.name()).containsAll(addressesIn(before, old.name()));
    return old.platform().equals(now.platform())
        && old.region().equals(now.region())
        && (keepsAddresses || renumbers);
  }

  private static List<Prefix> addressesIn(Estate estate, String name) {
    Device device = estate.devices().get(name);
    return device == null ? List.of() : device.addresses();
  }

  private static @Nullable Place placeIn(Estate estate, String name) {
    Device device = estate.devices().get(name);
    return device == null ? null : Place.of(device);
  }
}
