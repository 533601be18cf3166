package latchkey.model.policy;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import latchkey.model.Names;
import latchkey.model.Refused;
import latchkey.model.estate.Device;
import latchkey.model.estate.Principal;
import latchkey.wire.Since;

/**
 * Gives some principals a role on some devices. Each side is the union of its groups and names.
 *
 * @param allDeviceGroups a device must also be in each of these. They are enough by themselves if
 *     the grant has no other groups or names of devices
 * @param emergency an emergency sign-in has it, and an ordinary one does not
 */
public record Grant(
    String name,
    List<String> principalGroups,
    List<String> deviceGroups,
    String role,
    @Since(5) List<String> principals,
    @Since(5) List<String> devices,
    @Since(5) List<String> allDeviceGroups,
    @Since(5) Conditions conditions,
    @Since(5) Optional<OnRequest> onRequest,
    @Since(5) Optional<AccessRequest> request,
    @Since(7) boolean emergency) {
  public Grant {
    name = Names.label("grant", name);
    principalGroups = Names.groups(principalGroups, true);
    deviceGroups = Names.groups(deviceGroups, true);
    role = Names.label("role", role);
    principals = Names.sorted(principals, Names::principal);
    devices = Names.sorted(devices, Names::device);
    allDeviceGroups = Names.groups(allDeviceGroups, false);
    if (emergency && onRequest.isPresent()) {
      throw Refused.invalid(
          "No request can be approved in a cut, so give either 'emergency' or 'on_request'.");
    }
  }

  /** One for ordinary sign-ins. */
  public Grant(
      String name,
      List<String> principalGroups,
      List<String> deviceGroups,
      String role,
      List<String> principals,
      List<String> devices,
      List<String> allDeviceGroups,
      Conditions conditions,
      Optional<OnRequest> onRequest,
      Optional<AccessRequest> request) {
    this(
        name,
        principalGroups,
        deviceGroups,
        role,
        principals,
        devices,
        allDeviceGroups,
        conditions,
        onRequest,
        request,
        false);
  }

  /** One that goes by groups alone, and always holds. */
  public Grant(String name, List<String> principalGroups, List<String> deviceGroups, String role) {
    this(
        name,
        principalGroups,
        deviceGroups,
        role,
        List.of(),
        List.of(),
        List.of(),
        Conditions.NONE,
        Optional.empty(),
        Optional.empty());
  }

  /** Whether it goes by groups alone, and always holds. */
  public boolean isPlain() {
    return principals.isEmpty()
        && devices.isEmpty()
        && allDeviceGroups.isEmpty()
        && conditions.equals(Conditions.NONE)
        && onRequest.isEmpty()
        && request.isEmpty()
        && !emergency;
  }

  public Grant forEmergencies() {
    return new Grant(
        name,
        principalGroups,
        deviceGroups,
        role,
        principals,
        devices,
        allDeviceGroups,
        conditions,
        onRequest,
        request,
        true);
  }

  /** Whether it is about these two. {@link Policy#isInForce} says whether it gives anything. */
  public boolean covers(Principal principal, Device device) {
    return covers(principal) && covers(device);
  }

  public boolean covers(Principal principal) {
    return principal.takesGrants()
        && (isForAnyOf(principal.groups()) || Names.has(principals, principal.name()));
  }

  public boolean covers(Device device) {
    return Names.has(devices, device.name())
        ? device.groups().containsAll(allDeviceGroups)
        : coversDevicesIn(device.groups());
  }

  /** Whether it covers a device that is in these groups, whatever its name. */
  public boolean coversDevicesIn(Collection<String> groups) {
    return overlap(deviceGroupsToNarrow(), groups) && groups.containsAll(allDeviceGroups);
  }

  /** The groups whose devices {@link #allDeviceGroups} chooses from. */
  public List<String> deviceGroupsToNarrow() {
    return deviceGroups.isEmpty() && devices.isEmpty() && !allDeviceGroups.isEmpty()
        ? List.of(Names.EVERYTHING)
        : deviceGroups;
  }

  public boolean lacksApproval() {
    return request.filter(it -> it.state() != AccessRequest.State.APPROVED).isPresent();
  }

  public boolean isApprovedBy(Principal principal) {
    return onRequest.filter(it -> it.isApprovedBy(principal)).isPresent();
  }

  /** Its holders and approvers, as far as it has them by name. */
  public Stream<String> namedPrincipals() {
    return Stream.concat(
        principals.stream(), onRequest.stream().flatMap(it -> it.approvers().stream()));
  }

  Grant without(Set<String> gone) {
    return new Grant(
        name,
        principalGroups,
        deviceGroups,
        role,
        less(principals, gone),
        devices,
        allDeviceGroups,
        conditions,
        onRequest.map(
            it -> new OnRequest(less(it.approvers(), gone), it.approverGroups(), it.longestMs())),
        request,
        emergency);
  }

  public boolean isForAnyOf(List<String> groups) {
    return overlap(principalGroups, groups);
  }

  private static List<String> less(List<String> names, Set<String> gone) {
    return names.stream().filter(it -> !gone.contains(it)).toList();
  }

  private static boolean overlap(List<String> granted, Collection<String> held) {
    return granted.contains(Names.EVERYTHING) || !Collections.disjoint(granted, held);
  }
}
