package latchkey.model;

import java.util.List;
import latchkey.wire.Since;

/**
 * An engineer or an automation job.
 *
 * @param admin it may make every request
 * @param adminRights the parts of an admin's work that it may do though it is none
 * @param inviteGroups it may invite as though it were in these groups too
 */
public record Principal(
    String name,
    Kind kind,
    List<String> groups,
    boolean admin,
    @Since(3) List<AdminRight> adminRights,
    @Since(3) List<String> inviteGroups) {
  /** Engineers sign in with a password and a code, jobs with a key. */
  public enum Kind {
    ENGINEER,
    JOB
  }

  public Principal {
    name = Names.principal(name);
    groups = Names.groups(groups, false);
    adminRights = List.copyOf(adminRights.stream().distinct().sorted().toList());
    inviteGroups = Names.groups(inviteGroups, true);
    if (admin && !adminRights.isEmpty()) {
      throw Refused.invalid("An admin has every right. Give either 'admin' or 'admin_rights'.");
    }
    boolean invites = adminRights.contains(AdminRight.INVITE);
    if (!invites && !inviteGroups.isEmpty()) {
      throw Refused.invalid("'invite_groups' goes with the admin right invite.");
    }
    if (adminRights.contains(AdminRight.INVENTORY) && (invites || !groups.isEmpty())) {
      throw Refused.invalid(
          "A principal with the right inventory could move any device into its own grants. So it"
              + " logs in to no device, and has no groups and no right to invite.");
    }
  }

  /** An admin, or one with no admin right at all. */
  public Principal(String name, Kind kind, List<String> groups, boolean admin) {
    this(name, kind, groups, admin, List.of(), List.of());
  }

  /** Whether it is an admin, or has any admin right. */
  public boolean isPrivileged() {
    return admin || !adminRights.isEmpty();
  }

  /** No grant covers whoever decides which devices a grant covers, not even one to everybody. */
  public boolean takesGrants() {
    return !adminRights.contains(AdminRight.INVENTORY);
  }
}
