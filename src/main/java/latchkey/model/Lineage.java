package latchkey.model;

import java.util.List;

/**
 * Where the shells of a device's record may be remembered. A shell stays open on its box whatever
 * happens to the inventory, so a record inherits from each one that had its name or its address.
 *
 * @param place the record as it is, or as it was when it was removed
 * @param generation above that of every record that it inherits from, and 0 if there is none
 * @param incarnation the generation at which its own lines began afresh
 * @param succeeded it was removed, and another record has inherited from it
 * @param origins what this generation inherits; empty in a nested lineage that was cut short
 */
public record Lineage(
    Place place, int generation, int incarnation, boolean succeeded, List<Origin> origins) {

  /**
   * A record to inherit from. Its own origins matter only if it never received their shells.
   *
   * @param boxes those of a network's boxes that are inherited
   * @param leftAt the index from which the boxes were no longer that record's
   */
  public record Origin(Lineage from, Prefix boxes, long leftAt) {}

  /**
   * Moves in a row that no hand-over separated, beyond which an admin must vouch for the device.
   */
  private static final int MAX_DEPTH = 4;

  /** Of a record that inherits nothing. */
  public static Lineage first(Place place) {
    return new Lineage(place, 0, 0, false, List.of());
  }

  /** As something to inherit from. */
  Origin leaving(Prefix boxes, long index) {
    return new Origin(cutTo(MAX_DEPTH), boxes, index);
  }

  private Lineage cutTo(int depth) {
    List<Origin> kept =
        depth == 0
            ? List.of()
            : origins.stream()
                .map(it -> new Origin(it.from().cutTo(depth - 1), it.boxes(), it.leftAt()))
                .toList();
    return new Lineage(place, generation, incarnation, false, kept);
  }
}
