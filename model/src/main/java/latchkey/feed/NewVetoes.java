package latchkey.feed;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import latchkey.model.estate.Account;
import latchkey.model.estate.Device;
import latchkey.model.estate.Estate;
import latchkey.model.estate.Principal;
import latchkey.model.policy.Grant;
import latchkey.model.policy.Policy;
import latchkey.model.policy.Role;

/**
 * Whom one change may bring under a {@code deny_always} rule. That is the only way in which a new
 * grant or a group that is joined can take anything away.
 */
final class NewVetoes {
  private final Estate before;
  private final Estate after;
  private final List<Grant> vetoing;
  private final Set<String> principalGroups;
  private final Set<String> deviceGroups;

  NewVetoes(Estate before, Estate after) {
    this.before = before;
    this.after = after;
    vetoing =
        after.policy().roles().values().stream().noneMatch(Role::hasVetoes)
            ? List.of()
            : after.policy().grants().values().stream()
                .filter(it -> roleOf(it, after.policy()).hasVetoes() && !it.lacksApproval())
                .toList();
    principalGroups = named(it -> it.principalGroups().stream());
    deviceGroups =
        named(it -> Stream.concat(it.deviceGroups().stream(), it.allDeviceGroups().stream()));
  }

  /**
   * Those that are new, changed, or have new vetoes. Whoever lacks earlier changes too may not know
   * who is in their groups, since to join one took nothing away at the time.
   */
  Stream<Grant> grants() {
    Policy old = before.policy();
    return vetoing.stream()
        .filter(
            it ->
                !it.equals(old.grants().get(it.name()))
                    || vetoesMore(roleOf(it, after.policy()), roleOf(it, old)));
  }

  private static boolean vetoesMore(Role role, Role old) {
    return role.verbatim() != old.verbatim() || !old.vetoes().containsAll(role.vetoes());
  }

  /** Those that have joined a group which such a grant names. */
  Stream<String> principals() {
    if (principalGroups.isEmpty()) {
      return Stream.empty();
    }
    return after
        .accounts()
        .notIn(before.accounts())
        .map(Account::principal)
        .filter(this::hasJoined)
        .map(Principal::name);
  }

  /** Whether the device has joined a group which such a grant names. */
  boolean reaches(String device) {
    if (deviceGroups.isEmpty()) {
      return false;
    }
    Device old = before.devices().get(device);
    Device next = after.devices().get(device);
    return old != null && next != null && joins(old.groups(), next.groups(), deviceGroups);
  }

  private boolean hasJoined(Principal principal) {
    Account old = before.accounts().get(principal.name());
    return old != null && joins(old.principal().groups(), principal.groups(), principalGroups);
  }

  private static boolean joins(List<String> old, List<String> next, Set<String> among) {
    return next.stream().anyMatch(it -> among.contains(it) && !old.contains(it));
  }

  private Set<String> named(Function<Grant, Stream<String>> groups) {
    return vetoing.stream().flatMap(groups).collect(toSet());
  }

  private static Role roleOf(Grant grant, Policy policy) {
    return requireNonNull(policy.roles().get(grant.role()));
  }
}
