package latchkey.feed;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toUnmodifiableSet;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import latchkey.model.Names;
import latchkey.model.estate.Device;
import latchkey.model.estate.Estate;
import latchkey.model.policy.Policy;
import latchkey.model.tables.Table;
import org.jspecify.annotations.Nullable;

/** Each {@link Doubt} of a mirror's outlines, and the index that ends it. Any thread may ask. */
final class Doubts {
  static final Doubts NONE = new Doubts(Table.empty(), false);

  private record Granted(Policy policy, Set<String> groups) {}

  private final Table<Doubt, Long> until;
  private final boolean anyOnDevices;
  private volatile @Nullable Granted granted;

  private Doubts(Table<Doubt, Long> until, boolean anyOnDevices) {
    this.until = until;
    this.anyOnDevices = anyOnDevices;
  }

  Doubts with(List<Doubt> more, long index) {
    var next = until.edit();
    more.forEach(it -> next.put(it, index));
    return new Doubts(
        next.done(), anyOnDevices || more.stream().anyMatch(it -> it.kind().isOfDevices()));
  }

  boolean areAnyOnDevices() {
    return anyOnDevices;
  }

  boolean hitPrincipal(String name, long index) {
    String folded = Names.fold(name);
    return has(Doubt.Kind.PRINCIPAL, folded, index) || has(Doubt.Kind.VETOED, folded, index);
  }

  /** To leave a group that no grant names takes nothing away. */
  boolean hitDevice(String name, Estate estate, long index) {
    Device device = estate.devices().get(name);
    return device != null
        && (has(Doubt.Kind.DEVICE, name, index)
            || has(Doubt.Kind.REGION, device.region(), index)
            || device.groups().stream()
                .anyMatch(
                    it -> has(Doubt.Kind.GROUP, it, index) && isGranted(it, estate.policy())));
  }

  private boolean has(Doubt.Kind kind, String name, long index) {
    return requireNonNullElse(until.get(new Doubt(kind, name)), 0L) > index;
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean isGranted(String group, Policy policy) {
    Granted known = granted;
    if (known == null || known.policy() != policy) {
      Set<String> groups =
          policy.grants().values().stream()
              .flatMap(
                  it -> Stream.concat(it.deviceGroups().stream(), it.allDeviceGroups().stream()))
              .collect(toUnmodifiableSet());
      known = new Granted(policy, groups);
      granted = known;
    }
    return known.groups().contains(group);
  }
}
