package latchkey.model.estate;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import latchkey.model.Prefix;
import latchkey.model.credentials.JobKey;
import latchkey.model.marks.Subject;
import latchkey.model.platforms.Line;
import latchkey.model.platforms.Platform;
import latchkey.model.platforms.PlatformProfile;
import latchkey.model.platforms.Platforms;
import latchkey.model.policy.Grant;
import latchkey.model.policy.Occasion;
import latchkey.model.policy.Policy;
import latchkey.model.policy.Rights;
import latchkey.model.policy.Role;
import latchkey.model.tables.Table;
import latchkey.wire.Feature;
import org.jspecify.annotations.Nullable;

/** The principals, the inventory and the policy. Immutable, and safe to share between threads. */
public final class Estate {
  public static final Estate EMPTY =
      new Estate(
          Table.empty(),
          Table.empty(),
          Table.empty(),
          new int[0],
          Map.of(),
          Policy.EMPTY,
          Lineages.NONE,
          Collections.emptyNavigableMap(),
          null);

  /** Stands for no record in {@link #recipient}. No device has this name. */
  static final String NOBODY = "";

  final Table<Prefix, PackedEstate.Address> byPrefix;

  /** Every prefix length that a device has had, longest first. */
  final int[] prefixLengths;

  /** How many devices have each platform, for those that any has. */
  final Map<Platform, Integer> deviceCounts;

  private final Table<String, Account> accounts;
  private final Table<String, Device> devices;
  private final Policy policy;
  private final Lineages lineages;
  private final NavigableMap<String, Upstream> upstreams;

  /**
   * Spares {@link #takesDisconnects} its search: {@link #NOBODY} if no record takes them, or else
   * one that did when it was last looked at. Null if nobody has looked.
   */
  volatile @Nullable String recipient;

  Estate(
      Table<String, Account> accounts,
      Table<String, Device> devices,
      Table<Prefix, PackedEstate.Address> byPrefix,
      int[] prefixLengths,
      Map<Platform, Integer> deviceCounts,
      Policy policy,
      Lineages lineages,
      NavigableMap<String, Upstream> upstreams,
      @Nullable String recipient) {
    this.recipient = recipient;
    this.upstreams = upstreams;
    this.lineages = lineages;
    this.accounts = accounts;
    this.devices = devices;
    this.byPrefix = byPrefix;
    this.prefixLengths = prefixLengths;
    this.deviceCounts = deviceCounts;
    this.policy = policy;
  }

  /** By folded name. */
  public Table<String, Account> accounts() {
    return accounts;
  }

  /** By folded name. */
  public Table<String, Device> devices() {
    return devices;
  }

  public Policy policy() {
    return policy;
  }

  public Platforms platforms() {
    return policy.platforms();
  }

  /** By name. */
  public NavigableMap<String, Upstream> upstreams() {
    return upstreams;
  }

  public int devicesOn(Platform platform) {
    return deviceCounts.getOrDefault(platform, 0);
  }

  public Lineages lineages() {
    return lineages;
  }

  public Estate with(Lineages next) {
    boolean mayGainOne =
        NOBODY.equals(recipient)
            && next.byName().notIn(lineages.byName()).anyMatch(it -> it.removed().isPresent());
    String hint = mayGainOne ? null : recipient;
    return new Estate(
        accounts, devices, byPrefix, prefixLengths, deviceCounts, policy, next, upstreams, hint);
  }

  /** Whether Disconnect-Requests are sent for any record, present or removed. */
  public boolean takesDisconnects() {
    String known = recipient;
    if (known == null || (!known.equals(NOBODY) && Lineages.recipientOf(known, this) == null)) {
      known =
          Stream.concat(
                  devices.values().filter(Device::takesDisconnects),
                  lineages.byName().values().flatMap(it -> it.removed().stream()))
              .map(Device::name)
              .findFirst()
              .orElse(NOBODY);
      recipient = known;
    }
    return !known.equals(NOBODY);
  }

  /** Where the device is, or where it was when it was removed. */
  public @Nullable Place lastPlaceOf(String name) {
    Device device = devices.get(name);
    Lineage lineage = lineages.of(name);
    return device != null ? Place.of(device) : lineage == null ? null : lineage.place();
  }

  /** The device with the longest prefix that holds this whole address or network. */
  public @Nullable Device deviceAt(Prefix address) {
    for (int length : prefixLengths) {
      var held = length > address.length() ? null : byPrefix.get(address.shortenedTo(length));
      if (held != null) {
        return devices.get(held.device());
      }
    }
    return null;
  }

  /** The name of each record that has this address or network, or a network around it. */
  public Stream<String> namesAround(Prefix address) {
    return IntStream.of(prefixLengths)
        .filter(length -> length <= address.length())
        .mapToObj(length -> byPrefix.get(address.shortenedTo(length)))
        .filter(Objects::nonNull)
        .map(PackedEstate.Address::device);
  }

  /** Whether this record would give its upstream to a box that is not yet under it. */
  public boolean wouldHandOver(Device record) {
    return record.hasAnUpstream()
        && record.addresses().stream()
            .map(this::deviceAt)
            .anyMatch(it -> it == null || !it.upstream().equals(record.upstream()));
  }

  /** Whether requests from this address are that device's. */
  public boolean isAt(String name, Prefix address) {
    // Its caller is about to read the record anyway, and no two records have one prefix.
    Device named = latchkey.runtime.Knobs.has('a') ? devices.get(name) : null;
    if (named != null && named.prefix().equals(address)) {
      return true;
    }
    Device device = deviceAt(address);
    return device != null && device.name().equals(name);
  }

  /** Whether the line is a network's, on a box that another record now holds. */
  public boolean hasLeftItsNetwork(Line line) {
    Device holder = line.box().isEmpty() ? null : deviceAt(Prefix.parse(line.box()));
    return holder != null && !holder.name().equals(line.device());
  }

  /** The line with the name of the record that has its box now, if that is another. */
  public Line underItsPresentRecord(Line line) {
    Line last = underItsLastRecord(line);
    return devices.get(last.device()) == null ? line : last;
  }

  /** The same, though that record may have been removed. */
  private Line underItsLastRecord(Line line) {
    String name = line.device();
    if (line.box().isEmpty() && devices.get(name) != null) {
      return line;
    }
    Prefix box = line.box().isEmpty() ? null : Prefix.parse(line.box());
    for (var passed = new HashSet<String>(); passed.add(name); box = null) {
      Place last = lastPlaceOf(name);
      if (last == null) {
        break;
      }
      Prefix address = box != null ? box : last.prefix();
      Device holder = deviceAt(address);
      if (holder != null) {
        return line.onDevice(holder.name());
      }
      // Whichever record had the address last has taken the box along.
      Lineage.Origin left = lineages.vacated().get(address);
      name = left == null ? name : left.from().place().name();
    }
    return devices.get(name) == null ? line.onDevice(name) : line;
  }

  /** The record by which Disconnect-Requests are sent for the line, if any are. */
  public @Nullable Device recipientFor(Line line, int level) {
    Line present =
        Feature.MARKS_ON_BOXES.isOnAt(level)
            ? underItsLastRecord(line)
            : Feature.LOGIN_NAMES.isOnAt(level) ? underItsPresentRecord(line) : line;
    return Lineages.recipientOf(present.device(), this);
  }

  /** Null if either is unknown, or the one has no role on the other. */
  public @Nullable Rights rights(String principal, String device, Occasion occasion) {
    Account who = accounts.get(principal);
    Device where = devices.get(device);
    return who == null || where == null ? null : policy.rights(who.principal(), where, occasion);
  }

  /**
   * True only if both have the same devices, and give a principal the same {@link #rights}. It is
   * quick, and true after most edits of grants.
   *
   * @param signature from {@link Policy#signatureOf}
   */
  @SuppressWarnings("ReferenceEquality") // An edit keeps the tables that it leaves alone.
  public boolean givesTheSameAs(Estate other, long signature) {
    return accounts == other.accounts
        && devices == other.devices
        && byPrefix == other.byPrefix
        && policy.givesTheSameAs(other.policy, signature);
  }

  /** The privilege level of the one on the other, or {@link Policy#NO_ROLE}. */
  public int privilege(String principal, String device, Occasion occasion) {
    Account who = accounts.get(principal);
    Device where = devices.get(device);
    return who == null || where == null
        ? Policy.NO_ROLE
        : policy.privilege(who.principal(), where, occasion);
  }

  /** See {@link Policy#unconditionalPrivilege}. */
  public int unconditionalPrivilege(String principal, String device) {
    Account who = accounts.get(principal);
    Device where = devices.get(device);
    return who == null || where == null
        ? Policy.NO_ROLE
        : policy.unconditionalPrivilege(who.principal(), where);
  }

  /** An id is taken on trust, since what it names may be inside a cut region. A name is not. */
  public boolean mayHave(Subject subject) {
    return switch (subject.kind()) {
      case PRINCIPAL -> accounts.get(subject.principal()) != null;
      case DEVICE -> devices.get(subject.device()) != null;
      case KEY, SIGN_IN, TOKEN -> true;
    };
  }

  public boolean isAdmin(String principal) {
    Account account = accounts.get(principal);
    return account != null && account.principal().admin();
  }

  /** Whether the edit would change anything. */
  public boolean differs(Edit edit) {
    return switch (edit) {
      case Edit.PutPrincipal(Principal principal) ->
          !has(principal.name(), account -> account.principal().equals(principal));
      case Edit.PutEnrolment(String name, Enrolment enrolment) ->
          !has(name, account -> account.enrolment().equals(Optional.of(enrolment)));
      case Edit.PutKeys(String name, List<JobKey.Stored> keys) ->
          !has(name, account -> account.keys().equals(keys));
      case Edit.PutDevice(Device device) -> !device.equals(devices.get(device.name()));
      case Edit.PutRole(Role role) -> !role.equals(policy.roles().get(role.name()));
      case Edit.PutGrant(Grant grant) -> !grant.equals(policy.grants().get(grant.name()));
      case Edit.RemovePrincipal(String name) -> accounts.get(name) != null;
      case Edit.RemoveDevice(String name) -> devices.get(name) != null;
      case Edit.RemoveRole(String name) -> policy.roles().containsKey(name);
      case Edit.RemoveGrant(String name) -> policy.grants().containsKey(name);
      case Edit.PutPlatform(PlatformProfile profile) ->
          !profile.equals(platforms().get(profile.name()));
      case Edit.RemovePlatform(String name) -> platforms().own().containsKey(name);
      case Edit.PutUpstream(Upstream upstream) -> !upstream.equals(upstreams.get(upstream.name()));
      case Edit.RemoveUpstream(String name) -> upstreams.containsKey(name);
      case Edit.ResealCodeSecret reseal -> !reseal.from().equals(reseal.to());
      case Edit.ResealDevice reseal -> !reseal.from().equals(reseal.to());
    };
  }

  private boolean has(String principal, Predicate<Account> property) {
    Account account = accounts.get(principal);
    return account != null && property.test(account);
  }
}
