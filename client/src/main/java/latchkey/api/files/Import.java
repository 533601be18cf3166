package latchkey.api.files;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import latchkey.api.Slugs;

/**
 * How to read an inventory that another system wrote. Names are compared as slugs.
 *
 * @param regions by site or region, or by {@code *} for every other row of an export
 * @param platforms by the inventory's name, or by {@code *} for an export's unknown names
 * @param ownPlatforms gives the names of the estate's own. It is asked only if a name is in doubt
 * @param statuses those of the rows that are devices to manage
 * @param progress is told the number of rows read, now and then
 */
public record Import(
    Map<String, String> regions,
    Map<String, String> platforms,
    Supplier<List<String>> ownPlatforms,
    Set<String> statuses,
    IntConsumer progress) {
  public static final Import PLAIN =
      new Import(Map.of(), Map.of(), List::of, Set.of("active"), _ -> {});

  private static final String OTHERS = "*";

  public Import {
    regions = bySlug(regions);
    platforms = bySlug(platforms);
    statuses = statuses.stream().map(Slugs::of).collect(Collectors.toUnmodifiableSet());
  }

  /** Both are slugs, or empty. {@code *} is only for a row that needs a place. */
  String regionOf(String site, String region, boolean needsAPlace) {
    String otherwise = needsAPlace ? regions.getOrDefault(OTHERS, region) : region;
    return regions.getOrDefault(site, regions.getOrDefault(region, otherwise));
  }

  /**
   * An own platform comes before a guess, which would take {@code ios-switch} for {@code ios}. Only
   * in an export may a name have unknown words. Elsewhere it may be an own platform, misspelt.
   */
  Optional<String> platformOf(String name, boolean exported, Predicate<String> isOwn) {
    String slug = Slugs.of(name);
    Optional<String> guess =
        PlatformNames.platformOf(name).filter(it -> exported || PlatformNames.namesOnly(it, name));
    return Optional.ofNullable(platforms.get(slug))
        .or(() -> guess.filter(slug::equals))
        .or(() -> Optional.of(slug).filter(it -> !it.isEmpty() && isOwn.test(it)))
        .or(() -> guess)
        .or(() -> Optional.ofNullable(exported ? platforms.get(OTHERS) : null));
  }

  private static Map<String, String> bySlug(Map<String, String> given) {
    var map = new HashMap<String, String>();
    given.forEach((name, value) -> map.put(name.equals(OTHERS) ? name : Slugs.of(name), value));
    return Map.copyOf(map);
  }
}
