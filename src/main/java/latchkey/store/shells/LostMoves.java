package latchkey.store.shells;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import latchkey.model.Device;
import latchkey.model.Estate;
import latchkey.model.Lineage;
import latchkey.model.Lineages;
import latchkey.model.Place;

/**
 * Allows for renames and moves that a restored directory has lost. The shells that were opened
 * since are under records that nothing leads to any more, so no hand-over will bring them. Their
 * boxes are therefore treated as after a loss of state, and pass that on to whatever inherits them.
 */
public final class LostMoves {
  private final LineTable table;
  private final Numbering numbering;
  private final Inheritance inheritance;

  LostMoves(LineTable table, Numbering numbering, Inheritance inheritance) {
    this.table = table;
    this.numbering = numbering;
    this.inheritance = inheritance;
  }

  /** Call it when the mirror has entered a later era, with the estate that it had until then. */
  void allowFor(Estate before, Predicate<Place> isHome, long nowMs) {
    Estate now = table.mirror.view().estate();
    var names = new HashSet<String>();
    var here = new TreeSet<String>();
    for (Lineage lost : before.lineages().byName().values().filter(this::isLost).toList()) {
      Device byName = now.devices().get(lost.place().name());
      Device byAddress = now.deviceAt(lost.place().prefix());
      // A record that is missing may be applied again, and would inherit nothing.
      Place named = byName == null ? lost.place() : Place.of(byName);
      for (Place place : List.of(named, byAddress == null ? named : Place.of(byAddress))) {
        names.add(place.name());
        if (isHome.test(place)) {
          here.add(place.name());
        }
      }
    }
    here.forEach(table::own);
    raise(names, nowMs);
  }

  /**
   * In every incarnation, since a record that is applied again may get the number of a lost one.
   */
  private void raise(Set<String> names, long nowMs) {
    long lowest = numbering.freshBlock(nowMs) * Numbering.BLOCK;
    for (DeviceLines device : table.devicesFrom(0)) {
      if (names.contains(device.key.name())) {
        inheritance.addForAll(device, lowest, nowMs, _ -> true);
      }
    }
  }

  private boolean isLost(Lineage old) {
    Lineages lineages = table.lineages();
    Lineage newest = lineages.of(old.place().name());
    if (old.generation() == 0) {
      // A removal alone leaves a record's lines where it finds them again.
      return old.succeeded() && newest == null;
    }
    Lineage kept =
        newest != null && newest.generation() == old.generation()
            ? newest
            : lineages.former().get(old.id());
    return kept == null
        || !kept.place().region().equals(old.place().region())
        || !indexesOf(kept).equals(indexesOf(old));
  }

  private static List<Long> indexesOf(Lineage lineage) {
    return lineage.origins().stream().map(Lineage.Origin::leftAt).toList();
  }
}
