package latchkey.lab.wan;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/** The cuts in force. Regions and links are kept apart, so healing one leaves the other cut. */
public record Cuts(Set<String> regions, Set<Direction> links) {
  public static final Cuts NONE = new Cuts(Set.of(), Set.of());

  public Cuts cut(String region) {
    return new Cuts(changed(regions, set -> set.add(region)), links);
  }

  public Cuts heal(String region) {
    return new Cuts(changed(regions, set -> set.remove(region)), links);
  }

  public Cuts cutLink(String from, String to) {
    return new Cuts(regions, changed(links, set -> set.add(new Direction(from, to))));
  }

  public Cuts healLink(String from, String to) {
    return new Cuts(regions, changed(links, set -> set.remove(new Direction(from, to))));
  }

  boolean block(Direction direction) {
    return regions.contains(direction.from())
        || regions.contains(direction.to())
        || links.contains(direction);
  }

  private static <T> Set<T> changed(Set<T> original, Consumer<Set<T>> change) {
    var copy = new HashSet<>(original);
    change.accept(copy);
    return Set.copyOf(copy);
  }
}
