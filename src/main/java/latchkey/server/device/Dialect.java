package latchkey.server.device;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import latchkey.radius.Attribute;
import latchkey.server.device.junos.JunosPatterns;

/**
 * The attributes that grant a shell. Each device gets only its own, because some drop a session
 * over one that they do not know, even if it is optional.
 */
enum Dialect {
  CISCO,
  NEXUS,
  ARISTA,
  JUNIPER,
  STANDARD;

  private static final int CISCO_VENDOR = 9;
  private static final int ARISTA_VENDOR = 30065;
  private static final int JUNIPER_VENDOR = 2636;

  /** The number of Cisco-AVPair and of Arista-AVPair. */
  private static final int AV_PAIR = 1;

  /** RFC 5607 §6.4. */
  private static final int MANAGEMENT_PRIVILEGE_LEVEL = 136;

  /** A Juniper attribute, by its TACACS+ name and its RADIUS number. */
  private record Juniper(String name, int number, String value) {}

  List<String> tacacs(Shell shell) {
    return switch (this) {
      case CISCO, ARISTA, STANDARD -> List.of(privilegeLevel(shell));
      case NEXUS -> List.of(nexusRole(shell));
      case JUNIPER -> juniper(shell).stream().map(it -> it.name() + "=" + it.value()).toList();
    };
  }

  List<Attribute> radius(Shell shell) {
    return switch (this) {
      case CISCO -> List.of(vendor(CISCO_VENDOR, AV_PAIR, "shell:" + privilegeLevel(shell)));
      case NEXUS -> List.of(vendor(CISCO_VENDOR, AV_PAIR, nexusRole(shell)));
      case ARISTA -> List.of(vendor(ARISTA_VENDOR, AV_PAIR, "shell:" + privilegeLevel(shell)));
      case JUNIPER ->
          juniper(shell).stream()
              .map(it -> vendor(JUNIPER_VENDOR, it.number(), it.value()))
              .toList();
      case STANDARD -> List.of(Attribute.integer(MANAGEMENT_PRIVILEGE_LEVEL, shell.privilege()));
    };
  }

  private static String privilegeLevel(Shell shell) {
    return "priv-lvl=" + shell.privilege();
  }

  private static String nexusRole(Shell shell) {
    return "shell:roles*" + (shell.hasFullPrivilege() ? "network-admin" : "network-operator");
  }

  private static List<Juniper> juniper(Shell shell) {
    JunosPatterns patterns = shell.junosPatterns();
    var attributes = new ArrayList<Juniper>();
    attributes.add(new Juniper("local-user-name", 1, shell.roleName()));
    attributes.addAll(numbered("allow-commands", 2, patterns.allowCommands()));
    attributes.addAll(numbered("deny-commands", 3, patterns.denyCommands()));
    attributes.addAll(numbered("allow-configuration", 4, patterns.allowConfiguration()));
    attributes.addAll(numbered("deny-configuration", 5, patterns.denyConfiguration()));
    return attributes;
  }

  /** Several values of one attribute need a number each in TACACS+, and are repeated in RADIUS. */
  private static List<Juniper> numbered(String name, int number, List<String> values) {
    return IntStream.range(0, values.size())
        .mapToObj(
            i -> new Juniper(values.size() == 1 ? name : name + (i + 1), number, values.get(i)))
        .toList();
  }

  private static Attribute vendor(int vendor, int number, String text) {
    return Attribute.vendor(vendor, Attribute.text(number, text));
  }
}
