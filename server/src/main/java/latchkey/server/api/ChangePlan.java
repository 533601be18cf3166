package latchkey.server.api;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toSet;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import latchkey.api.ChangesRequest;
import latchkey.api.DeviceSpec;
import latchkey.api.Diff;
import latchkey.api.GrantSpec;
import latchkey.api.Problem.Flaw;
import latchkey.api.RecordKind;
import latchkey.api.Removals;
import latchkey.directory.Footprint;
import latchkey.feed.View;
import latchkey.model.Names;
import latchkey.model.Prefix;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.credentials.JobKey;
import latchkey.model.estate.Account;
import latchkey.model.estate.CodeSecrets;
import latchkey.model.estate.Device;
import latchkey.model.estate.Edit;
import latchkey.model.estate.Enrolment;
import latchkey.model.estate.Estate;
import latchkey.model.estate.EstateEditor;
import latchkey.model.estate.Principal;
import latchkey.model.estate.Upstream;
import latchkey.model.marks.BoxLocks;
import latchkey.model.marks.Marks;
import latchkey.model.marks.Subject;
import latchkey.model.policy.Grant;
import latchkey.model.policy.Rights;
import latchkey.model.policy.Role;
import latchkey.server.api.http.Rejection;
import latchkey.wire.Bytes;
import org.jspecify.annotations.Nullable;

/** The edits that a request asks for, checked against an estate, and the difference they make. */
final class ChangePlan {
  static final int MAX_RECORDS = 1_000_000;

  /**
   * Every process follows all the moves of a change in one step, which must not outlast a lease.
   */
  static final int MAX_MOVES = 25_000;

  /** Compiled, these take a few hundred megabytes of a server. */
  private static final long MAX_POLICY_STEPS = 5_000_000;

  /** A prune of more than this many records, and this share of them, may be a broken export. */
  private static final int FEW_RECORDS = 10;

  private static final double SMALL_SHARE = 0.1;

  /** A footprint travels in one log entry. */
  private static final int MAX_PREMISES = 2000;

  private static final int MOST_CLASHES_LISTED = 1000;

  private final Estate before;
  private final Census.Taker censuses;
  private final long moved;
  private final List<Edit> edits = new ArrayList<>();
  private final Flaws flaws = new Flaws();

  /** For each kind, the names that the request speaks of, with the pointer to where it does. */
  private final Map<RecordKind, Map<String, String>> named = new EnumMap<>(RecordKind.class);

  private final Set<RecordKind> prunedKinds = EnumSet.noneOf(RecordKind.class);
  private final Map<Prefix, String> addresses = new LinkedHashMap<>();
  private final PlatformPlan platforms;
  private final UpstreamSpecs upstreams;
  private final SecretWarnings warnings;
  private List<String> lockWarnings = List.of();
  private final List<String> removalWarnings = new ArrayList<>();
  private final List<String> absent = new ArrayList<>();
  private final Estate after;
  private final List<String> revoked;
  private final Differences differences;
  private long givenSteps;

  ChangePlan(ChangesRequest request, Estate before, Specs specs, LocalDate today) {
    this(request, before, specs, today, new Census.Taker());
  }

  ChangePlan(
      ChangesRequest request, Estate before, Specs specs, LocalDate today, Census.Taker censuses) {
    this.censuses = censuses;
    this.before = before;
    platforms = specs.platformsOf(before);
    upstreams = specs.upstreams();
    warnings = new SecretWarnings(today);
    Removals removals = requireNonNullElse(request.remove(), new Removals(null, null, null, null));
    checkCount(
        Stream.of(
                request.principals(),
                request.devices(),
                request.roles(),
                request.grants(),
                request.platforms(),
                request.upstreams(),
                removals.principals(),
                removals.devices(),
                removals.roles(),
                removals.grants(),
                removals.platforms(),
                removals.upstreams())
            .mapToLong(list -> list == null ? 0 : list.size())
            .sum());
    put(request, specs);
    remove(removals);
    flaws.rejectIfAny();
    SecretWarnings.warning("There is nothing of this name to remove", absent)
        .forEach(removalWarnings::add);
    Specs.listed(request.prune(), "prune").stream()
        .distinct()
        .forEach(list -> prune(list, request));

    checkCount(named.values().stream().mapToLong(Map::size).sum());
    checkKeptAddresses();
    edits.removeIf(edit -> !before.differs(edit));
    var editor = new EstateEditor(before);
    edits.forEach(editor::apply);
    after = editor.done();
    moved = editor.editedDevices().stream().filter(this::takesOverOrLeaves).count();
    revoked = editor.ended().stream().map(Subject::id).distinct().toList();
    checkNamesInGrants(request, specs);
    platforms.checkRolesOf(after);
    PolicyWarnings.checkNetconf(before, after, censuses);
    checkPolicySize();
    checkCodeSecrets(request, specs);
    differences = new Differences(before, after, kind -> names(kind).keySet());
  }

  /** Only those that change something, so the estate must have been the latest. */
  List<Edit> edits() {
    return edits;
  }

  /** The edit of a platform or an upstream bears on the checks of devices and roles too. */
  Footprint footprint(int level) {
    if (edits.stream()
            .anyMatch(it -> it instanceof Edit.PutPlatform || it instanceof Edit.RemovePlatform)
        || !names(RecordKind.UPSTREAM).isEmpty()) {
      return Footprint.EVERYTHING;
    }
    var records = new ArrayList<Footprint.Named>();
    for (RecordKind kind :
        EnumSet.complementOf(EnumSet.of(RecordKind.PLATFORM, RecordKind.UPSTREAM))) {
      var same = Footprint.Kind.valueOf(kind.name());
      if (prunedKinds.contains(kind)) {
        records.add(Footprint.Named.many(same));
      } else {
        Footprint.Named.all(same, names(kind).keySet()).forEach(records::add);
      }
    }
    if (edits.stream().anyMatch(Edit.PutEnrolment.class::isInstance)) {
      records.add(Footprint.Named.CODE_SECRETS);
    }
    List<String> inGrants =
        edits.stream()
            .flatMap(
                it ->
                    it instanceof Edit.PutGrant(Grant grant)
                        ? grant.namedPrincipals()
                        : Stream.empty())
            .distinct()
            .toList();
    return inGrants.size() > MAX_PREMISES
        ? Footprint.EVERYTHING
        : new Footprint(records)
            .relyingOn(
                inGrants.stream()
                    .map(it -> new Footprint.Named(Footprint.Kind.PRINCIPAL, it))
                    .toList(),
                level);
  }

  Estate before() {
    return before;
  }

  void warnOf(List<String> more) {
    removalWarnings.addAll(more);
  }

  Estate after() {
    return after;
  }

  /** See {@link BoxLocks#checkEachKeepsToItsBoxes}. */
  void checkLocks(View view) {
    List<String> edited =
        Stream.concat(
                before.devices().notIn(after.devices()), after.devices().notIn(before.devices()))
            .map(Device::name)
            .toList();
    var locks = new BoxLocks(view.marks(), view.retirements(), before, after, edited, view.level());
    locks.checkEachKeepsToItsBoxes();
    lockWarnings = locks.warnings();
  }

  /** The marks tell which of the keys that are given will never work again. */
  Diff diff(Marks marks) {
    return diff(
        marks,
        PolicyWarnings.in(
            before,
            after,
            names(RecordKind.ROLE).keySet(),
            names(RecordKind.GRANT).keySet(),
            censuses));
  }

  /** For a caller who may not read roles and grants. */
  Diff diffWithoutPolicy(Marks marks) {
    return diff(marks, List.of());
  }

  private Diff diff(Marks marks, List<String> policyWarnings) {
    var given = new ArrayList<Subject>();
    for (Edit edit : edits) {
      if (edit instanceof Edit.PutKeys(String job, List<JobKey.Stored> keys)) {
        keys.forEach(key -> given.add(Subject.key(job, key.serial())));
      }
    }
    List<String> dead = given.stream().filter(marks::isRevokedForGood).map(Subject::id).toList();
    var all = new ArrayList<>(warnings.in(() -> censuses.of(after), dead));
    all.addAll(NameWarnings.in(after, edits, censuses));
    all.addAll(upstreams.warnings(before, after));
    all.addAll(policyWarnings);
    all.addAll(removalWarnings);
    all.addAll(lockWarnings);
    return differences.diff(all, revoked);
  }

  /** What the edits do to each record, for the audit log. */
  Iterator<List<String>> auditRecords() {
    return differences.auditRecords();
  }

  /** For a change to a running cluster. */
  void checkMoves() {
    if (moved > MAX_MOVES) {
      throw Refused.invalid(
          "This change moves, renames or removes %d devices, and one may do that to %d. Apply it in parts."
              .formatted(moved, MAX_MOVES));
    }
  }

  private boolean takesOverOrLeaves(String device) {
    Device now = after.devices().get(device);
    return now == null
        || before.devices().get(device) != null
        || before.deviceAt(now.prefix()) != null;
  }

  /** Each record that is given, removed or pruned counts, whether or not it changes anything. */
  private static void checkCount(long records) {
    if (records > MAX_RECORDS) {
      throw Refused.invalid("A change holds at most " + MAX_RECORDS + " records.");
    }
  }

  private void put(ChangesRequest request, Specs specs) {
    flaws.each(
        "/platforms",
        request.platforms(),
        (spec, at) -> {
          claim(
              RecordKind.PLATFORM,
              Names.label("platform", Specs.required(spec.name(), "name")),
              at);
          edits.add(new Edit.PutPlatform(platforms.add(spec)));
        });
    flaws.each(
        "/upstreams",
        request.upstreams(),
        (spec, at) -> {
          Upstream upstream = specs.upstreams().upstream(spec, before, request.newDeviceSecret());
          claim(RecordKind.UPSTREAM, upstream.name(), at);
          edits.add(new Edit.PutUpstream(upstream));
        });
    // A flaw in either would be reported again for each of its devices.
    flaws.rejectIfAny();
    flaws.each(
        "/principals",
        request.principals(),
        (spec, at) -> {
          List<Edit> asked = specs.principal(spec, before);
          asked.forEach(this::checkKeys);
          edits.addAll(asked);
          claim(RecordKind.PRINCIPAL, Names.fold(spec.name()), at);
        });
    Set<String> given =
        requireNonNullElse(request.devices(), List.<DeviceSpec>of()).stream()
            .filter(spec -> spec != null && spec.name() != null)
            .map(spec -> Names.fold(spec.name()))
            .collect(toSet());
    flaws.each(
        "/devices",
        request.devices(),
        (spec, at) -> {
          Device device =
              specs.device(
                  DeviceMerge.of(spec, storedRecord(spec, given)),
                  platforms,
                  storedSecrets(spec, given),
                  request.newDeviceSecret());
          put(device, at);
          warnings.note(device, spec.changeSecretBy());
        });
    flaws.each(
        "/roles",
        request.roles(),
        (spec, at) -> {
          // Named first, so that a flaw in a role is not reported again for each of its grants.
          claim(RecordKind.ROLE, Names.fold(Specs.required(spec.name(), "name")), at);
          Role role = Specs.role(spec, platforms);
          specs.checkLevelFor(role);
          put(role);
        });
    flaws.each("/grants", request.grants(), (spec, at) -> put(specs.grant(spec), at));
  }

  /** A stored key that is left out is revoked by its id, which would kill its replacement too. */
  private void checkKeys(Edit edit) {
    if (!(edit instanceof Edit.PutKeys(String job, List<JobKey.Stored> keys))) {
      return;
    }
    Account account = before.accounts().get(job);
    for (JobKey.Stored old : account == null ? List.<JobKey.Stored>of() : account.keys()) {
      if (!keys.contains(old) && keys.stream().anyMatch(key -> key.serial() == old.serial())) {
        throw Refused.invalid(
            "The hash of %s cannot change. Make a new key, and leave this one out."
                .formatted(Subject.key(job, old.serial()).id()));
      }
    }
  }

  /** The device of this name, or else the one that is being renamed to it. */
  private @Nullable Device storedRecord(DeviceSpec spec, Set<String> given) {
    Device stored = before.devices().get(Names.fold(Specs.required(spec.name(), "name")));
    if (stored != null) {
      return stored;
    }
    Prefix prefix = Specs.prefix(Specs.required(spec.address(), "address"));
    Device there = before.deviceAt(prefix);
    return there != null && there.addresses().contains(prefix) && !given.contains(there.name())
        ? there
        : null;
  }

  /** A new name at the address of a device that the request no longer names is a rename. */
  private List<Bytes> storedSecrets(DeviceSpec spec, Set<String> given) {
    Device stored = before.devices().get(Names.fold(Specs.required(spec.name(), "name")));
    List<Bytes> own = stored == null ? List.of() : stored.sealedSecrets();
    Prefix prefix = Specs.prefix(Specs.required(spec.address(), "address"));
    if (stored != null && stored.addresses().contains(prefix)) {
      return own;
    }
    Device there = before.deviceAt(prefix);
    if (there == null || !there.addresses().contains(prefix)) {
      return own;
    }
    boolean stays = given.contains(there.name());
    if (stored == null && !stays) {
      return there.sealedSecrets();
    }
    if (stored != null && (stays || own.equals(there.sealedSecrets()))) {
      return own;
    }
    if (spec.secret() == null) {
      throw Refused.invalid(
          "This is the address of %s, which may have been renamed or may have moved. Give this device its 'secret', or make the two changes one after the other."
              .formatted(there.name()));
    }
    return own;
  }

  /** A stored role is taken as it is, though an earlier release may have had looser limits. */
  private void put(Role role) {
    if (role.equals(before.policy().roles().get(role.name()))) {
      return;
    }
    givenSteps += Rights.steps(role);
    if (givenSteps > MAX_POLICY_STEPS) {
      throw policyTooLarge();
    }
    role.rules().forEach(rule -> Specs.checkCanMatch(rule.pattern()));
    Rights.check(role);
    edits.add(new Edit.PutRole(role));
  }

  /** A policy that was too large already may still shrink. */
  private void checkPolicySize() {
    if (givenSteps > 0 && steps(after) > MAX_POLICY_STEPS && steps(after) > steps(before)) {
      throw policyTooLarge();
    }
  }

  private static long steps(Estate estate) {
    return estate.policy().roles().values().stream().mapToLong(Rights::steps).sum();
  }

  private static Refused policyTooLarge() {
    return Refused.invalid(
        "The patterns of all roles together would be too large. Share roles between grants, or use smaller counts.");
  }

  private void put(Device device, String at) {
    claim(RecordKind.DEVICE, device.name(), at);
    for (Prefix address : device.addresses()) {
      String other = addresses.putIfAbsent(address, at);
      if (other != null) {
        throw Refused.invalid("The device at " + other + " has the same address.");
      }
    }
    if (device.hasAnUpstream()
        && !names(RecordKind.UPSTREAM).containsKey(device.upstream())
        && !before.upstreams().containsKey(device.upstream())) {
      throw Refused.invalid("There is no upstream " + device.upstream() + ".");
    }
    edits.add(new Edit.PutDevice(device));
  }

  /** Each gets a pointer, so that a client can leave out the rows of an export that clash. */
  private void checkKeptAddresses() {
    var clashes = new ArrayList<Flaw>();
    addresses.forEach(
        (address, at) -> {
          Device stored = before.deviceAt(address);
          if (stored != null
              && stored.addresses().contains(address)
              && !names(RecordKind.DEVICE).containsKey(stored.name())) {
            clashes.add(
                new Flaw(
                    at,
                    "%s%s, so the two would share %s."
                        .formatted(Flaw.TAKEN_ADDRESS, stored.name(), address)));
          }
        });
    if (!clashes.isEmpty()) {
      throw new Rejection(
          Refusal.CONFLICT.httpStatus(),
          Refusal.CONFLICT.code(),
          clashes.getFirst().detail() + " Nothing was changed.",
          null,
          clashes.stream().limit(MOST_CLASHES_LISTED).toList());
    }
  }

  private void put(Grant grant, String at) {
    claim(RecordKind.GRANT, grant.name(), at);
    if (!names(RecordKind.ROLE).containsKey(grant.role())
        && !before.policy().roles().containsKey(grant.role())) {
      throw Refused.invalid("There is no role " + grant.role() + ".");
    }
    edits.add(new Edit.PutGrant(grant));
  }

  /**
   * A list that a template has left empty must not pass for no limit at all. But a listing writes a
   * grant that has no such list in the same way, so that may be sent back.
   */
  private static void checkEmptyGroups(GrantSpec spec, Grant grant, @Nullable Grant old) {
    if (spec.deviceGroups() != null
        && hasNoListToNarrow(grant)
        && (old == null || !hasNoListToNarrow(old))) {
      throw Refused.invalid(
          "'device_groups' is empty. Fill it in, or leave it out to take every device that is in 'all_device_groups'.");
    }
  }

  private static boolean hasNoListToNarrow(Grant grant) {
    return grant.deviceGroups().isEmpty()
        && grant.devices().isEmpty()
        && !grant.allDeviceGroups().isEmpty();
  }

  /** A mistyped name would give the role to whoever takes that name later. */
  private void checkNamesInGrants(ChangesRequest request, Specs specs) {
    flaws.each(
        "/grants",
        request.grants(),
        (spec, _) -> {
          Grant grant = specs.grant(spec);
          Grant old = before.policy().grants().get(grant.name());
          checkEmptyGroups(spec, grant, old);
          Set<String> hadBefore = old == null ? Set.of() : Set.copyOf(old.devices());
          Stream.concat(
                  grant
                      .namedPrincipals()
                      .filter(it -> after.accounts().get(it) == null)
                      .map(it -> "principal " + it),
                  grant.devices().stream()
                      .filter(it -> after.devices().get(it) == null && !hadBefore.contains(it))
                      .map(it -> "device " + it))
              .findFirst()
              .ifPresent(
                  missing -> {
                    throw Refused.invalid("There is no " + missing + ".");
                  });
        });
    flaws.rejectIfAny();
  }

  /** Only new enrolments count, so that a secret shared from before holds up no other change. */
  private void checkCodeSecrets(ChangesRequest request, Specs specs) {
    var enrolled = new HashMap<String, Enrolment>();
    for (Edit edit : edits) {
      if (edit instanceof Edit.PutEnrolment(String name, Enrolment enrolment)) {
        enrolled.put(name, enrolment);
      }
    }
    if (enrolled.isEmpty()) {
      return;
    }
    CodeSecrets secrets = specs.codeSecrets(after, censuses);
    flaws.each(
        "/principals",
        request.principals(),
        (spec, _) -> {
          String name = Names.fold(spec.name());
          Enrolment enrolment = enrolled.get(name);
          if (enrolment != null && secrets.isShared(name, enrolment)) {
            throw CodeSecrets.refusal();
          }
        });
    flaws.rejectIfAny();
  }

  private void remove(Removals removals) {
    flaws.each(
        "/remove/principals",
        removals.principals(),
        (name, at) -> remove(RecordKind.PRINCIPAL, Names.principal(name), at));
    flaws.each(
        "/remove/devices",
        removals.devices(),
        (name, at) -> remove(RecordKind.DEVICE, Names.device(name), at));
    flaws.each(
        "/remove/roles",
        removals.roles(),
        (name, at) -> remove(RecordKind.ROLE, Names.label("role", name), at));
    flaws.each(
        "/remove/grants",
        removals.grants(),
        (name, at) -> remove(RecordKind.GRANT, Names.label("grant", name), at));
    flaws.each(
        "/remove/platforms",
        removals.platforms(),
        (name, at) -> remove(RecordKind.PLATFORM, Names.label("platform", name), at));
    flaws.each(
        "/remove/upstreams",
        removals.upstreams(),
        (name, at) -> remove(RecordKind.UPSTREAM, Names.label("upstream", name), at));
  }

  private void remove(RecordKind kind, String name, String at) {
    claim(kind, name, at);
    Edit removal =
        switch (kind) {
          case PRINCIPAL -> new Edit.RemovePrincipal(name);
          case DEVICE -> new Edit.RemoveDevice(name);
          case ROLE -> new Edit.RemoveRole(name);
          case GRANT -> new Edit.RemoveGrant(name);
          case PLATFORM -> new Edit.RemovePlatform(name);
          case UPSTREAM -> new Edit.RemoveUpstream(name);
        };
    edits.add(removal);
    if (!before.differs(removal)) {
      absent.add(kind.word() + " " + name);
    }
  }

  private void prune(String list, ChangesRequest request) {
    RecordKind kind =
        RecordKind.ofPlural(list)
            .orElseThrow(
                () ->
                    Refused.invalid(
                        "What can be pruned is principals, devices, roles, grants, platforms and upstreams."));
    if (names(kind).values().stream().allMatch(at -> at.startsWith("/remove"))) {
      throw Refused.invalid("No " + list + " are given, so pruning would remove them all.");
    }
    prunedKinds.add(kind);
    Stream<String> stored =
        switch (kind) {
          case PRINCIPAL ->
              before
                  .accounts()
                  .values()
                  .map(Account::principal)
                  .filter(it -> it.synced().isEmpty())
                  .map(Principal::name);
          case DEVICE -> before.devices().values().map(Device::name);
          case ROLE -> before.policy().roles().keySet().stream();
          case GRANT -> before.policy().writtenGrants().keySet().stream();
          case PLATFORM -> before.platforms().own().keySet().stream();
          case UPSTREAM -> before.upstreams().keySet().stream();
        };
    List<String> present = stored.sorted().toList();
    Set<String> skipped =
        kind != RecordKind.DEVICE
            ? Set.of()
            : Specs.listed(request.skippedDevices(), "skipped_devices").stream()
                .map(Names::fold)
                .collect(toSet());
    Map<Boolean, List<String>> bySkipped =
        present.stream()
            .filter(name -> !names(kind).containsKey(name))
            .collect(partitioningBy(skipped::contains));
    SecretWarnings.warning(
            "Devices that are not pruned, because their rows were skipped. Remove them by name",
            bySkipped.getOrDefault(true, List.of()))
        .forEach(removalWarnings::add);
    List<String> pruned = bySkipped.getOrDefault(false, List.of());
    if (isMuch(pruned.size(), present.size()) && !Boolean.TRUE.equals(request.confirmPrune())) {
      String doubt =
          "Pruning removes %d of the %d %s. If that is meant, add --confirm-prune (in the API, confirm_prune)."
              .formatted(pruned.size(), present.size(), list);
      if (!request.dryRun()) {
        throw Refused.invalid(doubt + " Nothing was changed.");
      }
      removalWarnings.add(doubt);
    }
    pruned.forEach(name -> remove(kind, name, "/prune"));
  }

  static boolean isMuch(int removed, int present) {
    return removed > Math.max(FEW_RECORDS, SMALL_SHARE * present);
  }

  private void claim(RecordKind kind, String name, String at) {
    String earlier = names(kind).putIfAbsent(name, at);
    if (earlier != null) {
      throw Refused.invalid("The " + kind.word() + " " + name + " is also at " + earlier + ".");
    }
  }

  private Map<String, String> names(RecordKind kind) {
    return named.computeIfAbsent(kind, _ -> new LinkedHashMap<>());
  }
}
