package latchkey.model.estate;

import java.util.List;
import java.util.Optional;
import latchkey.model.Names;
import latchkey.model.Prefix;
import latchkey.model.Refused;
import latchkey.model.credentials.SshKey;
import latchkey.model.credentials.SsoIdentity;
import latchkey.model.policy.AdminRight;
import latchkey.model.policy.Conditions;
import latchkey.model.policy.Occasion;
import latchkey.wire.Since;
import org.jspecify.annotations.Nullable;

/**
 * An engineer, an automation job, or a service that stores a password.
 *
 * @param admin it may make every request
 * @param adminRights the parts of an admin's work that it may do though it is none
 * @param inviteGroups it may invite as though it were in these groups too
 * @param syncGroups the groups that its sync may give and take
 * @param sso who may sign in as this engineer through the company's provider
 * @param aliases other names that an upstream takes for the same person
 * @param emergencyKeys with which this engineer may sign in to a region that is cut off
 * @param fromAddresses where a job's keys or a service's passwords work from. Anywhere, if empty
 */
public record Principal(
    String name,
    Kind kind,
    List<String> groups,
    boolean admin,
    @Since(3) List<AdminRight> adminRights,
    @Since(3) List<String> inviteGroups,
    @Since(5) List<String> syncGroups,
    @Since(5) Optional<SsoIdentity> sso,
    @Since(5) Optional<Synced> synced,
    @Since(7) List<String> aliases,
    @Since(7) List<SshKey> emergencyKeys,
    @Since(7) List<Prefix> fromAddresses) {
  private static final int MAX_EMERGENCY_KEYS = 8;
  private static final int MAX_ALIASES = 16;
  private static final int MAX_SYNC_GROUPS = 1000;

  /** Engineers sign in with a password and a code or by single sign-on, and jobs with a key. */
  public enum Kind {
    ENGINEER,
    JOB,
    /** It never signs in. Its keys are passwords that it types at devices. */
    @Since(7)
    SERVICE
  }

  public Principal {
    name = Names.principal(name);
    groups = Names.groups(groups, false);
    adminRights = List.copyOf(adminRights.stream().distinct().sorted().toList());
    inviteGroups = Names.groups(inviteGroups, true);
    if (admin && !adminRights.isEmpty()) {
      throw Refused.invalid("An admin has every right. Give either 'admin' or 'admin_rights'.");
    }
    syncGroups =
        List.copyOf(
            syncGroups.stream().map(it -> Names.label("group", it)).distinct().sorted().toList());
    if (syncGroups.size() > MAX_SYNC_GROUPS) {
      throw Refused.invalid("There are more than " + MAX_SYNC_GROUPS + " sync_groups.");
    }
    if (adminRights.contains(AdminRight.SYNC) ? kind != Kind.JOB : !syncGroups.isEmpty()) {
      throw Refused.invalid("'sync_groups' goes with the admin right sync, which is for a job.");
    }
    if (kind != Kind.ENGINEER && (sso.isPresent() || synced.isPresent())) {
      throw Refused.invalid("Only an engineer has 'sso' or 'synced'.");
    }
    aliases = List.copyOf(aliases.stream().map(Names::principal).distinct().sorted().toList());
    if (aliases.size() > MAX_ALIASES) {
      throw Refused.invalid("There are more than " + MAX_ALIASES + " aliases.");
    }
    emergencyKeys = List.copyOf(emergencyKeys);
    if (emergencyKeys.size() > MAX_EMERGENCY_KEYS) {
      throw Refused.invalid("There are more than " + MAX_EMERGENCY_KEYS + " emergency_keys.");
    }
    if (kind != Kind.ENGINEER
        && (!emergencyKeys.isEmpty() || adminRights.contains(AdminRight.EXTEND))) {
      throw Refused.invalid("Only an engineer has 'emergency_keys' or the admin right extend.");
    }
    fromAddresses = new Conditions(fromAddresses, 0, 0).fromAddresses();
    if (kind == Kind.ENGINEER && !fromAddresses.isEmpty()) {
      throw Refused.invalid("An engineer's 'from_addresses' go in a grant.");
    }
    if (kind == Kind.SERVICE && (fromAddresses.isEmpty() || admin || !adminRights.isEmpty())) {
      throw Refused.invalid("A service needs 'from_addresses', and can have no admin rights.");
    }
    boolean invites = adminRights.contains(AdminRight.INVITE);
    if (!invites && !inviteGroups.isEmpty()) {
      throw Refused.invalid("'invite_groups' goes with the admin right invite.");
    }
    if (adminRights.contains(AdminRight.INVENTORY)
        && (invites || !groups.isEmpty() || adminRights.contains(AdminRight.SYNC))) {
      throw Refused.invalid(
          "A principal with the right inventory could move any device into its own grants. So it"
              + " logs in to no device, and has no groups and no right to invite or sync.");
    }
  }

  /** One with no aliases and no emergency keys. */
  public Principal(
      String name,
      Kind kind,
      List<String> groups,
      boolean admin,
      List<AdminRight> adminRights,
      List<String> inviteGroups,
      List<String> syncGroups,
      Optional<SsoIdentity> sso,
      Optional<Synced> synced) {
    this(
        name,
        kind,
        groups,
        admin,
        adminRights,
        inviteGroups,
        syncGroups,
        sso,
        synced,
        List.of(),
        List.of(),
        List.of());
  }

  /** One that has nothing to do with the company's provider or directory. */
  public Principal(
      String name,
      Kind kind,
      List<String> groups,
      boolean admin,
      List<AdminRight> adminRights,
      List<String> inviteGroups) {
    this(
        name,
        kind,
        groups,
        admin,
        adminRights,
        inviteGroups,
        List.of(),
        Optional.empty(),
        Optional.empty());
  }

  public static Principal service(String name, List<String> groups, List<Prefix> from) {
    return new Principal(
        name,
        Kind.SERVICE,
        groups,
        false,
        List.of(),
        List.of(),
        List.of(),
        Optional.empty(),
        Optional.empty(),
        List.of(),
        List.of(),
        from);
  }

  /** An admin, or one with no admin right at all. */
  public Principal(String name, Kind kind, List<String> groups, boolean admin) {
    this(name, kind, groups, admin, List.of(), List.of());
  }

  /** Whether it needs {@link latchkey.wire.Feature#COMPANY_IDENTITIES}. */
  public boolean usesCompanyIdentities() {
    return sso.isPresent() || synced.isPresent() || adminRights.contains(AdminRight.SYNC);
  }

  public Principal with(
      List<String> newGroups, Optional<SsoIdentity> newSso, Optional<Synced> newSynced) {
    return new Principal(
        name,
        kind,
        newGroups,
        admin,
        adminRights,
        inviteGroups,
        syncGroups,
        newSso,
        newSynced,
        aliases,
        emergencyKeys,
        fromAddresses);
  }

  public Principal withAliases(List<String> others) {
    return new Principal(
        name,
        kind,
        groups,
        admin,
        adminRights,
        inviteGroups,
        syncGroups,
        sso,
        synced,
        others,
        emergencyKeys,
        fromAddresses);
  }

  public Principal withEmergencyKeys(List<SshKey> keys) {
    return new Principal(
        name,
        kind,
        groups,
        admin,
        adminRights,
        inviteGroups,
        syncGroups,
        sso,
        synced,
        aliases,
        keys,
        fromAddresses);
  }

  /** Whether its keys or passwords work from this address, as a device or a socket gives it. */
  public boolean mayComeFrom(@Nullable String address) {
    return new Conditions(fromAddresses, 0, 0).holdOn(new Occasion(0, address));
  }

  public boolean hasEmergencyKey(SshKey key) {
    return emergencyKeys.stream().anyMatch(key::isTheSameAs);
  }

  /** Whether it needs {@link latchkey.wire.Feature#EMERGENCY_ACCESS}. */
  public boolean usesEmergencyAccess() {
    return !emergencyKeys.isEmpty() || adminRights.contains(AdminRight.EXTEND);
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
