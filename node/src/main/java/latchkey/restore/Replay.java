package latchkey.restore;

import static java.util.stream.Collectors.toSet;
import static latchkey.restore.LaterRecords.field;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import latchkey.api.RecordKind;
import latchkey.consensus.floor.FloorOverride;
import latchkey.directory.LockOrigins;
import latchkey.feed.Delta;
import latchkey.feed.Eras;
import latchkey.feed.Mirror;
import latchkey.feed.View;
import latchkey.model.Prefix;
import latchkey.model.Refused;
import latchkey.model.estate.Account;
import latchkey.model.estate.Device;
import latchkey.model.estate.Edit;
import latchkey.model.estate.Estate;
import latchkey.model.estate.LostVeto;
import latchkey.model.marks.BoxLocks;
import latchkey.model.marks.Mark;
import latchkey.model.marks.Marks;
import latchkey.model.marks.Subject;
import latchkey.model.names.Retirement;
import latchkey.model.policy.Authority;
import latchkey.model.policy.Grant;
import latchkey.model.policy.Need;
import latchkey.model.policy.Role;
import latchkey.server.api.RecordedEdits;
import latchkey.server.api.RecordedEdits.Recorded;
import latchkey.wire.Feature;
import latchkey.wire.Level;

/**
 * Makes the changes again that only the audit log knows of. Its records hold no secrets, and some
 * may be lost. So whatever cannot be made exactly is locked, and nothing is ever unlocked. Nor is
 * an edit made that an earlier restore or override lost, since later ones may have overtaken it.
 */
public final class Replay {
  private final Mirror mirror;
  private final LockOrigins origins;
  private final RecordedEdits planner;
  private final View first;
  private final Set<String> notes = new LinkedHashSet<>();

  /** An import can bring thousands of these, which must not bury the others. */
  private final Set<String> lackingSecrets = new LinkedHashSet<>();

  /** The roles with vetoes whose newest edits were not made, as those edits have them. */
  private final Map<String, Role> unmadeRoles = new HashMap<>();

  /** The same for grants, as far as their records say whom they cover. */
  private final Map<String, Grant> unmadeGrants = new LinkedHashMap<>();

  private final List<Prefix> lostAddresses = new ArrayList<>();

  public Replay(Mirror mirror, LockOrigins origins, RecordedEdits planner) {
    this.origins = origins;
    this.mirror = mirror;
    this.planner = planner;
    first = mirror.view();
  }

  /** Returns how many changes the records tell of. */
  public int run(LaterRecords records) {
    List<LaterRecords.Change> changes = records.changes();
    changes.forEach(this::make);
    markInDoubt(records, Long.MAX_VALUE);
    noteLostAddresses();
    return changes.size();
  }

  /**
   * Saves the local locks that the records tell of, as their regions would have.
   *
   * @param surviving the numbers of those that a region still has
   */
  public void saveLocalLocks(LaterRecords records, Set<Long> surviving) {
    saveLocalLocks(records, surviving, mirror.index(), Long.MAX_VALUE);
  }

  /** The same for those from before a time, at which the directory of this index was lost. */
  void saveLocalLocks(LaterRecords records, Set<Long> surviving, long lostIndex, long untilMs) {
    var marks = new LinkedHashSet<Mark>();
    var heirs = new Heirs(mirror.view());
    for (UnsavedMarks.Local lock : records.unsaved.localLocks()) {
      Subject subject = subjectOf(lock.subject()).orElse(null);
      Marks known = mirror.view().marks();
      if (subject == null
          || lock.timeMs() >= untilMs
          || surviving.contains(lock.number())
          || known.settledAt(lock.number()) != 0) {
        continue;
      }
      if (lock.isInDoubt() && records.unsaved.wasUnlockedSince(lock.subject(), lock.timeMs())) {
        continue;
      }
      // No record tells of a local lock that an earlier restore or override saved.
      boolean mayBeSaved =
          lock.wasOffered() || Eras.of(lostIndex) >= FloorOverride.eraAfter(0, lock.timeMs());
      if (mayBeSaved
          && (records.unsaved.wasUnlockedSince(lock.subject(), lock.timeMs())
              || (!lock.wasOffered() && known.lockOn(subject) != 0))) {
        continue;
      }
      if (hadTheRight(lock.record(), subject) && !wasRevoked(lock.record())) {
        marks.add(new Mark(Mark.Kind.LOCK, subject, lock.number()));
        notes.add(
            subject.id()
                + " is locked, because a region that gave nothing had a local lock on it.");
        marks.addAll(passedOn(subject, LaterRecords.number(field(lock.record(), "basis")), heirs));
      } else {
        notes.add(
            "The local lock on %s is not taken, since its author has lost the right."
                .formatted(subject.id()));
      }
    }
    write(List.copyOf(marks));
  }

  /** Whether the author of this local lock surely was. An era drops the marks on sign-ins. */
  private boolean wasRevoked(Map<String, String> lock) {
    Marks marks = mirror.view().marks();
    Retirement names = first.retirements().ofPrincipal(authorOf(lock));
    long basis = LaterRecords.number(field(lock, "basis"));
    return marks.lockOn(Subject.principal(authorOf(lock))) != 0
        || subjectOf(field(lock, "key")).filter(marks::isRevokedForGood).isPresent()
        || subjectOf(field(lock, "sign_in")).filter(names.revoked()::contains).isPresent()
        // Only a mark on the principal itself sets both.
        || (basis != 0 && names.sweptAt() > basis && names.outlived() == names.sweptAt());
  }

  /** A lock on each other record that has taken what this one had at the index. */
  private List<Mark> passedOn(Subject subject, long index, Heirs heirs) {
    // A change that is made again may get a lower index than it had.
    List<Subject> others = heirs.of(subject, Math.min(index, first.index())).toList();
    others.forEach(
        it -> notes.add("%s is locked, because it was %s.".formatted(it.id(), subject.id())));
    return others.stream().map(it -> new Mark(Mark.Kind.LOCK, it, 0)).toList();
  }

  /** Makes the revocations and locks that were asked for until then, with no known outcome. */
  void markInDoubt(LaterRecords records, long untilMs) {
    var marks = new LinkedHashSet<Mark>();
    var heirs = new Heirs(mirror.view());
    for (Map<String, String> record : records.unsaved.inDoubt(records.sinceMs(), untilMs)) {
      Mark mark =
          subjectOf(field(record, "subject"))
              .filter(it -> hadTheRight(record, it))
              .flatMap(it -> lastingPartOf(field(record, "kind"), it))
              .orElse(null);
      if (mark == null) {
        continue;
      }
      boolean locks = mark.kind() == Mark.Kind.LOCK;
      if (mirror.view().estate().mayHave(mark.subject())) {
        marks.add(mark);
        notes.add(
            "%s is %s, because that was asked for and may have been saved."
                .formatted(mark.subject().id(), locks ? "locked" : "revoked"));
      } else if (locks) {
        marks.addAll(passedOn(mark.subject(), 0, heirs));
      }
    }
    write(List.copyOf(marks));
  }

  /** The directory would have judged the author only after the record was written. */
  private boolean hadTheRight(Map<String, String> record, Subject subject) {
    String author = authorOf(record);
    View view = mirror.view();
    return view.estate().accounts().get(author) != null
        && (Authority.of(view.estate(), author).meets(Need.REVOKE)
            || (subject.kind().isCredential() && subject.principal().equals(author)));
  }

  private static String authorOf(Map<String, String> record) {
    return field(record, "sign_in").replaceFirst(".*:", "");
  }

  void noteLostAddresses() {
    if (!lostAddresses.isEmpty() && Feature.CAUTIOUS_RESTORES.isOnAt(mirror.level())) {
      mirror.step(new Delta.Lost(List.copyOf(lostAddresses)));
    }
    lostAddresses.clear();
  }

  void make(LaterRecords.Change change) {
    if (change.isFromAnEarlierEra()) {
      notes.add(
          "The audit log has changes that an earlier restore or override lost. What they denied is denied again.");
    }
    raise(change);
    mark(change);
    change.enrolments().forEach(enrolment -> lockIfEnrolled(field(enrolment, "user")));
    change.edits().forEach(this::allowForSecrets);
    List<Recorded> edits =
        change.edits().stream().flatMap(edit -> Recorded.of(edit).stream()).toList();
    edits.forEach(this::supersede);
    if (change.isFromAnEarlierEra()) {
      edits.stream().filter(this::differs).forEach(this::denyInstead);
    } else {
      edit(edits);
      for (Map<String, String> order : change.drains()) {
        notes.add(
            "The %s of %s is lost. Run it again if it is still wanted."
                .formatted(field(order, "event"), field(order, "drained")));
      }
    }
    keepVetoes();
    if (!change.isWhole()) {
      notes.add("Some records of the change at index " + change.index() + " were not found.");
    }
  }

  /** What an operator must see to. */
  public List<String> notes() {
    return Stream.concat(notes.stream(), lackingSecrets.stream()).toList();
  }

  static String nameOf(Map<String, String> edit) {
    return Recorded.of(edit).map(it -> it.kind().word() + ' ' + it.name()).orElse("");
  }

  /** Later edits must be made at their own level. The commit of login names needs every shard. */
  private void raise(LaterRecords.Change change) {
    if (!change.isFromAnEarlierEra()
        && Feature.LOGIN_NAMES.isOnAt(mirror.level())
        && change.committedLevel() > mirror.level()) {
      mirror.step(new Delta.Raised((int) Math.min(change.committedLevel(), Level.NEWEST)));
    }
  }

  private void mark(LaterRecords.Change change) {
    var marks = new LinkedHashSet<Mark>();
    var heirs = new Heirs(mirror.view());
    for (Map<String, String> record : change.marks()) {
      Subject subject = subjectOf(field(record, "subject")).orElse(null);
      if (subject == null) {
        continue;
      }
      String kind = field(record, "kind");
      Optional<Mark> lasting = lastingPartOf(kind, subject);
      lasting.ifPresent(marks::add);
      if (kind.equals("lock") && lasting.isPresent() && change.isFromAnEarlierEra()) {
        marks.addAll(passedOn(subject, change.index(), heirs));
        notes.add(
            subject.id()
                + " is locked, because an earlier restore or override may have lost that lock.");
      } else if (kind.equals("unlock") && mirror.view().marks().lockOn(subject) != 0) {
        notes.add(subject.id() + " stays locked, though the audit log has an unlock.");
      }
    }
    origins.write(List.copyOf(marks), change.index(), mirror);
  }

  /**
   * The new era ends every credential, but for keys and for the passwords that an upstream checks.
   * So of another revocation, only the names that it retires matter.
   */
  private static Optional<Mark> lastingPartOf(String kind, Subject subject) {
    return switch (kind) {
      case "lock" ->
          subject.kind().isCredential()
              ? Optional.empty()
              : Optional.of(new Mark(Mark.Kind.LOCK, subject, 0));
      case "revoke" ->
          Optional.of(Mark.revoke(subject.kind() == Subject.Kind.KEY ? subject : subject.owner()));
      default -> Optional.empty();
    };
  }

  private void allowForSecrets(Map<String, String> edit) {
    List<String> changed = words(edit, "changed");
    boolean added = field(edit, "action").equals("add");
    if (changed.contains("password_hash") || changed.contains("totp_secret")) {
      lockIfEnrolled(field(edit, "principal"));
    }
    boolean isDevice = edit.containsKey(RecordKind.DEVICE.word());
    if (isDevice && (changed.contains("secret") || changed.contains("second_secret"))) {
      lockIfKnown(
          Subject.device(field(edit, RecordKind.DEVICE.word())), "its secret is an old one");
    }
    if (edit.containsKey(RecordKind.UPSTREAM.word()) && changed.contains("secret")) {
      lockDevicesOf(field(edit, RecordKind.UPSTREAM.word()));
    }
    List<String> kept = words(edit, "keys_after");
    write(
        words(edit, "keys_before").stream()
            .filter(key -> !kept.contains(key))
            .flatMap(key -> subjectOf(key).stream())
            .map(Mark::revoke)
            .toList());
    List<String> lost =
        words(edit, "withheld").stream().filter(it -> added || changed.contains(it)).toList();
    if (!lost.isEmpty()) {
      lackingSecrets.add(
          "Apply %s again, with its %s.".formatted(nameOf(edit), String.join(" and ", lost)));
    }
  }

  /** The password that the backup has was replaced, perhaps because it had leaked. */
  private void lockIfEnrolled(String name) {
    Account account = mirror.view().estate().accounts().get(name);
    if (account != null && account.enrolment().isPresent()) {
      lock(Subject.principal(name), "its password and code secret are old ones");
    } else {
      lackingSecrets.add("Enrol " + name + " again.");
    }
  }

  /** If the change does not fit as a whole, each record is tried until no more do. */
  private void edit(List<Recorded> records) {
    var left = new ArrayList<>(records);
    if (left.isEmpty() || tryToApply(left)) {
      return;
    }
    for (boolean progress = true; progress; ) {
      progress = left.removeIf(record -> tryToApply(List.of(record)));
    }
    left.forEach(this::denyInstead);
  }

  /** The edit may have taken something away, so the old record must allow nothing. */
  private void denyInstead(Recorded record) {
    String name = record.name();
    Estate estate = mirror.view().estate();
    notes.add("The edit of %s %s could not be made.".formatted(record.kind().word(), name));
    switch (record.kind()) {
      case PRINCIPAL -> lockIfKnown(Subject.principal(name), "its record is an old one");
      case DEVICE -> {
        lockIfKnown(Subject.device(name), "its record is an old one");
        denyAt(record.addresses(), name);
      }
      case PLATFORM ->
          estate
              .devices()
              .values()
              .filter(device -> device.platform().label().equals(name))
              .forEach(device -> lock(Subject.device(device.name()), "its platform is an old one"));
      case UPSTREAM -> lockDevicesOf(name);
      case GRANT -> {
        record.coverage().ifPresent(it -> unmadeGrants.put(name, it));
        removeGrants(grant -> grant.name().equals(name));
      }
      case ROLE -> {
        if (record.hasVetoes()) {
          unmadeRoles.put(name, roleIn(record));
        }
        removeGrants(grant -> grant.role().equals(name));
      }
    }
  }

  private void supersede(Recorded record) {
    switch (record.kind()) {
      case ROLE -> unmadeRoles.remove(record.name());
      case GRANT -> unmadeGrants.remove(record.name());
      default -> {}
    }
  }

  private Role roleIn(Recorded record) {
    try {
      return planner.role(record, mirror.view());
    } catch (Refused _) {
      return LostVeto.ANY_RULES;
    }
  }

  /** Adds each veto that the lost directory had by now, and that an edit here has failed to add. */
  private void keepVetoes() {
    if (unmadeRoles.isEmpty() && unmadeGrants.isEmpty()) {
      return;
    }
    Estate estate = mirror.view().estate();
    var lost = new ArrayList<LostVeto>();
    Stream.concat(
            unmadeGrants.values().stream(),
            grants(it -> unmadeRoles.containsKey(it.role())).stream())
        .forEach(
            grant ->
                Optional.ofNullable(unmadeRoles.get(grant.role()))
                    .or(() -> Optional.ofNullable(estate.policy().roles().get(grant.role())))
                    .flatMap(role -> LostVeto.of(grant, role))
                    .ifPresent(lost::add));
    keep(LostVeto.needed(lost, Set.of(), estate));
  }

  private void keep(List<LostVeto> vetoes) {
    for (LostVeto veto : vetoes) {
      if (Feature.DENY_ALWAYS.isOnAt(mirror.level())) {
        mirror.step(new Delta.Edited(veto.edits()));
        notes.add(
            "Role and grant %s keep deny_always rules that would be lost. Remove them once you have applied your policy again."
                .formatted(veto.grant().name()));
      } else {
        View view = mirror.view();
        view.estate()
            .accounts()
            .values()
            .map(Account::principal)
            .filter(veto.grant()::covers)
            .map(it -> Subject.principal(it.name()))
            .filter(it -> view.marks().lockOn(it) == 0)
            .forEach(it -> lock(it, "this feature level cannot keep a deny_always on it"));
      }
    }
  }

  private void lockDevicesOf(String upstream) {
    mirror
        .view()
        .estate()
        .devices()
        .values()
        .filter(device -> device.upstream().equals(upstream))
        .forEach(device -> lock(Subject.device(device.name()), "its upstream is an old one"));
  }

  /** The box may now pass for another record's, and may have shells from under the lost one. */
  private void denyAt(List<Prefix> addresses, String name) {
    for (Prefix address : addresses) {
      Device other = mirror.view().estate().deviceAt(address);
      if (other != null && !other.name().equals(name)) {
        lock(Subject.device(other.name()), "it has the address of " + name);
      }
    }
    lostAddresses.addAll(addresses);
  }

  private boolean differs(Recorded record) {
    try {
      return planner.plan(List.of(record), mirror.view()).stream()
          .anyMatch(mirror.view().estate()::differs);
    } catch (Refused _) {
      return true;
    }
  }

  private void removeGrants(Predicate<Grant> which) {
    Estate estate = mirror.view().estate();
    List<Grant> doubted = grants(which.and(it -> !estate.policy().onlyTakes(it.name())));
    keep(LostVeto.needed(List.of(), doubted.stream().map(Grant::name).collect(toSet()), estate));
    for (Grant grant : doubted) {
      // Its role may gain a veto in a later record.
      unmadeGrants.putIfAbsent(grant.name(), grant);
      mirror.step(new Delta.Edited(List.of(new Edit.RemoveGrant(grant.name()))));
      notes.add("Grant " + grant.name() + " is removed, because it or its role is an old one.");
    }
  }

  private List<Grant> grants(Predicate<Grant> which) {
    return mirror.view().estate().policy().grants().values().stream().filter(which).toList();
  }

  private boolean tryToApply(List<Recorded> records) {
    Estate before = mirror.view().estate();
    Marks earlier = mirror.view().marks();
    try {
      mirror.step(new Delta.Edited(planner.plan(records, mirror.view())));
    } catch (Refused _) {
      return false;
    }
    BoxLocks.heirs(earlier, mirror.view().marks())
        .forEach(
            it -> notes.add(it.id() + " is locked, because it has a locked device's address."));
    shutThoseKnownBefore(
        mirror
            .view()
            .estate()
            .devices()
            .notIn(before.devices())
            .filter(device -> before.devices().get(device.name()) == null)
            .toList(),
        before);
    return true;
  }

  /**
   * A box that had another record most likely has that one's secret. It is then told no, where with
   * a wrong secret it would get no answer, and might let somebody in by itself. That goes for a
   * rename too, since the records do not say whether it came with a new secret. They are edited in
   * one step, since each step looks at every lock.
   */
  private void shutThoseKnownBefore(List<Device> added, Estate before) {
    var reseals = new ArrayList<Edit>();
    var locks = new ArrayList<Mark>();
    for (Device device : added) {
      Device former = before.deviceAt(device.prefix());
      if (former != null && !planner.hasTheStandIn(former)) {
        reseals.add(
            new Edit.ResealDevice(device.name(), device.sealedSecrets(), former.sealedSecrets()));
        locks.add(
            notedLock(Subject.device(device.name()), "it has only the secret of " + former.name()));
      }
    }
    if (!reseals.isEmpty()) {
      mirror.step(new Delta.Edited(reseals));
      write(locks);
    }
  }

  private void lockIfKnown(Subject subject, String why) {
    if (mirror.view().estate().mayHave(subject)) {
      lock(subject, why);
    }
  }

  private void lock(Subject subject, String why) {
    write(List.of(notedLock(subject, why)));
  }

  private Mark notedLock(Subject subject, String why) {
    notes.add(subject.id() + " is locked, because " + why + ".");
    return new Mark(Mark.Kind.LOCK, subject, 0);
  }

  private void write(List<Mark> marks) {
    origins.write(marks, LockOrigins.AN_EDIT, mirror);
  }

  private static Optional<Subject> subjectOf(String id) {
    try {
      return Optional.of(Subject.ofId(id));
    } catch (Refused _) {
      return Optional.empty();
    }
  }

  private static List<String> words(Map<String, String> record, String name) {
    String text = field(record, name);
    return text.isEmpty() ? List.of() : List.of(text.split(" "));
  }
}
