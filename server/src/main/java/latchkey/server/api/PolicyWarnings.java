package latchkey.server.api;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import latchkey.model.Refused;
import latchkey.model.estate.Device;
import latchkey.model.estate.Estate;
import latchkey.model.platforms.LineKind;
import latchkey.model.platforms.Platform;
import latchkey.model.platforms.PlatformProfile;
import latchkey.model.policy.Grant;
import latchkey.model.policy.Role;
import latchkey.server.device.junos.JunosPatterns;

/** Finds the roles and grants that will not do what they say. */
final class PolicyWarnings {
  private final Census census;
  private final Map<String, List<Grant>> grantsByRole;

  private PolicyWarnings(Census census) {
    this.census = census;
    grantsByRole =
        census.estate.policy().grants().values().stream().collect(groupingBy(Grant::role));
  }

  /**
   * Of the roles and grants that are given, and of those that the change has left newly at fault.
   */
  static List<String> in(
      Estate before, Estate after, Set<String> roles, Set<String> grants, Census.Taker censuses) {
    var was = new PolicyWarnings(censuses.of(before));
    var is = new PolicyWarnings(censuses.of(after));
    List<Grant> all = List.copyOf(after.policy().grants().values());
    List<Grant> given = all.stream().filter(it -> grants.contains(it.name())).toList();
    Set<String> granted = given.stream().map(Grant::role).collect(toSet());

    var warnings = new ArrayList<String>();
    SecretWarnings.warning(
            "Roles that only deny, and so give no login and take nothing from other roles. Put each deny before the permits of the role that it is to limit, or write deny_always",
            after.policy().roles().values().stream()
                .filter(
                    it ->
                        it.onlyDenies()
                            && !it.rules().getLast().isVeto()
                            && (roles.contains(it.name()) || granted.contains(it.name())))
                .map(Role::name)
                .toList())
        .forEach(warnings::add);
    for (PlatformProfile profile : after.platforms().all()) {
      Platform platform = profile.platform();
      List<Role> concerned =
          after.policy().roles().values().stream()
              .filter(it -> (!it.onlyDenies() || it.hasVetoes()) && is.mayReach(it, platform))
              .filter(
                  it ->
                      roles.contains(it.name())
                          || granted.contains(it.name())
                          || !was.mayReach(it, platform)
                          || !profile.equals(before.platforms().get(profile.name())))
              .toList();
      about(concerned, profile).forEach(warnings::add);
      if (profile.junosPatterns() && !concerned.isEmpty()) {
        List<Role> there =
            after.policy().roles().values().stream()
                .filter(it -> is.mayReach(it, platform))
                .toList();
        new JunosRolePairs(after, is.grantsByRole).losses(concerned, there).forEach(warnings::add);
      }
    }
    List<Device> changed = before.devices().notIn(after.devices()).toList();
    Stream<Grant> idle =
        all.stream()
            .filter(
                it ->
                    grants.contains(it.name())
                        ? is.isIdle(it)
                        : (!is.hasAPrincipal(it) || changed.stream().anyMatch(it::covers))
                            && is.isIdle(it)
                            && !was.isIdle(it));
    SecretWarnings.warning(
            "Grants that match no principal or no device", idle.map(Grant::name).toList())
        .forEach(warnings::add);
    return warnings;
  }

  /** Refuses a role that Junos cannot be sent, unless it could reach Junos as it is before. */
  static void checkNetconf(Estate before, Estate after, Census.Taker censuses) {
    List<Platform> platforms = junosPlatformsOf(after);
    List<Role> roles =
        after.policy().roles().values().stream()
            .filter(role -> !platforms.isEmpty() && JunosPatterns.wouldGainByNetconf(role))
            .toList();
    if (roles.isEmpty()) {
      return;
    }
    var was = new PolicyWarnings(censuses.of(before));
    var is = new PolicyWarnings(censuses.of(after));
    for (Role role : roles) {
      boolean isOld =
          role.equals(before.policy().roles().get(role.name()))
              && junosPlatformsOf(before).stream().anyMatch(it -> was.mayReach(role, it));
      if (!isOld && platforms.stream().anyMatch(it -> is.mayReach(role, it))) {
        throw Refused.invalid(
            "On Junos, role %s could change the whole configuration by NETCONF, since it may see it and Junos protects only what it hides. Take away NETCONF or 'show configuration'. Or permit the statements that it may see, such as '(set|delete) .*', and give its template user a class without 'configure'."
                .formatted(role.name()));
      }
    }
  }

  private static List<Platform> junosPlatformsOf(Estate estate) {
    return estate.platforms().all().stream()
        .filter(PlatformProfile::junosPatterns)
        .map(PlatformProfile::platform)
        .filter(it -> estate.devicesOn(it) > 0)
        .toList();
  }

  private static List<String> about(List<Role> roles, PlatformProfile profile) {
    var warnings = new ArrayList<String>();
    for (Role role : roles) {
      if (!role.onlyDenies() && role.privilege() < profile.lowestPrivilege()) {
        warnings.add(
            "On %s a login is refused at privilege %d, which role %s has."
                .formatted(profile.title(), role.privilege(), role.name()));
      }
      if (profile.junosPatterns()) {
        unsentToJunos(role).forEach(warnings::add);
      }
    }
    SecretWarnings.warning(
            "Roles that may not run everything, but at privilege 15 can write the whole configuration of %s over NETCONF or RESTCONF. Lower their privilege, or restrict them with NACM"
                .formatted(profile.title()),
            roles.stream().filter(it -> writesByNetconf(it, profile)).map(Role::name).toList())
        .forEach(warnings::add);
    if (profile.platform().lineKind() == LineKind.UNASKED && !profile.junosPatterns()) {
      SecretWarnings.warning(
              "Roles whose rules do not bind on %s, which never asks about a command. Give each a profile on the device"
                  .formatted(profile.title()),
              roles.stream().map(Role::name).toList())
          .forEach(warnings::add);
    }
    return warnings;
  }

  /** Those protocols need only a login at the highest privilege, and ask about no command. */
  private static boolean writesByNetconf(Role role, PlatformProfile profile) {
    return profile.netconfAtFullPrivilege()
        && role.privilege() == Role.FULL_PRIVILEGE
        && !role.onlyDenies()
        && !permitsEverything(role);
  }

  /** A role that may configure one interface could rewrite the rest, and loses most by that. */
  private static boolean permitsEverything(Role role) {
    return role.rules().stream()
        .takeWhile(Role.Rule::permit)
        .anyMatch(it -> it.pattern().matches("\\^?\\.[*+]\\$?"));
  }

  private static Stream<String> unsentToJunos(Role role) {
    return SecretWarnings.warning(
        "Junos will deny more than role %s does, because it cannot be sent these rules as they are"
            .formatted(role.name()),
        JunosPatterns.of(List.of(role)).unsentRules().stream().map(it -> "rule " + it).toList());
  }

  /** A role that has no grant yet may be meant for any device. */
  private boolean mayReach(Role role, Platform platform) {
    List<Grant> grants = grantsByRole.getOrDefault(role.name(), List.of());
    return census.estate.devicesOn(platform) > 0
        && (grants.isEmpty() || grants.stream().anyMatch(it -> census.mayReach(it, platform)));
  }

  private boolean isIdle(Grant grant) {
    return !hasAPrincipal(grant) || !hasADevice(grant);
  }

  private boolean hasAPrincipal(Grant grant) {
    return !grant.principals().isEmpty()
        || grant.principalGroups().stream().anyMatch(census::hasAPrincipalIn);
  }

  /** Only a grant that asks for several groups at once needs a look at the devices themselves. */
  private boolean hasADevice(Grant grant) {
    Estate estate = census.estate;
    return census.devicesNamedIn(grant).anyMatch(grant::covers)
        || (estate.platforms().all().stream().anyMatch(it -> census.mayCover(grant, it.platform()))
            && (grant.allDeviceGroups().isEmpty()
                || estate.devices().values().anyMatch(grant::covers)));
  }
}
