package latchkey.model.estate;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import latchkey.model.Names;
import latchkey.model.Prefix;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.credentials.JobKey;
import latchkey.model.credentials.SsoIdentity;
import latchkey.model.marks.Subject;
import latchkey.model.names.LoginName;
import latchkey.model.platforms.Platform;
import latchkey.model.platforms.PlatformProfile;
import latchkey.model.platforms.Platforms;
import latchkey.model.policy.Grant;
import latchkey.model.policy.Need;
import latchkey.model.policy.Policy;
import latchkey.model.policy.Requests;
import latchkey.model.policy.Role;
import latchkey.model.tables.Table;
import latchkey.wire.Feature;
import latchkey.wire.Level;
import org.jspecify.annotations.Nullable;

/** Makes one edited copy of an estate. Edits that do not fit throw {@link Refused}. */
public final class EstateEditor {
  private final Estate before;
  private final SuccessionSieve sieve;
  private final Table<String, Account>.Editor accounts;
  private final Table<String, Device>.Editor devices;
  private final Table<Prefix, PackedEstate.Address>.Editor byPrefix;
  private final Map<String, Role> roles;

  /** What was put, or with no value removed. An estate may have tens of thousands of others. */
  private final Map<String, Optional<Grant>> editedGrants = new HashMap<>();

  private final Map<String, PlatformProfile> ownPlatforms;
  private final Map<Platform, Integer> deviceCounts;
  private final NavigableMap<String, Upstream> upstreams;

  /** Those that were removed, or that a device was put with. */
  private final Set<String> namedUpstreams = new HashSet<>();

  private final Set<Integer> lengths = new TreeSet<>(Comparator.reverseOrder());

  /** Devices whose address another still had when they were put. It may yet give it up. */
  private final Set<String> unplaced = new LinkedHashSet<>();

  private final List<Subject> ended = new ArrayList<>();
  private final List<Subject> keysOfRemoved = new ArrayList<>();
  private final List<Edit.ResealDevice> reseals = new ArrayList<>();
  private final Set<SsoIdentity> newIdentities = new HashSet<>();
  private final Set<String> gone = new HashSet<>();
  private final List<Principal> left = new ArrayList<>();
  private final List<String> demoted = new ArrayList<>();
  private final List<String> editedDevices = new ArrayList<>();

  private final int level;

  /** That of the principals which this change adds, once it has been worked out. */
  private int newRank;

  /** The last device that was put and takes Disconnect-Requests. */
  private @Nullable String recipient;

  /** One that gives no ranks. */
  public EstateEditor(Estate before) {
    this(before, Level.FIRST);
  }

  public EstateEditor(Estate before, int level) {
    this.before = before;
    this.level = level;
    this.sieve = new SuccessionSieve(before);
    this.accounts = before.accounts().edit();
    this.devices = before.devices().edit();
    this.byPrefix = before.byPrefix.edit();
    this.roles = new TreeMap<>(before.policy().roles());
    this.ownPlatforms = new TreeMap<>(before.platforms().own());
    this.upstreams = new TreeMap<>(before.upstreams());
    this.deviceCounts = new HashMap<>(before.deviceCounts);
    Arrays.stream(before.prefixLengths).forEach(lengths::add);
  }

  public void apply(Edit edit) {
    switch (edit) {
      case Edit.PutPrincipal(Principal principal) -> put(principal);
      case Edit.PutEnrolment(String name, Enrolment enrolment) -> enrol(name, enrolment);
      case Edit.PutKeys(String name, List<JobKey.Stored> keys) -> rekey(name, keys);
      case Edit.PutDevice(Device device) -> put(device);
      case Edit.PutRole(Role role) -> roles.put(role.name(), role);
      case Edit.PutGrant(Grant grant) -> editedGrants.put(grant.name(), Optional.of(grant));
      case Edit.RemovePrincipal(String name) -> removePrincipal(name);
      case Edit.RemoveDevice(String name) -> removeDevice(name);
      case Edit.RemoveRole(String name) -> roles.remove(name);
      case Edit.RemoveGrant(String name) -> editedGrants.put(name, Optional.empty());
      case Edit.PutPlatform(PlatformProfile profile) -> ownPlatforms.put(profile.name(), profile);
      case Edit.RemovePlatform(String name) -> ownPlatforms.remove(name);
      case Edit.PutUpstream(Upstream upstream) -> upstreams.put(upstream.name(), upstream);
      case Edit.RemoveUpstream(String name) -> {
        upstreams.remove(name);
        namedUpstreams.add(name);
      }
      case Edit.ResealCodeSecret reseal -> reseal(reseal);
      case Edit.ResealDevice reseal -> reseal(reseal);
    }
  }

  /** Subjects whose credentials must die with these edits, or undoing an edit would revive them. */
  public List<Subject> ended() {
    return ended;
  }

  /** The estate's lineages may keep these secrets too. */
  public List<Edit.ResealDevice> reseals() {
    return reseals;
  }

  /** The keys of the jobs that were removed. They end too, from level 2. */
  public List<Subject> keysOfRemoved() {
    return keysOfRemoved;
  }

  /** Those who left their names, from {@link Feature#FORMER_NAMES}. */
  public List<Principal> left() {
    return Feature.FORMER_NAMES.isOnAt(level) ? left : List.of();
  }

  /** The principals who ceased to be admins, or to invite. Their invitations end, from level 2. */
  public List<String> demoted() {
    return demoted;
  }

  /**
   * The names of the devices that were removed, or put in a way that may bear on what is inherited.
   * The rest are sifted out edit by edit, so that switching on a large change has little to do.
   */
  public List<String> editedDevices() {
    return editedDevices;
  }

  /** Checks the result as a whole, so that two devices may swap addresses in one change. */
  public Estate done() {
    for (String name : unplaced) {
      Device device = requireNonNull(devices.get(name));
      for (Prefix address : device.addresses()) {
        var other = byPrefix.put(address, new PackedEstate.Address(address, name));
        if (other != null) {
          throw conflict("Devices %s and %s share %s.".formatted(other.device(), name, address));
        }
      }
    }
    disownInvitations();
    Table<String, Account> allAccounts = accounts.done();
    checkIdentitiesIn(allAccounts);
    Policy policy = before.policy();
    boolean keepsGrants = keeps(policy.grants());
    NavigableMap<String, Grant> grants =
        keepsGrants ? policy.grants() : grantsAfter(policy.grants());
    boolean keepsEveryRole = roles.keySet().containsAll(policy.roles().keySet());
    Stream<Grant> doubtful =
        keepsEveryRole
            ? editedGrants.keySet().stream().map(grants::get).filter(Objects::nonNull)
            : grants.values().stream();
    doubtful
        .filter(grant -> !roles.containsKey(grant.role()))
        .min(Comparator.comparing(Grant::name))
        .ifPresent(
            grant -> {
              throw conflict("Grant " + grant.name() + " needs role " + grant.role() + ".");
            });
    Platforms platforms =
        ownPlatforms.equals(before.platforms().own())
            ? before.platforms()
            : new Platforms(ownPlatforms);
    checkUsesOf(platforms);
    Table<String, Device> allDevices = devices.done();
    checkUpstreamsOf(allDevices);
    return new Estate(
        allAccounts,
        allDevices,
        byPrefix.done(),
        lengths.stream().mapToInt(Integer::intValue).toArray(),
        Map.copyOf(deviceCounts),
        roles.equals(policy.roles()) && keepsGrants && platforms == policy.platforms()
            ? policy
            : policy.next(roles, grants, platforms),
        before.lineages(),
        Collections.unmodifiableNavigableMap(new TreeMap<>(upstreams)),
        recipient != null ? recipient : before.recipient);
  }

  /** The next holder of a help desk's name has invited nobody. */
  private void disownInvitations() {
    if (left().isEmpty()) {
      return;
    }
    before
        .accounts()
        .values()
        .filter(it -> it.inviter().filter(desk -> gone.contains(desk.name())).isPresent())
        .map(it -> it.principal().name())
        .forEach(
            name ->
                Optional.ofNullable(accounts.get(name))
                    .flatMap(Account::enrolment)
                    .ifPresent(it -> enrol(name, it.invitedBy(it.inviter().map(this::disowned)))));
  }

  private Inviter disowned(Inviter desk) {
    Account old = before.accounts().get(desk.name());
    return old == null ? desk : desk.removedAs(old.principal());
  }

  private void checkUpstreamsOf(Table<String, Device> all) {
    if (upstreams.keySet().containsAll(namedUpstreams)) {
      return;
    }
    all.values()
        .filter(it -> it.hasAnUpstream() && !upstreams.containsKey(it.upstream()))
        .min(Comparator.comparing(Device::name))
        .ifPresent(
            it -> {
              throw conflict("Device " + it.name() + " needs upstream " + it.upstream() + ".");
            });
  }

  private void checkIdentitiesIn(Table<String, Account> all) {
    if (newIdentities.isEmpty()) {
      return;
    }
    var holders = new HashMap<SsoIdentity, String>();
    all.values()
        .map(Account::principal)
        .filter(it -> it.sso().filter(newIdentities::contains).isPresent())
        .sorted(Comparator.comparing(Principal::name))
        .forEach(
            it -> {
              String other = holders.put(it.sso().orElseThrow(), it.name());
              if (other != null) {
                throw conflict("%s and %s have the same 'sso'.".formatted(other, it.name()));
              }
            });
  }

  private boolean keeps(NavigableMap<String, Grant> old) {
    editedGrants
        .entrySet()
        .removeIf(it -> it.getValue().equals(Optional.ofNullable(old.get(it.getKey()))));
    return editedGrants.isEmpty()
        && (gone.isEmpty()
            || old.values().stream().flatMap(Grant::namedPrincipals).noneMatch(gone::contains));
  }

  private NavigableMap<String, Grant> grantsAfter(NavigableMap<String, Grant> old) {
    var grants = new TreeMap<>(old);
    editedGrants.forEach((name, grant) -> grants.compute(name, (_, _) -> grant.orElse(null)));
    Requests.tidy(grants, gone);
    if (Feature.CHECKED_REQUESTS.isOnAt(level)) {
      grants.replaceAll((_, it) -> Requests.withinItsRule(it, grants));
    }
    return grants;
  }

  /** So a device gets other rules for its lines only by being put, which hands its lines over. */
  private void checkUsesOf(Platforms platforms) {
    Optional<String> misfit =
        deviceCounts.keySet().stream()
            .filter(used -> !platforms.has(used))
            .map(Platform::label)
            .min(Comparator.naturalOrder());
    if (misfit.isPresent()) {
      throw conflict(
          "Devices still use platform %s as it is. Give them another platform first."
              .formatted(misfit.get()));
    }
    for (Role role : roles.values()) {
      for (Role.Addition addition : role.additions()) {
        if (platforms.get(addition.platform()) == null) {
          throw conflict(
              "Role "
                  + role.name()
                  + " still has attributes for platform "
                  + addition.platform()
                  + ".");
        }
      }
    }
  }

  private void put(Principal principal) {
    Account old = accounts.get(principal.name());
    Optional<SsoIdentity> oldSso = old == null ? Optional.empty() : old.principal().sso();
    if (!oldSso.equals(principal.sso())) {
      principal.sso().ifPresent(newIdentities::add);
    }
    if (old != null && isTheSame(old.principal(), principal)) {
      if (oldSso.isPresent() && !oldSso.equals(principal.sso())) {
        left.add(old.principal());
        ended.add(Subject.principal(principal.name()));
      } else if (!old.principal().emergencyKeys().stream().allMatch(principal::hasEmergencyKey)) {
        ended.add(Subject.principal(principal.name()));
      }
      accounts.put(
          principal.name(), new Account(principal, old.enrolment(), old.keys(), old.rank()));
      if (Stream.of(Need.ADMIN, Need.INVITE)
          .anyMatch(need -> need.isMetBy(old.principal()) && !need.isMetBy(principal))) {
        demoted.add(principal.name());
      }
    } else {
      removePrincipal(principal.name());
      accounts.put(
          principal.name(),
          new Account(withoutTheKeysOf(old, principal), Optional.empty(), List.of(), newRank()));
    }
  }

  /** The last holder of a name must not sign in as the next. */
  private static Principal withoutTheKeysOf(@Nullable Account former, Principal principal) {
    return former == null
        ? principal
        : principal.withEmergencyKeys(
            principal.emergencyKeys().stream()
                .filter(key -> !former.principal().hasEmergencyKey(key))
                .toList());
  }

  private int newRank() {
    if (newRank == 0
        && Feature.LOGIN_NAMES.isOnAt(level)
        && before.deviceCounts.keySet().stream().anyMatch(LoginName::mayCollideOn)) {
      newRank = 1 + before.accounts().values().mapToInt(Account::rank).max().orElse(0);
    }
    return newRank;
  }

  /** Somebody else who takes a name inherits neither its password nor its sign-ins. */
  static boolean isTheSame(Principal old, Principal principal) {
    String was = old.synced().map(Synced::id).orElse("");
    String is = principal.synced().map(Synced::id).orElse("");
    return old.kind() == principal.kind() && (was.isEmpty() || is.isEmpty() || was.equals(is));
  }

  private void enrol(String name, Enrolment enrolment) {
    Account old = account(name, Principal.Kind.ENGINEER, "a password");
    if (old.enrolment().filter(known -> known.version() != enrolment.version()).isPresent()) {
      ended.add(Subject.principal(name));
    }
    accounts.put(name, new Account(old.principal(), Optional.of(enrolment), List.of(), old.rank()));
  }

  private void reseal(Edit.ResealCodeSecret reseal) {
    Optional.ofNullable(accounts.get(reseal.principal()))
        .flatMap(Account::enrolment)
        .filter(old -> old.sealedCodeSecret().equals(reseal.from()))
        .map(old -> new Enrolment(old.passwordHash(), reseal.to(), old.version(), old.inviter()))
        .ifPresent(resealed -> enrol(reseal.principal(), resealed));
  }

  private void reseal(Edit.ResealDevice reseal) {
    Device old = devices.get(reseal.name());
    if (old != null && old.sealedSecrets().equals(reseal.from())) {
      put(old.withSecrets(reseal.to()));
    }
    reseals.add(reseal);
  }

  private void rekey(String name, List<JobKey.Stored> keys) {
    Account service = accounts.get(name);
    Account old =
        service != null && service.isAService()
            ? service
            : account(name, Principal.Kind.JOB, "keys");
    for (JobKey.Stored key : old.keys()) {
      if (!keys.contains(key)) {
        ended.add(Subject.key(name, key.serial()));
      }
    }
    accounts.put(name, new Account(old.principal(), Optional.empty(), keys, old.rank()));
  }

  private Account account(String name, Principal.Kind kind, String what) {
    Account account = accounts.get(name);
    if (account == null || account.principal().kind() != kind) {
      throw conflict(
          "There is no %s %s to have %s.".formatted(Names.fold(kind.name()), name, what));
    }
    return account;
  }

  private void removePrincipal(String name) {
    Account old = accounts.remove(name);
    if (old != null) {
      gone.add(name);
      left.add(old.principal());
      ended.add(Subject.principal(name));
      old.keys().forEach(key -> keysOfRemoved.add(Subject.key(name, key.serial())));
    }
  }

  private void put(Device device) {
    if (sieve.mayMatter(device)) {
      editedDevices.add(device.name());
    }
    if (device.hasAnUpstream()) {
      namedUpstreams.add(device.upstream());
    }
    if (device.takesDisconnects()) {
      recipient = device.name();
    }
    Device old = devices.put(device.name(), device);
    if (old != null) {
      unplace(old);
    }
    List<Prefix> addresses = device.addresses();
    if (areFree(addresses)) {
      addresses.forEach(at -> byPrefix.put(at, new PackedEstate.Address(at, device.name())));
    } else {
      unplaced.add(device.name());
    }
    lengths.add(device.prefix().length());
    deviceCounts.merge(device.platform(), 1, Integer::sum);
    // Its lines would now be looked for elsewhere, and found again if it moved back.
    if (old != null
        && (!old.platform().equals(device.platform()) || !old.region().equals(device.region()))) {
      ended.add(Subject.device(device.name()));
    }
  }

  /** No stream, since a start runs this for every device before it has been compiled. */
  private boolean areFree(List<Prefix> addresses) {
    for (Prefix address : addresses) {
      if (byPrefix.get(address) != null) {
        return false;
      }
    }
    return true;
  }

  private void removeDevice(String name) {
    editedDevices.add(name);
    Device old = devices.remove(name);
    if (old != null) {
      ended.add(Subject.device(name));
      unplace(old);
    }
  }

  private void unplace(Device old) {
    deviceCounts.computeIfPresent(old.platform(), (_, count) -> count == 1 ? null : count - 1);
    if (!unplaced.remove(old.name())) {
      old.addresses().forEach(byPrefix::remove);
    }
  }

  private static Refused conflict(String message) {
    return new Refused(Refusal.CONFLICT, message);
  }
}
