package latchkey.server.api;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import latchkey.model.Estate;
import latchkey.model.Grant;
import latchkey.model.Names;
import latchkey.model.Platform;
import latchkey.model.Rights;
import latchkey.model.Role;
import latchkey.server.device.junos.JunosPatterns;

/** Finds the roles and grants that will not do what they say. */
final class PolicyWarnings {
  private final Estate estate;

  /** The groups that hold anything. */
  private final Set<String> principalGroups = new HashSet<>();

  private final Map<Platform, Set<String>> deviceGroups = new EnumMap<>(Platform.class);

  private PolicyWarnings(Estate estate) {
    this.estate = estate;
    estate.accounts().values().forEach(it -> note(principalGroups, it.principal().groups()));
    estate
        .devices()
        .values()
        .forEach(
            it ->
                note(
                    deviceGroups.computeIfAbsent(it.platform(), _ -> new HashSet<>()),
                    it.groups()));
  }

  /**
   * Of the roles and grants that are given, and of those that the change has left newly at fault.
   */
  static List<String> in(Estate before, Estate after, Set<String> roles, Set<String> grants) {
    var was = new PolicyWarnings(before);
    var is = new PolicyWarnings(after);
    List<Grant> all = List.copyOf(after.policy().grants().values());
    List<Grant> given = all.stream().filter(it -> grants.contains(it.name())).toList();
    Set<String> granted = given.stream().map(Grant::role).collect(toSet());

    var warnings = new ArrayList<String>();
    List<String> writers = new ArrayList<>();
    for (Role role : after.policy().roles().values()) {
      boolean named = roles.contains(role.name()) || granted.contains(role.name());
      if (is.mayReach(role, Platform.IOS)
          && (named || !was.mayReach(role, Platform.IOS))
          && writesByNetconf(role)) {
        writers.add(role.name());
      }
      if (named && role.privilege() == 0 && is.mayReach(role, Platform.LINUX)) {
        warnings.add("SONiC refuses a login at privilege 0, which role " + role.name() + " has.");
      }
      if (is.mayReach(role, Platform.JUNOS) && (named || !was.mayReach(role, Platform.JUNOS))) {
        unsentToJunos(role).forEach(warnings::add);
      }
    }
    SecretWarnings.warning(
            "Roles that may not configure, but at privilege 15 can write an IOS-XE device's configuration"
                + " over NETCONF or RESTCONF. Lower their privilege, or restrict them with NACM",
            writers)
        .forEach(warnings::add);
    Stream<Grant> idle =
        all.stream().filter(it -> is.isIdle(it) && (grants.contains(it.name()) || !was.isIdle(it)));
    SecretWarnings.warning(
            "Grants that match no principal or no device", idle.map(Grant::name).toList())
        .forEach(warnings::add);
    return warnings;
  }

  /** Those protocols need only a login at the highest privilege, and ask about no command. */
  private static boolean writesByNetconf(Role role) {
    return role.privilege() == Role.FULL_PRIVILEGE
        && !Rights.of(role, Platform.IOS).permits("configure terminal");
  }

  private static Stream<String> unsentToJunos(Role role) {
    return SecretWarnings.warning(
        "Junos will deny more than role %s does, because it cannot be sent these rules as they are"
            .formatted(role.name()),
        JunosPatterns.of(List.of(role)).unsentRules().stream().map(it -> "rule " + it).toList());
  }

  /** A role that has no grant yet may be meant for any device. */
  private boolean mayReach(Role role, Platform platform) {
    Set<String> groups = deviceGroups.getOrDefault(platform, Set.of());
    List<Grant> grants =
        estate.policy().grants().values().stream()
            .filter(it -> it.role().equals(role.name()))
            .toList();
    return grants.isEmpty()
        ? !groups.isEmpty()
        : grants.stream().anyMatch(it -> it.deviceGroups().stream().anyMatch(groups::contains));
  }

  private boolean isIdle(Grant grant) {
    return grant.principalGroups().stream().noneMatch(principalGroups::contains)
        || deviceGroups.values().stream()
            .noneMatch(groups -> grant.deviceGroups().stream().anyMatch(groups::contains));
  }

  private static void note(Set<String> known, List<String> groups) {
    known.add(Names.EVERYTHING);
    known.addAll(groups);
  }
}
