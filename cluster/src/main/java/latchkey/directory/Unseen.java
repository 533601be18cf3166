package latchkey.directory;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import latchkey.model.estate.Device;
import latchkey.model.estate.Estate;
import latchkey.model.policy.Grant;
import latchkey.model.policy.Role;
import latchkey.wire.Since;

/**
 * What a late witness knows to have been narrowed, for devices and grants that it has yet to see.
 * Only the restored directory can say which those are.
 *
 * @param groups some devices have left each of these
 * @param regions some devices of each have moved, or have lost a secret
 * @param roles as the witness has them, where they were edited
 */
@Since(7)
record Unseen(List<String> groups, List<String> regions, List<Role> roles) {
  /** To leave a group that no grant names takes nothing away. */
  Stream<String> devicesIn(Estate estate) {
    List<String> granted =
        estate.policy().grants().values().stream()
            .flatMap(it -> Stream.concat(it.deviceGroups().stream(), it.allDeviceGroups().stream()))
            .filter(groups::contains)
            .distinct()
            .toList();
    if (granted.isEmpty() && regions.isEmpty()) {
      return Stream.empty();
    }
    return estate
        .devices()
        .values()
        .filter(it -> regions.contains(it.region()) || !Collections.disjoint(granted, it.groups()))
        .map(Device::name)
        .sorted();
  }

  Stream<String> grantsIn(Estate estate) {
    List<String> differing =
        roles.stream()
            .filter(it -> !it.equals(estate.policy().roles().get(it.name())))
            .map(Role::name)
            .toList();
    return estate.policy().grants().values().stream()
        .filter(it -> differing.contains(it.role()))
        .map(Grant::name);
  }
}
