package latchkey.directory;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import latchkey.directory.Restore.Known;
import latchkey.feed.Delta;
import latchkey.feed.Eras;
import latchkey.feed.Mirror;
import latchkey.feed.View;
import latchkey.model.Digest;
import latchkey.model.Names;
import latchkey.model.Prefix;
import latchkey.model.estate.Account;
import latchkey.model.estate.Edit;
import latchkey.model.estate.Estate;
import latchkey.model.estate.FormerNames;
import latchkey.model.estate.LostVeto;
import latchkey.model.marks.Mark;
import latchkey.model.marks.Marks;
import latchkey.model.marks.Subject;
import latchkey.wire.Feature;
import latchkey.wire.Since;

/**
 * What a witness knows that a {@link Restore} did not. But for {@link LateAdmins} it can only deny,
 * so it needs no admin, and gives back nothing that an admin has taken away since the restore. A
 * record that an admin has meanwhile made the same as the witness's is left alone.
 *
 * @param index that of the witness, in the lost directory's numbering
 * @param marks locks, and revocations of keys and devices
 * @param accounts as the witness has them, where that is not as they were restored. They are locked
 * @param removedAccounts those among them that are known to have been removed. They are removed
 * @param devices those that were removed, renamed or moved. They are locked
 * @param grants as the witness has them, where they or their roles differ. They are removed
 * @param edited devices as the witness has them, where they or their platforms differ. They are
 *     locked
 * @param movedBoxes the addresses of those that were removed, renamed or moved
 * @param more another piece follows
 * @param admins every one that can sign in at the witness. Only the last piece has them
 * @param locked the sorted hashes of the witness's locks, in the last piece
 * @param exact present if the witness has {@link Feature#EXACT_LATE_DENIALS}. Its hashes of locks
 *     then cover their indexes, and its prints of devices their upstreams
 * @param vetoes the witness's, where their grants are not as they were restored
 * @param unseen present if the witness has only notices or outlines
 */
record LateDenials(
    long index,
    List<Mark> marks,
    List<Known> accounts,
    List<String> removedAccounts,
    List<String> devices,
    List<Known> grants,
    @Since(4) List<DevicePrints.Print> edited,
    @Since(4) List<Prefix> movedBoxes,
    @Since(4) boolean more,
    @Since(4) List<Account> admins,
    @Since(5) Optional<long[]> locked,
    @Since(6) Optional<Exact> exact,
    @Since(7) List<LostVeto> vetoes,
    @Since(7) Optional<Unseen> unseen) {

  /**
   * @param locks those among the marks, with their indexes
   * @param retired the principals and devices whose old passwords no upstream may be asked about
   * @param holders whom the locks are meant for
   */
  record Exact(List<Marks.Lock> locks, List<Subject> retired, List<FormerNames.Holder> holders) {
    /** An old password is no credential of Latchkey's, so only its retired name keeps it out. */
    static Exact of(Marks marks, long since, Stream<Subject> retired, Estate estate) {
      List<Marks.Lock> locks = Restore.locksAfter(since, marks).toList();
      return new Exact(locks, retired.toList(), marks.formerNames().under(locks, estate));
    }
  }

  private static final int DEVICES_PER_PIECE = 10_000;

  LateDenials {
    if (!marks.stream().allMatch(mark -> mark.kind().revokes())) {
      throw new IllegalArgumentException("a witness can only deny");
    }
  }

  static long hashOf(Marks.Lock lock, boolean exact) {
    return Digest.of(lock.subject().id() + (exact ? " " + lock.index() : "")).high();
  }

  static Stream<Marks.Lock> locksIn(Marks marks, boolean exact) {
    return exact ? marks.standings().values().flatMap(Marks.Standing::locks) : marks.locks();
  }

  /** A line for each lock that is back because its unlock was lost. No witness may lift one. */
  List<String> locksBroughtBack(View view, LockOrigins origins) {
    return locksIn(view.marks(), exact.isPresent())
        .filter(lock -> !has(lock) && wasReleased(origins.originOf(lock)))
        .filter(lock -> !hasUnderAnotherName(origins.originOf(lock), view.estate()))
        .map(
            lock ->
                "keep the lock on %s, which this witness lacks%s"
                    .formatted(
                        lock.subject().id(),
                        exact.isPresent() ? " (index " + lock.index() + ")" : ""))
        .sorted()
        .toList();
  }

  private boolean hasUnderAnotherName(Marks.Lock lock, Estate estate) {
    return exact.isPresent()
        && lock.subject().kind() == Subject.Kind.DEVICE
        && estate.lineages().namesBehind(lock.subject().device()).stream()
            .anyMatch(name -> has(new Marks.Lock(Subject.device(name), lock.index())));
  }

  private boolean wasReleased(Marks.Lock lock) {
    return lock.index() != LockOrigins.AN_EDIT && lock.index() <= index && !has(lock);
  }

  private boolean has(Marks.Lock lock) {
    return locked.stream()
        .allMatch(its -> Arrays.binarySearch(its, hashOf(lock, exact.isPresent())) >= 0);
  }

  /** The same in pieces that each fit a message, since a lost import can be huge. */
  List<LateDenials> pieces() {
    var pieces = new ArrayList<LateDenials>();
    for (var some : edited.stream().gather(Gatherers.windowFixed(DEVICES_PER_PIECE)).toList()) {
      pieces.add(
          new LateDenials(
              index,
              List.of(),
              List.of(),
              List.of(),
              List.of(),
              List.of(),
              some,
              List.of(),
              true,
              List.of(),
              Optional.empty(),
              exact.map(_ -> new Exact(List.of(), List.of(), List.of())),
              List.of(),
              Optional.empty()));
    }
    pieces.add(
        new LateDenials(
            index,
            marks,
            accounts,
            removedAccounts,
            devices,
            grants,
            List.of(),
            movedBoxes,
            more,
            admins,
            locked,
            exact,
            vetoes,
            unseen));
    return pieces;
  }

  LateDenials with(List<Known> others, List<Account> otherAdmins) {
    return new LateDenials(
        index,
        marks,
        others,
        removedAccounts,
        devices,
        grants,
        edited,
        movedBoxes,
        more,
        otherAdmins,
        locked,
        exact,
        vetoes,
        unseen);
  }

  boolean hasAMarkOn(Subject subject) {
    return marks.stream().anyMatch(mark -> mark.subject().equals(subject));
  }

  /** An account that is to be removed differs too, and so counts as locked. */
  boolean leavesAnAdminIn(View view) {
    Stream<Mark> locks = differingAccounts(view).map(LateDenials::lock);
    return ChangeRules.hasAnAdminAfter(Stream.concat(marks.stream(), locks).toList(), view);
  }

  /**
   * Gives one line for each removal and mark, in words for an operator.
   *
   * @param since the witness's locks are from after this index
   */
  List<String> applyTo(Mirror mirror, long since, LockOrigins origins) {
    var lines = new ArrayList<>(removeAndAdd(List.of(), mirror));
    var prints = new DevicePrints(mirror.view().estate(), exact.isPresent());
    List<Mark> written =
        exact.isPresent()
            ? writeByOrigin(exact.get().locks(), prints, mirror, origins)
            : writeBySubject(prints, mirror, since);
    written.forEach(it -> lines.add(Names.fold(it.kind().name()) + ' ' + it.subject().id()));
    List<Subject> retired =
        exact.stream()
            .flatMap(it -> it.retired().stream())
            .filter(it -> !mirror.view().retirements().of(it).isOpen())
            .toList();
    retired.forEach(it -> lines.add("retire the plain names of " + it.id()));
    if (Feature.CAUTIOUS_RESTORES.isOnAt(mirror.level())) {
      mirror.step(
          new Delta.Lost(
              lostAddresses(prints),
              more ? new long[0] : new long[] {index},
              retired,
              exact.map(Exact::holders).orElse(List.of())));
    }
    return lines;
  }

  /**
   * Makes the removals, keeps the vetoes, and then makes these edits, in one change. Gives a line
   * for each removal and veto.
   */
  List<String> removeAndAdd(List<Edit> added, Mirror mirror) {
    Estate estate = mirror.view().estate();
    List<String> doubted = doubtedGrantsIn(estate);
    List<Edit> removals =
        Stream.<Edit>concat(
                removedAccounts.stream().map(Edit.RemovePrincipal::new),
                doubted.stream().map(Edit.RemoveGrant::new))
            .filter(estate::differs)
            .toList();
    List<LostVeto> kept = LostVeto.needed(vetoes, Set.copyOf(doubted), estate);
    var edits = new ArrayList<>(removals);
    kept.forEach(it -> edits.addAll(it.edits()));
    edits.addAll(added);
    if (!edits.isEmpty()) {
      mirror.step(new Delta.Edited(edits));
    }
    return Stream.concat(
            removals.stream().map(LateDenials::describe), kept.stream().map(LostVeto::step))
        .toList();
  }

  private List<Mark> writeByOrigin(
      List<Marks.Lock> locks, DevicePrints prints, Mirror mirror, LockOrigins origins) {
    Marks own = mirror.view().marks();
    Stream<Marks.Lock> forEdits =
        differing(mirror.view(), prints)
            .distinct()
            .map(it -> new Marks.Lock(it, LockOrigins.AN_EDIT));
    var byOrigin = new TreeMap<Long, List<Mark>>();
    Stream<Marks.Lock> ofEditedDevices =
        changedDevices(prints).map(it -> new Marks.Lock(Subject.device(it), LockOrigins.AN_EDIT));
    Stream<Marks.Lock> passedOn =
        onTheirHeirs(Stream.concat(locks.stream(), ofEditedDevices), mirror.view().estate());
    Stream.of(locks.stream(), forEdits, passedOn)
        .flatMap(it -> it)
        .distinct()
        .filter(it -> !own.isRevokedForGood(it.subject()) && !origins.isAmong(own, it))
        .forEach(
            it ->
                byOrigin
                    .computeIfAbsent(it.index(), _ -> new ArrayList<>())
                    .add(lock(it.subject())));
    List<Mark> keys =
        marks.stream()
            .filter(it -> it.kind() != Mark.Kind.LOCK && !own.isRevokedForGood(it.subject()))
            .toList();
    var written = new ArrayList<>(write(keys, mirror));
    byOrigin.forEach((origin, some) -> origins.write(some, origin, mirror));
    byOrigin.values().forEach(written::addAll);
    return written;
  }

  /** The same locks, on the records that have taken boxes from their devices since the loss. */
  private Stream<Marks.Lock> onTheirHeirs(Stream<Marks.Lock> locks, Estate estate) {
    Map<String, Set<String>> heirs =
        estate.lineages().heirsSince(Eras.firstIndexOf(Eras.of(index) + 1));
    return locks
        .filter(it -> it.subject().kind() == Subject.Kind.DEVICE)
        .flatMap(
            lock ->
                heirs.getOrDefault(lock.subject().device(), Set.of()).stream()
                    .map(heir -> new Marks.Lock(Subject.device(heir), lock.index())))
        .filter(it -> estate.devices().get(it.subject().device()) != null);
  }

  /** For a witness that does not say which locks it has, but only how many on each subject. */
  private List<Mark> writeBySubject(DevicePrints prints, Mirror mirror, long since) {
    var written = new ArrayList<>(write(marksNewTo(mirror.view(), prints), mirror));
    if (Feature.SEPARATE_LOCKS.isOnAt(mirror.level())) {
      furtherLocks(mirror.view().marks(), since)
          .forEach(some -> written.addAll(write(some, mirror)));
    }
    return written;
  }

  private static List<Mark> write(List<Mark> marks, Mirror mirror) {
    marks.stream()
        .gather(Gatherers.windowFixed(Mark.MAX_PER_CHANGE))
        .forEach(some -> mirror.step(new Delta.Marked(some)));
    return marks;
  }

  /**
   * Each lock is released on its own, so a subject needs as many from after that index as the
   * witness has. One change can add only one, so they come in rounds.
   */
  private Collection<List<Mark>> furtherLocks(Marks own, long since) {
    var counted = new HashMap<Subject, Long>();
    var rounds = new TreeMap<Long, List<Mark>>();
    for (Mark mark : marks) {
      Marks.Standing standing = own.standings().get(mark.subject().id());
      if (mark.kind() == Mark.Kind.LOCK && standing != null && standing.lockedAt() != 0) {
        long place = counted.merge(mark.subject(), 1L, Long::sum);
        if (place > standing.locks().filter(it -> it.index() > since).count()) {
          rounds.computeIfAbsent(place, _ -> new ArrayList<>()).add(mark);
        }
      }
    }
    return rounds.values();
  }

  private List<Prefix> lostAddresses(DevicePrints now) {
    Stream<Prefix> elsewhere =
        edited.stream()
            .filter(late -> now.of(late.name()).filter(it -> it.place() == late.place()).isEmpty())
            .flatMap(late -> late.addresses().stream());
    return Stream.concat(movedBoxes.stream(), elsewhere).toList();
  }

  private static String describe(Edit removal) {
    return removal instanceof Edit.RemoveGrant(String name)
        ? "remove grant:" + name
        : "remove principal:" + ((Edit.RemovePrincipal) removal).name();
  }

  /** One that only vetoes stays, since its removal would give. */
  private List<String> doubtedGrantsIn(Estate estate) {
    Stream<String> differing =
        grants.stream()
            .filter(late -> !late.equals(Known.grant(late.name(), estate)))
            .map(Known::name);
    return Stream.concat(differing, unseen.stream().flatMap(it -> it.grantsIn(estate)))
        .filter(it -> !estate.policy().onlyTakes(it))
        .distinct()
        .toList();
  }

  /** For the view that the removals have led to. */
  private List<Mark> marksNewTo(View view, DevicePrints now) {
    return Stream.concat(marks.stream(), differing(view, now).map(LateDenials::lock))
        .distinct()
        .filter(mark -> !view.marks().isRevokedForGood(mark.subject()))
        .filter(mark -> mark.kind() != Mark.Kind.LOCK || view.marks().lockOn(mark.subject()) == 0)
        .toList();
  }

  /** The principals and devices that are not as the witness has them. */
  private Stream<Subject> differing(View view, DevicePrints now) {
    return Stream.concat(
            differingAccounts(view),
            Stream.of(
                    devices.stream(),
                    changedDevices(now),
                    unseen.stream().flatMap(it -> it.devicesIn(view.estate())))
                .flatMap(it -> it)
                .map(Subject::device))
        .filter(subject -> view.estate().mayHave(subject));
  }

  private Stream<String> changedDevices(DevicePrints now) {
    return edited.stream()
        .filter(late -> !now.of(late.name()).equals(Optional.of(late)))
        .map(DevicePrints.Print::name);
  }

  private Stream<Subject> differingAccounts(View view) {
    return accounts.stream()
        .filter(late -> !late.equals(Known.account(late.name(), view.estate())))
        .map(late -> Subject.principal(late.name()));
  }

  private static Mark lock(Subject subject) {
    return new Mark(Mark.Kind.LOCK, subject, 0);
  }
}
