package latchkey.model.estate;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toCollection;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import latchkey.model.Prefix;
import latchkey.model.platforms.Line;
import latchkey.model.tables.Packing;
import latchkey.model.tables.Table;
import org.jspecify.annotations.Nullable;

/**
 * The inventory's memory of renames, moves and removals. Immutable. Nothing is ever dropped from
 * it, since a box may come back at any time with its shells still open.
 *
 * @param byName of each record that inherits, and of each that was removed
 * @param vacated for each address that a record gave up, the last to do so
 * @param former the generations that later ones have replaced, by name and generation
 */
public record Lineages(
    Table<String, Lineage> byName,
    Table<Prefix, Lineage.Origin> vacated,
    Table<String, Lineage> former,
    FormerKeys keys) {
  private static final int INHERITS = 1;
  private static final int TAKES_DISCONNECTS = 2;

  public static final Packing<String, Lineage> BY_NAME =
      Packing.flat(
          Lineage.class,
          it -> it.place().name(),
          it ->
              (it.origins().isEmpty() ? 0 : INHERITS)
                  | (it.removed().isEmpty() ? 0 : TAKES_DISCONNECTS));

  /** The trait is the length of the prefix. */
  public static final Packing<Prefix, Lineage.Origin> VACATED =
      Packing.flat(
          Lineage.Origin.class,
          it -> it.from().place().prefix(),
          it -> it.from().place().prefix().length());

  public static final Packing<String, Lineage> FORMER = Packing.flat(Lineage.class, Lineage::id);

  public static final Lineages NONE =
      new Lineages(
          Table.empty(BY_NAME), Table.empty(VACATED), Table.empty(FORMER), FormerKeys.NONE);

  public static Lineages of(
      Collection<Lineage> lineages,
      Collection<Lineage.Origin> vacated,
      Collection<Lineage> former) {
    var byName = NONE.byName.edit();
    lineages.forEach(lineage -> byName.put(lineage.place().name(), lineage));
    var byAddress = NONE.vacated.edit();
    vacated.forEach(origin -> byAddress.put(origin.from().place().prefix(), origin));
    var byGeneration = NONE.former.edit();
    former.forEach(lineage -> byGeneration.put(lineage.id(), lineage));
    return new Lineages(byName.done(), byAddress.done(), byGeneration.done(), FormerKeys.NONE);
  }

  public Lineages with(FormerKeys others) {
    return others.equals(keys) ? this : new Lineages(byName, vacated, former, others);
  }

  /** Null for a record that inherits nothing, as most do. */
  public @Nullable Lineage of(String device) {
    return byName.get(device);
  }

  /** What an origin refers to, with its own origins if they are known. */
  public Lineage whole(Lineage named) {
    Lineage now = of(named.place().name());
    Lineage known =
        now != null && now.generation() == named.generation() ? now : former.get(named.id());
    return known != null && named.origins().isEmpty() ? known : named;
  }

  /**
   * Whether the record has begun its lines afresh since this index, or was removed or succeeded
   * since.
   */
  public boolean hasLeftSince(Lineage record, long index) {
    Lineage.Origin left = vacated.get(record.place().prefix());
    return record.hasMovedSince(index)
        || record.succeededAt() > index
        || (record.succeeded() && left != null && left.leftAt() > index);
  }

  /** Where the heir's boxes have been since this index. */
  public Stream<Place> placesLeftSince(Lineage heir, long index) {
    var places = new HashMap<String, Place>();
    var origins = new ArrayDeque<>(heir.origins());
    while (!origins.isEmpty()) {
      Lineage.Origin origin = origins.remove();
      Lineage former = requireNonNullElse(of(origin.from().place().name()), origin.from());
      // One box of a network is not what succeeded that network, nor is an earlier incarnation.
      boolean whole =
          origin.boxes().contains(origin.from().place().prefix())
              && former.hasTheLinesOf(origin.from());
      if (Math.max(origin.leftAt(), whole ? former.succeededAt() : 0) > index
          && places.put(origin.from().id(), origin.from().place()) == null) {
        origins.addAll(whole(origin.from()).origins());
      }
    }
    return places.values().stream();
  }

  /** The device's name, and that of each record whose boxes it may have. */
  public Set<String> namesBehind(String device) {
    var names = new HashSet<>(Set.of(device));
    Lineage heir = of(device);
    if (heir != null) {
      placesLeftSince(heir, -1).forEach(place -> names.add(place.name()));
    }
    return names;
  }

  /** Whether its shard keeps each line that its box has ever had as it would keep a new one. */
  public boolean hasAllItsLines(Device now) {
    Lineage lineage = of(now.name());
    return lineage == null
        || placesLeftSince(lineage, -1)
            .allMatch(
                it ->
                    it.equals(new Place(now.name(), it.prefix(), now.platform(), now.region()))
                        && (it.prefix().equals(now.prefix())
                            || (it.prefix().isHost() && now.prefix().isHost())));
  }

  /**
   * The other records that have taken a box from one of these devices, since its index. For those
   * that {@code ever} names, any time counts.
   */
  public Set<String> heirsOf(Map<String, Long> devices, Predicate<String> ever) {
    if (devices.isEmpty()) {
      return Set.of();
    }
    return heirs()
        .filter(heir -> inheritsFrom(heir, devices, ever.test(heir.place().name())))
        .map(heir -> heir.place().name())
        .collect(toCollection(TreeSet::new));
  }

  /** By each device's name, the other records that have taken a box from it since this index. */
  public Map<String, Set<String>> heirsSince(long index) {
    var heirs = new HashMap<String, Set<String>>();
    heirs()
        .forEach(
            heir ->
                placesLeftSince(heir, index)
                    .map(Place::name)
                    .filter(name -> !name.equals(heir.place().name()))
                    .forEach(
                        name ->
                            heirs
                                .computeIfAbsent(name, _ -> new TreeSet<>())
                                .add(heir.place().name())));
    return heirs;
  }

  /** The removed records that Disconnect-Requests are still sent for. */
  Stream<Device> removedRecipients() {
    return byName
        .valuesWhere(it -> (it & TAKES_DISCONNECTS) != 0)
        .flatMap(it -> it.removed().stream());
  }

  /** That of each vacated prefix. */
  IntStream vacatedLengths() {
    return vacated.traits();
  }

  private Stream<Lineage> heirs() {
    return byName.valuesWhere(it -> (it & INHERITS) != 0);
  }

  private boolean inheritsFrom(Lineage heir, Map<String, Long> devices, boolean ever) {
    return placesLeftSince(heir, -1)
        .map(Place::name)
        .filter(name -> devices.containsKey(name) && !name.equals(heir.place().name()))
        .anyMatch(
            name ->
                ever
                    || placesLeftSince(heir, devices.getOrDefault(name, 0L) - 1)
                        .anyMatch(place -> place.name().equals(name)));
  }

  /** The record by which Disconnect-Requests are sent for a device's lines, if any are. */
  public static @Nullable Device recipientOf(String name, Estate estate) {
    Device device = estate.devices().get(name);
    Lineage lineage = estate.lineages().of(name);
    return device != null
        ? device.takesDisconnects() ? device : null
        : lineage == null ? null : lineage.removed().orElse(null);
  }

  /** With the secrets of removed records sealed anew. */
  public Lineages resealed(List<Edit.ResealDevice> reseals) {
    var edited = byName.edit();
    for (Edit.ResealDevice reseal : reseals) {
      Lineage old = of(reseal.name());
      if (old != null) {
        old.removed()
            .filter(it -> it.sealedSecrets().equals(reseal.from()))
            .map(it -> old.keeping(Optional.of(it.withSecrets(reseal.to()))))
            .ifPresent(it -> edited.put(reseal.name(), it));
      }
    }
    return reseals.isEmpty() ? this : new Lineages(edited.done(), vacated, former, keys);
  }

  /** Where the record was before it came to its address, or null if it has had no other. */
  public Lineage.@Nullable Origin lastRenumbering(String device) {
    return lastRenumbering(of(device));
  }

  private Lineage.@Nullable Origin lastRenumbering(@Nullable Lineage heir) {
    while (heir != null) {
      Lineage.Origin own = heir.originByName();
      if (own == null || !own.from().place().prefix().equals(heir.place().prefix())) {
        return own;
      }
      heir = whole(own.from());
    }
    return null;
  }

  /** The records that have had two prefixes, of which either was a network. */
  public Stream<String> renumberedNetworks() {
    return heirs().filter(this::isARenumberedNetwork).map(it -> it.place().name());
  }

  private boolean isARenumberedNetwork(Lineage heir) {
    for (var left = lastRenumbering(heir);
        left != null;
        left = lastRenumbering(whole(left.from()))) {
      if (!heir.place().prefix().isHost() || !left.from().place().prefix().isHost()) {
        return true;
      }
    }
    return false;
  }

  /** The index of the record's last change of prefix, if it has had an earlier one too; or 0. */
  public long renumberedAgainAt(String device) {
    Lineage.Origin last = lastRenumbering(device);
    return last == null || lastRenumbering(whole(last.from())) == null ? 0 : last.leftAt();
  }

  /**
   * The address that a box had while its record had this prefix.
   *
   * @param mayBeAnothers the record has since been a network with that address, while the box was
   *     at a different one
   */
  public record Stay(Prefix record, Prefix box, boolean mayBeAnothers) {
    private boolean hasAnotherBoxAt(Prefix address) {
      return record.contains(address) && !box.equals(address);
    }
  }

  /**
   * Where the line's box was under the former prefixes of its record, the newest first. A box moves
   * with a record that goes from one host to another, and otherwise stays where it is.
   */
  public List<Stay> staysOf(Line line) {
    var stays = new ArrayList<Stay>();
    Lineage heir = of(line.device());
    Lineage.Origin left = lastRenumbering(heir);
    if (heir == null || left == null) {
      return stays;
    }
    Prefix later = heir.place().prefix();
    Prefix box = line.box().isEmpty() ? later : Prefix.parse(line.box());
    stays.add(new Stay(later, box, false));
    for (; left != null && later.contains(box); left = lastRenumbering(whole(left.from()))) {
      Prefix former = left.from().place().prefix();
      box = former.isHost() && later.isHost() ? former : box;
      if (former.contains(box)) {
        Prefix there = box;
        boolean reused =
            !former.isHost() && stays.stream().anyMatch(it -> it.hasAnotherBoxAt(there));
        stays.add(new Stay(former, box, reused));
      }
      later = former;
    }
    return stays.subList(1, stays.size());
  }

  /** The name of the earliest record that is known to have had this address of the device's. */
  public String firstNameAt(String device, Prefix address) {
    String name = device;
    for (Lineage heir = of(device); heir != null; ) {
      name = heir.place().name();
      heir =
          heir.origins().stream()
              .filter(it -> it.boxes().contains(address))
              .map(Lineage.Origin::from)
              .filter(from -> from.place().prefix().contains(address))
              .findFirst()
              .map(this::whole)
              .orElse(null);
    }
    return name;
  }

  /** Without its origins, if {@link #whole} can find them. */
  public Lineage brief(Lineage lineage) {
    Lineage named = lineage.cutTo(0);
    return whole(named).origins().equals(lineage.origins()) ? named : lineage;
  }

  /** After a change at this index, which put or removed the devices of these names. */
  public static Lineages after(
      Estate before, Estate after, List<String> edited, long index, int level) {
    return edited.isEmpty()
        ? before.lineages()
        : new Succession(before, after, index, level).of(edited);
  }

  /**
   * Earlier feature levels took an heir of any of a removed record's addresses for its successor.
   */
  public Lineages withTrueSuccessors() {
    var inherited = new HashSet<String>();
    Stream.concat(byName.values(), former.values())
        .flatMap(heir -> heir.origins().stream().filter(it -> !heir.hasTheLinesOf(it.from())))
        .filter(origin -> origin.boxes().contains(origin.from().place().prefix()))
        .map(Lineage.Origin::from)
        .filter(from -> requireNonNullElse(of(from.place().name()), from).hasTheLinesOf(from))
        .forEach(from -> inherited.add(from.place().name()));
    var corrected = byName.edit();
    byName
        .values()
        .filter(it -> it.succeeded() && !inherited.contains(it.place().name()))
        .forEach(
            it ->
                corrected.put(
                    it.place().name(),
                    new Lineage(
                        it.place(), it.generation(), it.incarnation(), false, it.origins())));
    return new Lineages(corrected.done(), vacated, former, keys);
  }

  /** After the change at this index has raised the feature level to this one. */
  public static Lineages raised(Estate estate, long index, int level) {
    return new Succession(estate, estate, index, level).ofRenumbered();
  }
}
