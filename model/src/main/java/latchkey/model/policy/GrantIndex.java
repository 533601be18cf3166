package latchkey.model.policy;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import latchkey.model.Names;
import latchkey.model.estate.Device;
import latchkey.model.estate.Principal;

/** Finds the roles that grants give, at a cost that other groups' grants do not add to. */
final class GrantIndex {
  static final GrantIndex EMPTY =
      new GrantIndex(Collections.emptySortedMap(), Map.of(), new NarrowGrants(List.of()), Set.of());

  private final SortedMap<String, Grant> grants;

  /** By principal group. Later indexes share the values. */
  private final Map<String, RolesByDevices> roles;

  final NarrowGrants narrow;

  /** The principals that an admin has put into a grant by name. */
  final Set<String> named;

  private GrantIndex(
      SortedMap<String, Grant> grants,
      Map<String, RolesByDevices> roles,
      NarrowGrants narrow,
      Set<String> named) {
    this.grants = grants;
    this.roles = roles;
    this.narrow = narrow;
    this.named = named;
  }

  /** The index of these grants, which shares what their changes leave alone. */
  @SuppressWarnings("ReferenceEquality") // Equal maps only take longer.
  GrantIndex updatedTo(SortedMap<String, Grant> next) {
    if (next == grants) {
      return this;
    }
    List<Grant> changed = changesTo(next);
    var groups = new HashSet<String>();
    changed.stream().filter(Grant::isPlain).forEach(it -> groups.addAll(it.principalGroups()));
    Map<String, RolesByDevices> nextRoles =
        groups.isEmpty() ? roles : rolesIn(next, groups);
    if (changed.stream().allMatch(Grant::isPlain)) {
      return new GrantIndex(next, nextRoles, narrow, named);
    }
    List<Grant> others = next.values().stream().filter(it -> !it.isPlain()).toList();
    Set<String> nextNamed =
        others.stream()
            .filter(it -> it.request().isEmpty())
            .flatMap(Grant::namedPrincipals)
            .collect(toSet());
    return new GrantIndex(next, nextRoles, new NarrowGrants(others), nextNamed);
  }

  /** The grants that only one side has. Both are in the order of their names. */
  private List<Grant> changesTo(SortedMap<String, Grant> next) {
    var changed = new ArrayList<Grant>();
    Iterator<Grant> before = grants.values().iterator();
    Grant old = before.hasNext() ? before.next() : null;
    for (Grant grant : next.values()) {
      boolean isKept = false;
      while (old != null && old.name().compareTo(grant.name()) <= 0) {
        isKept = old.equals(grant);
        if (!isKept) {
          changed.add(old);
        }
        old = before.hasNext() ? before.next() : null;
      }
      if (!isKept) {
        changed.add(grant);
      }
    }
    if (old != null) {
      changed.add(old);
      before.forEachRemaining(changed::add);
    }
    return changed;
  }

  /** Works out these groups of principals again. */
  private Map<String, RolesByDevices> rolesIn(
      SortedMap<String, Grant> next, Set<String> groups) {
    var found = new HashMap<String, Map<String, Set<String>>>();
    for (Grant grant : next.values()) {
      for (String principals : grant.principalGroups()) {
        if (groups.contains(principals) && grant.isPlain()) {
          var byDevices = found.computeIfAbsent(principals, _ -> new HashMap<>());
          for (String devices : grant.deviceGroups()) {
            byDevices.computeIfAbsent(devices, _ -> new HashSet<>(2)).add(grant.role());
          }
        }
      }
    }
    var all = new HashMap<>(roles);
    groups.forEach(all::remove);
    found.forEach((group, byDevices) -> all.put(group, new RolesByDevices(byDevices)));
    return all;
  }

  /** The names of the roles. The caller must not change the set. */
  Set<String> roles(Principal principal, Device device) {
    if (!principal.takesGrants()) {
      return Set.of();
    }
    Set<String> held = with(Set.of(), Names.EVERYTHING, device.groups());
    for (int i = 0; i < principal.groups().size(); i++) {
      held = with(held, principal.groups().get(i), device.groups());
    }
    return held;
  }

  private Set<String> with(Set<String> others, String principalGroup, List<String> deviceGroups) {
    RolesByDevices byDevices = roles.getOrDefault(principalGroup, RolesByDevices.NONE);
    Set<String> held = union(others, byDevices.on(Names.EVERYTHING));
    for (int i = 0; i < deviceGroups.size(); i++) {
      held = union(held, byDevices.on(deviceGroups.get(i)));
    }
    return held;
  }

  /** Makes a new set only if it must, since most principals hold one role on a device. */
  private static Set<String> union(Set<String> some, Set<String> more) {
    if (some.isEmpty() || more.isEmpty() || some.containsAll(more)) {
      return some.isEmpty() ? more : some;
    }
    // The index's own sets are immutable, so a hash set is one that this look-up has made.
    Set<String> both = some instanceof HashSet<String> ? some : new HashSet<>(some);
    both.addAll(more);
    return both;
  }
}
