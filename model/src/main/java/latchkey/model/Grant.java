package latchkey.model;

import java.util.Collections;
import java.util.List;

/** Gives the principals of some groups a role on the devices of some groups. */
public record Grant(
    String name, List<String> principalGroups, List<String> deviceGroups, String role) {
  public Grant {
    name = Names.label("grant", name);
    principalGroups = Names.groups(principalGroups, true);
    deviceGroups = Names.groups(deviceGroups, true);
    role = Names.label("role", role);
  }

  public boolean covers(Principal principal, Device device) {
    return covers(principal) && covers(device);
  }

  public boolean covers(Principal principal) {
    return principal.takesGrants() && isForAnyOf(principal.groups());
  }

  public boolean covers(Device device) {
    return overlap(deviceGroups, device.groups());
  }

  boolean isForAnyOf(List<String> groups) {
    return overlap(principalGroups, groups);
  }

  private static boolean overlap(List<String> granted, List<String> held) {
    return granted.contains(Names.EVERYTHING) || !Collections.disjoint(granted, held);
  }
}
