package latchkey.cli.imports;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import latchkey.api.DeviceSpec;
import latchkey.api.GrantSpec;
import latchkey.api.PrincipalSpec;
import latchkey.api.RoleSpec;
import latchkey.api.Slugs;

/** The records that an import gives, and all that it could not translate. */
public final class Translation {
  /** Something that the records lack or narrow. It quotes no secret. */
  public record Gap(Place place, String what) {}

  final List<PrincipalSpec> principals = new ArrayList<>();
  final List<DeviceSpec> devices = new ArrayList<>();
  final List<RoleSpec> roles = new ArrayList<>();
  final List<GrantSpec> grants = new ArrayList<>();

  private final Set<Gap> gaps = new LinkedHashSet<>();
  private final Map<String, String> labels = new HashMap<>();
  private final Set<String> takenLabels = new LinkedHashSet<>();

  Translation() {}

  public List<PrincipalSpec> principals() {
    return principals;
  }

  public List<DeviceSpec> devices() {
    return devices;
  }

  public List<RoleSpec> roles() {
    return roles;
  }

  public List<GrantSpec> grants() {
    return grants;
  }

  public List<Gap> gaps() {
    return gaps.stream()
        .sorted(
            Comparator.comparing((Gap it) -> it.place().file())
                .thenComparingInt(it -> it.place().line()))
        .toList();
  }

  void gap(Place place, String what) {
    gaps.add(new Gap(place, what));
  }

  /**
   * A name for a role or group. Two that differ only in capitals or signs must not become one, so
   * the later gets a number.
   *
   * @param identity the same for the same thing
   */
  String label(String identity, String wanted) {
    return labels.computeIfAbsent(
        identity,
        _ -> {
          String label = Slugs.of(wanted);
          for (int number = 2; label.isEmpty() || !takenLabels.add(label); number++) {
            label = Slugs.of(wanted + "-" + number);
          }
          return label;
        });
  }
}
