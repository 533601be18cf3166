package latchkey.model;

import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The inventory's memory of renames, moves and removals. Immutable. Nothing is ever dropped from
 * it, since a box may come back at any time with its shells still open.
 *
 * @param byName of each record that inherits, and of each that was removed
 * @param vacated for each address that a record gave up, the last to do so
 */
public record Lineages(Table<String, Lineage> byName, Table<Prefix, Lineage.Origin> vacated) {
  public static final Lineages NONE = new Lineages(Table.empty(), Table.empty());

  public static Lineages of(Collection<Lineage> lineages, Collection<Lineage.Origin> vacated) {
    var byName = NONE.byName.edit();
    lineages.forEach(lineage -> byName.put(lineage.place().name(), lineage));
    var byAddress = NONE.vacated.edit();
    vacated.forEach(origin -> byAddress.put(origin.from().place().prefix(), origin));
    return new Lineages(byName.done(), byAddress.done());
  }

  /** Null for a record that inherits nothing, as most do. */
  public @Nullable Lineage of(String device) {
    return byName.get(device);
  }

  /** After a change at this index, which put or removed the devices of these names. */
  public static Lineages after(Estate before, Estate after, List<String> edited, long index) {
    return edited.isEmpty() ? before.lineages() : new Succession(before, after, index).of(edited);
  }
}
