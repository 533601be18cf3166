package latchkey.server.api;

import static java.util.Objects.requireNonNullElse;
import static java.util.Objects.requireNonNullElseGet;

import java.util.List;
import java.util.stream.Stream;
import latchkey.api.DeviceSpec;
import latchkey.api.GroupSource;
import latchkey.model.Prefix;
import latchkey.model.Refused;
import latchkey.model.estate.Device;
import org.jspecify.annotations.Nullable;

/** Completes a device's record that gives only some fields, as a row of a table does. */
final class DeviceMerge {
  private DeviceMerge() {}

  /** A record that asks for no merge, or is of a new device, stays as it is. */
  static DeviceSpec of(DeviceSpec given, @Nullable Device stored) {
    boolean merges = Boolean.TRUE.equals(given.merge());
    List<GroupSource> kept =
        Specs.listed(given.keepGroups(), "keep_groups").stream()
            .map(word -> Specs.choice(GroupSource.values(), word, "keep_groups"))
            .toList();
    if (!merges && !kept.isEmpty()) {
      throw Refused.invalid("'keep_groups' needs 'merge: true'.");
    }
    if (!merges || stored == null) {
      return given;
    }
    return new DeviceSpec(
        given.name(),
        given.address(),
        requireNonNullElse(given.platform(), stored.platform().label()),
        requireNonNullElse(given.region(), stored.region()),
        groups(given.groups(), kept, stored),
        given.secret(),
        given.secondSecret(),
        requireNonNullElse(
            given.requireMessageAuthenticator(), stored.requiresMessageAuthenticator()),
        requireNonNullElse(given.disconnectPort(), stored.disconnectPort()),
        given.changeSecretBy(),
        requireNonNullElse(given.noFallback(), stored.noFallback()),
        requireNonNullElseGet(given.otherAddresses(), () -> otherAddresses(given, stored)),
        null,
        null,
        requireNonNullElse(given.upstream(), stored.upstream()),
        given.keepShortSecret());
  }

  private static List<String> groups(
      @Nullable List<String> given, List<GroupSource> kept, Device stored) {
    return given == null
        ? stored.groups()
        : Stream.concat(
                given.stream(),
                stored.groups().stream().filter(it -> kept.contains(GroupSource.of(it))))
            .distinct()
            .toList();
  }

  /** If one of them has become the first, the box has not moved, and keeps them all. */
  private static List<String> otherAddresses(DeviceSpec given, Device stored) {
    Prefix first = Specs.prefix(Specs.required(given.address(), "address"));
    List<Prefix> kept =
        stored.addresses().contains(first) ? stored.addresses() : stored.otherAddresses();
    return kept.stream().filter(it -> !it.equals(first)).map(Prefix::toString).toList();
  }
}
