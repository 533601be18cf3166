package latchkey.simulation.world;

import java.util.List;

/** The three regions, in the layout's order. */
public enum Region {
  WEST(0, "west"),
  CENTRAL(1, "central"),
  EAST(2, "east");

  public static final List<Region> ALL = List.of(values());

  private final int number;
  private final String label;

  Region(int number, String label) {
    this.number = number;
    this.label = label;
  }

  public int number() {
    return number;
  }

  public String label() {
    return label;
  }

  public List<Region> others() {
    return ALL.stream().filter(other -> other != this).toList();
  }
}
