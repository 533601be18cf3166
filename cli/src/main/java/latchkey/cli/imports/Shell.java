package latchkey.cli.imports;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import latchkey.api.RoleSpec;
import latchkey.model.Refused;
import latchkey.model.platforms.ReplyAttributes;
import org.jspecify.annotations.Nullable;

/** What the old server tells a device when a shell starts, as a role's privilege and attributes. */
record Shell(int privilege, @Nullable List<RoleSpec.Attributes> attributes) {
  /** One attribute of the old server's reply. */
  record Pair(Place place, String name, String value, boolean optional) {}

  private static final int DEFAULT_PRIVILEGE = 1;
  private static final Map<String, String> PLATFORMS =
      Map.of("shell:roles", "nxos", "task", "iosxr");

  /** Without one of these, the user would have a shell that the old server does not give. */
  private static final Set<String> CONFINING =
      Set.of("autocmd", "noescape", "acl", "cli-view-name", "shell:cli-view-name", "shell:domains");

  /** Null if nobody may have it. */
  static @Nullable Shell of(List<Pair> pairs, Translation out) {
    Integer privilege = null;
    var passed = new LinkedHashMap<String, String>();
    for (Pair given : pairs) {
      Pair pair = unwrapped(given);
      String name = pair.name().replace("priv_lvl", "priv-lvl");
      if (name.equals("priv-lvl") && pair.value().matches("0?[0-9]|1[0-5]")) {
        int level = Integer.parseInt(pair.value());
        if (pair.optional() || !name.equals(pair.name())) {
          out.gap(pair.place(), "Not every device gets this level, so the role has at most 1.");
          level = Math.min(level, DEFAULT_PRIVILEGE);
        }
        privilege = privilege == null ? level : Math.min(privilege, level);
      } else if (PLATFORMS.containsKey(name) && fits(pair)) {
        passed.putIfAbsent(name, textOf(pair));
      } else if (name.equals("priv-lvl")
          || PLATFORMS.containsKey(name)
          || CONFINING.contains(name)) {
        out.gap(pair.place(), "No role can have this " + name + ", so its users get no role.");
        return null;
      } else {
        out.gap(pair.place(), "This attribute is left out. A role's 'attributes' can add it.");
      }
    }
    List<RoleSpec.Attributes> attributes =
        passed.entrySet().stream()
            .collect(
                groupingBy(
                    it -> PLATFORMS.getOrDefault(it.getKey(), ""),
                    TreeMap::new,
                    mapping(Map.Entry::getValue, toList())))
            .entrySet()
            .stream()
            .map(it -> new RoleSpec.Attributes(it.getKey(), it.getValue(), null))
            .toList();
    return new Shell(
        privilege == null ? DEFAULT_PRIVILEGE : privilege,
        attributes.isEmpty() ? null : attributes);
  }

  /** A {@code cisco-av-pair} holds a pair of its own. */
  private static Pair unwrapped(Pair pair) {
    String[] inner = pair.value().split("[=*]", 2);
    return pair.name().equalsIgnoreCase("cisco-av-pair") && inner.length == 2
        ? new Pair(pair.place(), inner[0].replace("shell:priv", "priv"), inner[1], true)
        : pair;
  }

  /** A dollar would be taken for one of a template's variables. */
  private static boolean fits(Pair pair) {
    try {
      return !new ReplyAttributes.Pair(textOf(pair)).template().contains("$");
    } catch (Refused _) {
      return false;
    }
  }

  private static String textOf(Pair pair) {
    return pair.name() + (pair.optional() ? "*" : "=") + pair.value();
  }
}
