package latchkey.cli.imports;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import latchkey.cli.imports.TacPlusConfig.Host;
import latchkey.cli.imports.TacPlusConfig.Match;
import latchkey.cli.imports.TacPlusConfig.Value;
import latchkey.model.Names;
import latchkey.model.Prefix;
import latchkey.model.Refused;
import latchkey.model.platforms.LineKind;
import latchkey.model.platforms.PlatformProfile;
import latchkey.model.platforms.Platforms;
import org.jspecify.annotations.Nullable;

/** The devices of a {@code tac_plus.conf}, and the groups of them that its ACLs choose. */
final class TacPlusHosts {
  private static final Set<String> SEND_AN_ENDING = Set.of("ios", "iosxr", "nxos", "eos");

  /** {@code name} is its address as the file spells it, which is what an ACL sees. */
  private record Box(
      Place place, String name, Prefix address, String platform, String key, List<String> groups) {}

  private final TacPlusConfig config;
  private final Choices choices;
  private final Translation out;
  private final List<Box> boxes = new ArrayList<>();
  private final Map<String, String> aclGroups = new HashMap<>();
  private final String everyDevice;

  TacPlusHosts(TacPlusConfig config, Choices choices, Translation out) {
    this.config = config;
    this.choices = choices;
    this.out = out;
    Value key = config.key;
    boolean namesNone = config.hosts.isEmpty() && choices.networks().isEmpty();
    everyDevice =
        namesNone ? Names.EVERYTHING : out.label("devices", choices.prefix() + "-devices");
    config.hosts.values().forEach(this::add);
    if (key == null && !choices.networks().isEmpty()) {
      throw new IllegalArgumentException("--network needs a key outside any host");
    }
    if (key != null) {
      choices.networks().forEach(it -> add(key.place(), it.toString(), it, key.text()));
      if (choices.networks().isEmpty()) {
        out.gap(
            key.place(),
            namesNone
                ? "No host is named, so the grants are for every device. --network can name them."
                : "This key serves other devices too. Name them with --network, or put their records in the group %s."
                    .formatted(everyDevice));
      }
    }
  }

  boolean allSendAnEnding() {
    return boxes.isEmpty()
        ? choices.platformNames().stream().allMatch(SEND_AN_ENDING::contains)
        : boxes.stream()
            .allMatch(it -> it.groups().isEmpty() || SEND_AN_ENDING.contains(it.platform()));
  }

  /** The group of the devices that users with this ACL may use, or null if it allows none. */
  @Nullable String groupFor(@Nullable Value acl) {
    if (acl == null) {
      return everyDevice;
    }
    List<Match> matches = config.acls.get(acl.text());
    if (matches == null) {
      out.gap(acl.place(), "There is no such ACL, so these users get no role.");
      return null;
    }
    return aclGroups.computeIfAbsent(acl.text(), _ -> newGroup(acl, matches));
  }

  void addDevices() {
    var devices = new Devices(out);
    for (Box box : boxes) {
      String region = choices.regionOf(box.place(), List.of(), box.address());
      devices.add(
          new Devices.Found(
              box.place(),
              box.name(),
              List.of(box.address()),
              box.platform(),
              region,
              box.groups(),
              box.key()));
    }
    devices.done();
  }

  private void add(Host host) {
    String key = host.key() != null ? host.key() : config.key == null ? null : config.key.text();
    Prefix address = addressIn(host.name());
    if (address == null) {
      out.gap(host.place(), "This host is left out, since tac_plus finds keys by one address.");
    } else if (key == null) {
      out.gap(host.place(), "This host is left out, since it has no key.");
    } else {
      add(host.place(), host.name(), address, key);
    }
  }

  private static @Nullable Prefix addressIn(String name) {
    try {
      return name.contains("/") ? null : Prefix.parse(name);
    } catch (Refused _) {
      return null;
    }
  }

  private void add(Place place, String name, Prefix address, String key) {
    String platform = choices.platformOf(place, List.of(), address);
    PlatformProfile shipped = Platforms.SHIPPED.get(platform);
    var groups = new ArrayList<String>();
    if (shipped != null && shipped.platform().lineKind() == LineKind.UNASKED) {
      out.gap(place, "This device never asks about commands, so no imported grant covers it.");
    } else {
      groups.add(everyDevice);
    }
    boxes.add(new Box(place, name, address, platform, key, groups));
  }

  private String newGroup(Value acl, List<Match> matches) {
    String group = out.label("acl " + acl.text(), choices.prefix() + "-acl-" + acl.text());
    List<Regex> patterns = matches.stream().map(this::patternOf).toList();
    if (boxes.isEmpty() || !choices.networks().isEmpty()) {
      out.gap(acl.place(), "Only named hosts are tried on this ACL. Add others to " + group + ".");
    }
    for (Box box : boxes) {
      if (!box.groups().isEmpty() && box.address().isHost() && allows(matches, patterns, box)) {
        if (box.groups().size() < Names.MAX_GROUPS) {
          box.groups().add(group);
        } else {
          out.gap(box.place(), "This host is in too many ACLs, so it is left out of the last.");
        }
      }
    }
    return group;
  }

  private Regex patternOf(Match match) {
    try {
      return Rewriting.found(RegexReader.read(match.pattern(), RegexReader.Dialect.GNU));
    } catch (UntranslatableException e) {
      out.gap(
          match.place(), "This permits no device, or denies all, since " + e.getMessage() + ".");
      return match.permit() ? Regex.NEVER : Regex.ANY_TEXT;
    }
  }

  private boolean allows(List<Match> matches, List<Regex> patterns, Box box) {
    for (int at = 0; at < matches.size(); at++) {
      try {
        if (Rewriting.matches(patterns.get(at), box.name())) {
          return matches.get(at).permit();
        }
      } catch (UntranslatableException e) {
        out.gap(matches.get(at).place(), "This denies some devices, since " + e.getMessage() + ".");
        return false;
      }
    }
    return false;
  }
}
