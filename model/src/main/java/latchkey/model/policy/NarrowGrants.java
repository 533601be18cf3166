package latchkey.model.policy;

import static java.util.stream.Collectors.toMap;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import latchkey.model.Names;
import latchkey.model.estate.Device;
import latchkey.model.estate.Principal;

/**
 * Finds the grants that have names or conditions. Each is listed under its principals and under its
 * devices, and a search reads whichever side has fewer.
 */
final class NarrowGrants {
  private static final class Side {
    private final Map<String, List<Grant>> byName = new HashMap<>();
    private final Map<String, List<Grant>> byGroup = new HashMap<>();

    void add(Grant grant, List<String> names, List<String> groups) {
      names.forEach(it -> byName.computeIfAbsent(it, _ -> new ArrayList<>(1)).add(grant));
      groups.forEach(it -> byGroup.computeIfAbsent(it, _ -> new ArrayList<>(1)).add(grant));
    }

    List<List<Grant>> of(String name, List<String> groups) {
      var found = new ArrayList<List<Grant>>(groups.size() + 2);
      found.add(byName.getOrDefault(name, List.of()));
      found.add(byGroup.getOrDefault(Names.EVERYTHING, List.of()));
      groups.forEach(it -> found.add(byGroup.getOrDefault(it, List.of())));
      return found;
    }
  }

  private final Side principals = new Side();
  private final Side devices = new Side();
  private final boolean isEmpty;

  /** Each time at which a grant begins or ends, in order. */
  private final long[] edges;

  NarrowGrants(List<Grant> grants) {
    isEmpty = grants.isEmpty();
    for (Grant grant : grants) {
      principals.add(grant, grant.principals(), grant.principalGroups());
      boolean listsNone = grant.deviceGroups().isEmpty() && grant.devices().isEmpty();
      devices.add(
          grant, grant.devices(), listsNone ? grant.allDeviceGroups() : grant.deviceGroups());
    }
    Map<String, Grant> byName = grants.stream().collect(toMap(Grant::name, it -> it));
    edges =
        grants.stream()
            .flatMapToLong(
                it ->
                    LongStream.of(
                        it.conditions().fromMs(),
                        it.request().isPresent()
                            ? Requests.untilMs(it, byName)
                            : it.conditions().untilMs()))
            .sorted()
            .distinct()
            .toArray();
  }

  /** Those that cover the two, and whose conditions hold. One may be there twice. */
  List<Grant> find(Principal principal, Device device, Occasion occasion) {
    if (isEmpty) {
      return List.of();
    }
    var found = new ArrayList<Grant>();
    for (List<Grant> grants : candidates(principal, device)) {
      for (Grant grant : grants) {
        if (grant.conditions().holdAt(occasion.timeMs())
            && grant.covers(principal, device)
            && grant.conditions().holdOn(occasion)) {
          found.add(grant);
        }
      }
    }
    return found;
  }

  /** Whether any may give the two its role outside an emergency, at some time or address. */
  boolean mayOrdinarilyCover(Principal principal, Device device) {
    if (isEmpty) {
      return false;
    }
    for (List<Grant> grants : candidates(principal, device)) {
      for (Grant grant : grants) {
        if (!grant.emergency() && grant.onRequest().isEmpty() && grant.covers(principal, device)) {
          return true;
        }
      }
    }
    return false;
  }

  private List<List<Grant>> candidates(Principal principal, Device device) {
    List<List<Grant>> some = principals.of(principal.name(), principal.groups());
    List<List<Grant>> others = devices.of(device.name(), device.groups());
    return count(some) <= count(others) ? some : others;
  }

  int periodOf(long timeMs) {
    int at = Arrays.binarySearch(edges, timeMs);
    return at >= 0 ? at + 1 : ~at;
  }

  private static int count(List<List<Grant>> lists) {
    int count = 0;
    for (List<Grant> list : lists) {
      count += list.size();
    }
    return count;
  }
}
