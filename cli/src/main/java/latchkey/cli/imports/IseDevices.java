package latchkey.cli.imports;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import latchkey.api.Slugs;
import latchkey.cli.imports.CsvTable.Row;
import latchkey.model.Names;
import latchkey.model.Prefix;
import latchkey.model.Refused;

/** Translates ISE's network devices and their groups. A device joins each group above its own. */
final class IseDevices {
  /** What a spreadsheet makes of a long number, or of text that it took for a formula. */
  private static final Pattern MANGLED =
      Pattern.compile("[0-9]([.,][0-9]+)?E\\+[0-9]+|#(NAME\\?|VALUE!|REF!|DIV/0!)");

  private static final int MOST_ADDRESSES = 8;

  /** A group's path starts with its type and that type's root, which holds every device. */
  private static final int ABOVE_GROUPS = 2;

  private record Columns(
      int name,
      int addresses,
      int groups,
      int tacacs,
      int radius,
      int encrypted,
      List<Integer> kinds) {}

  private final Choices choices;
  private final Translation out;
  private final Devices devices;
  private final Map<String, Place> declaredGroups = new LinkedHashMap<>();
  private final Set<String> namedGroups = new HashSet<>();
  private final Set<String> usedGroups = new HashSet<>();

  IseDevices(Choices choices, Translation out) {
    this.choices = choices;
    this.out = out;
    devices = new Devices(out);
  }

  void readDevices(CsvTable table) {
    var columns =
        new Columns(
            table.column("name"),
            table.column("ipaddress"),
            table.column("networkdevicegroups"),
            table.column("tacacssharedsecret"),
            table.column("authenticationsharedsecret"),
            table.column("passwordencrypted"),
            table.columns("modelname|softwareversion|profile"));
    if (columns.groups() < 0 || Math.max(columns.tacacs(), columns.radius()) < 0) {
      throw table.place().fault("The header lacks Network Device Groups, or a Shared Secret.");
    }
    out.gap(table.place(), "Only a device's name, addresses, groups and one secret are imported.");
    table.forEachRow(row -> add(row, columns));
  }

  void readGroups(CsvTable table) {
    int name = table.column("name");
    table.forEachRow(row -> declareGroup(row.place(), row.cell(name)));
  }

  void declareGroup(Place place, String path) {
    List<String> levels = split(path, "#");
    if (levels.size() > ABOVE_GROUPS) {
      declaredGroups.put(labelOf(place, levels), place);
    }
  }

  void done() {
    devices.done();
    declaredGroups.forEach(
        (group, place) -> {
          if (!usedGroups.contains(group)) {
            out.gap(place, "No device is in this group, and a group exists only by its devices.");
          }
        });
  }

  private void add(Row row, Columns columns) {
    Place place = row.place();
    if (row.cell(columns.name()).isEmpty() || row.cell(columns.addresses()).isEmpty()) {
      throw place.fault("A device needs a name and an address.");
    }
    List<List<Prefix>> boxes = boxesOf(place, row.cell(columns.addresses()));
    String tacacs = row.cell(columns.tacacs());
    String radius = row.cell(columns.radius());
    String secret = tacacs.isEmpty() ? radius : tacacs;
    if (secret.isEmpty() || MANGLED.matcher(secret).matches()) {
      out.gap(place, "This device is left out: it has no secret, or a spreadsheet has changed it.");
      return;
    }
    if (secret.matches("\\*+") || row.cell(columns.encrypted()).equalsIgnoreCase("true")) {
      out.gap(place, "ISE hid this secret. Export it again, or apply with --device-secret-file.");
      secret = null;
    } else if (!radius.isEmpty() && !radius.equals(secret)) {
      out.gap(place, "A device has one secret, so the one for RADIUS is left out.");
    }
    List<List<String>> paths =
        split(row.cell(columns.groups()), "\\|").stream().map(it -> split(it, "#")).toList();
    if (paths.stream().anyMatch(it -> it.size() < ABOVE_GROUPS)) {
      throw place.fault("A group is written like Location#All Locations#Asia.");
    }
    List<String> groups = groupsOf(place, paths);
    List<String> locations = levelsOf(paths, true);
    List<String> kinds =
        Stream.concat(levelsOf(paths, false).stream(), columns.kinds().stream().map(row::cell))
            .toList();
    for (List<Prefix> addresses : boxes) {
      Prefix first = addresses.getFirst();
      devices.add(
          new Devices.Found(
              place,
              row.cell(columns.name()) + (boxes.size() > 1 ? "-" + first : ""),
              addresses,
              choices.platformOf(place, kinds, first),
              choices.regionOf(
                  place, Stream.concat(locations.stream(), kinds.stream()).toList(), first),
              groups,
              secret));
    }
  }

  /** A few single addresses are one box. Otherwise each address or network gets a record. */
  private List<List<Prefix>> boxesOf(Place place, String cell) {
    var all = new LinkedHashSet<Prefix>();
    for (String address : split(cell, "#")) {
      try {
        all.addAll(IseAddresses.of(address));
      } catch (Refused e) {
        if (!IseAddresses.isARange(address)) {
          throw place.fault(String.valueOf(e.getMessage()));
        }
        out.gap(place, "A range of this device is left out. Write it as networks.");
      }
    }
    if (!all.isEmpty()
        && all.size() <= MOST_ADDRESSES
        && all.stream().allMatch(Prefix::isHost)
        && !cell.contains("-")) {
      return List.of(List.copyOf(all));
    }
    if (all.size() != 1) {
      out.gap(place, "Each address or network of this device has a record of its own.");
    }
    return all.stream().map(List::of).toList();
  }

  private List<String> groupsOf(Place place, List<List<String>> paths) {
    var groups = new LinkedHashSet<String>();
    for (List<String> path : paths) {
      for (int depth = ABOVE_GROUPS + 1; depth <= path.size(); depth++) {
        if (groups.size() == Names.MAX_GROUPS) {
          out.gap(place, "Only this device's first %d groups fit.".formatted(Names.MAX_GROUPS));
          break;
        }
        groups.add(labelOf(place, path.subList(0, depth)));
      }
    }
    usedGroups.addAll(groups);
    return List.copyOf(groups);
  }

  /** The narrowest first. */
  private static List<String> levelsOf(List<List<String>> paths, boolean ofLocations) {
    var levels = new ArrayList<String>();
    for (List<String> path : paths) {
      if (path.size() > ABOVE_GROUPS
          && path.getFirst().equalsIgnoreCase("Location") == ofLocations) {
        levels.addAll(path.subList(ABOVE_GROUPS, path.size()).reversed());
      }
    }
    return levels;
  }

  private String labelOf(Place place, List<String> path) {
    String name = path.getFirst() + "." + String.join(".", path.subList(ABOVE_GROUPS, path.size()));
    String label = out.label("group " + String.join("#", path), name);
    if (namedGroups.add(label) && !label.equals(Slugs.of(name))) {
      out.gap(place, "Another group has the same letters, so this one is " + label + ".");
    }
    return label;
  }

  private static List<String> split(String text, String separator) {
    return Stream.of(text.replace('\u00a0', ' ').split(separator))
        .map(String::strip)
        .filter(it -> !it.isEmpty())
        .toList();
  }
}
