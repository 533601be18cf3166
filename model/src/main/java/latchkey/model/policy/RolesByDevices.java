package latchkey.model.policy;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The roles that one group of principals has on each group of devices. Most look-ups find nothing,
 * and learn that from the hash codes alone, which lie together in memory.
 */
final class RolesByDevices {
  static final RolesByDevices NONE = new RolesByDevices(Map.of());

  /** All three are in the order of the hash codes. */
  private final int[] hashes;

  private final String[] groups;
  private final List<Set<String>> roles;

  RolesByDevices(Map<String, Set<String>> byGroup) {
    groups = byGroup.keySet().toArray(String[]::new);
    Arrays.sort(groups, Comparator.comparingInt(String::hashCode));
    hashes = Arrays.stream(groups).mapToInt(String::hashCode).toArray();
    roles = Arrays.stream(groups).map(it -> Set.copyOf(byGroup.get(it))).toList();
  }

  Set<String> on(String group) {
    int hash = group.hashCode();
    int at = Arrays.binarySearch(hashes, hash);
    while (at > 0 && hashes[at - 1] == hash) {
      at--;
    }
    for (; at >= 0 && at < hashes.length && hashes[at] == hash; at++) {
      if (groups[at].equals(group)) {
        return roles.get(at);
      }
    }
    return Set.of();
  }
}
