package latchkey.cli.imports;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import latchkey.api.Slugs;
import latchkey.api.files.PlatformNames;
import latchkey.model.Prefix;

/** What the old server's files do not say. Each key is a name, a network, or {@code *}. */
public final class Choices {
  private static final String OTHERS = "*";

  /** A choice for each device, by its names or else by its address. */
  private static final class Table {
    private final Map<String, String> byName = new HashMap<>();
    private final Map<Prefix, String> byNetwork = new HashMap<>();

    Table(Map<String, String> given) {
      given.forEach(
          (key, value) -> {
            if (key.matches("[0-9.]+(/[0-9]+)|([0-9]+\\.){3}[0-9]+|[0-9a-fA-F]*:[0-9a-fA-F:./]+")) {
              byNetwork.put(Prefix.parse(key), value);
            } else {
              byName.put(key.equals(OTHERS) ? key : Slugs.of(key), value);
            }
          });
    }

    Optional<String> of(List<String> slugs, Prefix address) {
      return slugs.stream()
          .flatMap(it -> Stream.ofNullable(byName.get(it)))
          .findFirst()
          .or(
              () ->
                  byNetwork.entrySet().stream()
                      .filter(it -> it.getKey().contains(address))
                      .max(Comparator.comparingInt(it -> it.getKey().length()))
                      .map(Map.Entry::getValue));
    }

    Optional<String> ofOthers() {
      return Optional.ofNullable(byName.get(OTHERS));
    }
  }

  private final Table regions;
  private final Table platforms;
  private final List<String> platformNames;
  private final List<Prefix> networks;
  private final String prefix;

  // Many rows share a name, so each is worked out once.
  private final Map<String, String> slugs = new HashMap<>();
  private final Map<String, Optional<String>> guesses = new HashMap<>();

  /**
   * @param networks the devices that share a {@code tac_plus.conf}'s own key
   * @param prefix starts the name of each role and grant, so that none replaces a stored one
   */
  public Choices(
      Map<String, String> regions,
      Map<String, String> platforms,
      List<Prefix> networks,
      String prefix) {
    this.regions = new Table(regions);
    this.platforms = new Table(platforms);
    platformNames = List.copyOf(platforms.values());
    this.networks = networks;
    this.prefix = prefix;
  }

  List<Prefix> networks() {
    return networks;
  }

  String prefix() {
    return prefix;
  }

  List<String> platformNames() {
    return platformNames;
  }

  /** The names are those of its locations, the narrowest first. */
  String regionOf(Place place, List<String> names, Prefix address) {
    return regions
        .of(slugsOf(names), address)
        .or(regions::ofOthers)
        .orElseThrow(() -> place.fault(unsaid("region", "--place")));
  }

  /** The names are those of its type, model and software. */
  String platformOf(Place place, List<String> names, Prefix address) {
    return platforms
        .of(slugsOf(names), address)
        .or(() -> guess(names))
        .or(platforms::ofOthers)
        .orElseThrow(() -> place.fault(unsaid("platform", "--platform")));
  }

  private Optional<String> guess(List<String> names) {
    List<String> named =
        names.stream()
            .flatMap(it -> guesses.computeIfAbsent(it, PlatformNames::platformOf).stream())
            .distinct()
            .toList();
    return named.size() == 1 ? Optional.of(named.getFirst()) : Optional.empty();
  }

  private List<String> slugsOf(List<String> names) {
    return names.stream().map(it -> slugs.computeIfAbsent(it, Slugs::of)).toList();
  }

  private static String unsaid(String what, String option) {
    return "This device needs a %s. Give %s with its group, its network or '*', as in %2$s '*=NAME'."
        .formatted(what, option);
  }
}
