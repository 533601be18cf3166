package latchkey.model.estate;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import latchkey.model.policy.Grant;
import latchkey.model.policy.Role;

/**
 * A restore can remove a grant that it doubts, but cannot add one. Where it would lose a {@code
 * deny_always} by that, it also removes each grant whose permits the rule may have overridden.
 */
public final class LostVetoes {
  private LostVetoes() {}

  public static boolean hasVetoes(Grant grant, Estate estate) {
    return roleOf(grant, estate).hasVetoes();
  }

  /**
   * These, but for those that only veto, and then all that must go with them. They keep their
   * order, since a member that replays an older release's log must reach the same chain.
   */
  public static Set<String> withDependants(Collection<String> doubted, Estate estate) {
    var removed = new LinkedHashSet<>(doubted);
    removed.removeIf(estate.policy()::onlyTakes);
    removed.addAll(
        grantsUnder(
            estate.policy().grants().values().stream()
                .filter(it -> removed.contains(it.name()) && hasVetoes(it, estate))
                .toList(),
            estate));
    return removed;
  }

  /** Those that give anything, on any device, to a principal whom one of these covers. */
  public static SortedSet<String> grantsUnder(List<Grant> lost, Estate estate) {
    var under = new TreeSet<String>();
    // One that is found may have vetoes of its own, which are then lost too.
    for (List<Grant> next = lost; !next.isEmpty(); ) {
      next =
          sharingAPrincipal(next, estate).stream()
              .filter(it -> under.add(it.name()) && hasVetoes(it, estate))
              .toList();
    }
    return under;
  }

  private static List<Grant> sharingAPrincipal(List<Grant> lost, Estate estate) {
    Set<String> names = new HashSet<>();
    Set<String> groups = new HashSet<>();
    for (Principal principal : estate.accounts().values().map(Account::principal).toList()) {
      if (lost.stream().anyMatch(it -> it.covers(principal))) {
        names.add(principal.name());
        groups.addAll(principal.groups());
      }
    }
    List<String> held = List.copyOf(groups);
    return estate.policy().grants().values().stream()
        .filter(it -> !names.isEmpty() && !roleOf(it, estate).onlyDenies())
        .filter(it -> it.isForAnyOf(held) || !Collections.disjoint(names, it.principals()))
        .toList();
  }

  private static Role roleOf(Grant grant, Estate estate) {
    return requireNonNull(estate.policy().roles().get(grant.role()));
  }
}
