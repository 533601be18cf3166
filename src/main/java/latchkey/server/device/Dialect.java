package latchkey.server.device;

import java.util.ArrayList;
import java.util.List;
import latchkey.radius.Attribute;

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
    JunosPatterns patterns = JunosPatterns.of(shell.role());
    var attributes = new ArrayList<Juniper>();
    attributes.add(new Juniper("local-user-name", 1, shell.role().name()));
    attributes.add(new Juniper("allow-commands", 2, patterns.allow()));
    attributes.add(new Juniper("deny-commands", 3, patterns.deny()));
    attributes.removeIf(attribute -> attribute.value().isEmpty());
    return attributes;
  }

  private static Attribute vendor(int vendor, int number, String text) {
    return Attribute.vendor(vendor, Attribute.text(number, text));
  }
}
