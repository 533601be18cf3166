package latchkey.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives principals a role on devices, by group or by name. The group {@code *} is everything.
 *
 * @param allDeviceGroups a device must be in each of these
 * @param from a time with its offset, as in RFC 3339. So is {@code until}
 * @param emergency an emergency sign-in has it, and an ordinary one does not
 */
public record GrantSpec(
    String name,
    @Nullable List<String> principalGroups,
    @Nullable List<String> deviceGroups,
    String role,
    @Nullable List<String> principals,
    @Nullable List<String> devices,
    @Nullable List<String> allDeviceGroups,
    @Nullable List<String> fromAddresses,
    @Nullable String from,
    @Nullable String until,
    @Nullable OnRequestSpec onRequest,
    @Nullable Boolean emergency) {
  /** With this, the grant gives nothing until a request is approved. */
  public record OnRequestSpec(
      @Nullable List<String> approvers, @Nullable List<String> approverGroups, String longest) {}

  public GrantSpec(
      String name, List<String> principalGroups, List<String> deviceGroups, String role) {
    this(name, principalGroups, deviceGroups, role, null, null, null, null, null, null, null, null);
  }

  public GrantSpec forEmergencies() {
    return new GrantSpec(
        name,
        principalGroups,
        deviceGroups,
        role,
        principals,
        devices,
        allDeviceGroups,
        fromAddresses,
        from,
        until,
        onRequest,
        true);
  }
}
