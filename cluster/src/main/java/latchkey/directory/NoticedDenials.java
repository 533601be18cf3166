package latchkey.directory;

import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import latchkey.directory.Restore.Known;
import latchkey.feed.Eras;
import latchkey.feed.Knowledge;
import latchkey.feed.Mirror;
import latchkey.feed.Notice;
import latchkey.model.Prefix;
import latchkey.model.estate.Device;
import latchkey.model.estate.Estate;
import latchkey.model.marks.Mark;
import latchkey.model.marks.Marks;
import latchkey.model.marks.Subject;
import latchkey.wire.Feature;

/**
 * What a region enforces by notices alone, for a directory that has lost their deltas. Notices do
 * not tell all that a view would, so the directory never counts their index as heard. A device that
 * an outline has put in doubt counts as moved, and so is locked.
 */
public record NoticedDenials(Knowledge late) {
  /**
   * Has the mirror deny it all, and says what that took.
   *
   * @param since the mirror has every change up to this index
   */
  public List<String> addTo(Mirror mirror, long since, LockOrigins origins) {
    return late.isWhole()
        ? List.of()
        : unknownTo(Restore.of(Eras.of(since), since, 0, mirror.view()))
            .applyTo(mirror, since, origins);
  }

  LateDenials unknownTo(Restore restore) {
    long since = restore.keptOf(late.index());
    long after = Math.max(since, late.view().index());
    List<Notice> notices = late.outlook().after(after).notices();
    Estate before = late.view().estate();
    List<String> moved =
        Stream.concat(
                notices.stream().flatMap(it -> it.moved().stream()),
                late.outlook().devicesInDoubt(after, late.view()))
            .distinct()
            .toList();
    Stream<Prefix> boxes =
        Stream.concat(
            moved.stream()
                .map(before.devices()::get)
                .filter(Objects::nonNull)
                .flatMap(device -> device.addresses().stream()),
            notices.stream().flatMap(it -> it.taken().stream()));
    // A box that has lost its own record must not fall back into its network.
    Stream<String> networks =
        notices.stream()
            .flatMap(it -> it.taken().stream())
            .map(before::deviceAt)
            .filter(Objects::nonNull)
            .map(Device::name);
    var touched = new TouchedRecords(notices, late.estate());
    // Of a device that was added after the view, a notice says only that it may have lost
    // something.
    Stream<String> unseen = touched.regrouped().filter(it -> before.devices().get(it) == null);
    List<Known> accounts = changed(restore.accounts(), Known::account, touched::hasAccount);
    Set<String> doubted = late.outlook().withRecordsInDoubt(after).collect(toSet());
    List<Subject> outdated =
        restore.accounts().stream()
            .map(Known::name)
            .filter(doubted::contains)
            .map(Subject::principal)
            .toList();
    Stream<Subject> markedDevices =
        notices.stream()
            .flatMap(it -> Mark.revokedBy(it.marks()).stream())
            .filter(it -> it.kind() == Subject.Kind.DEVICE);
    return new LateDenials(
        late.index(),
        Stream.of(
                Restore.lastingMarks(late.outlook().marks(), since),
                Restore.renamingServices(markedDevices, late.estate()),
                outdated.stream().map(it -> new Mark(Mark.Kind.LOCK, it, 0)))
            .flatMap(it -> it)
            .toList(),
        accounts,
        accounts.stream().filter(it -> it.hash().isEmpty()).map(Known::name).toList(),
        Stream.of(moved.stream(), networks, unseen).flatMap(it -> it).distinct().toList(),
        changed(restore.grants(), Known::grant, touched::hasGrant),
        edited(restore, touched),
        boxes.distinct().toList(),
        true,
        List.of(),
        Optional.empty(),
        isExact() ? Optional.of(exactly(notices, outdated, after, since)) : Optional.empty(),
        restore.vetoesLacking(late.estate(), touched::hasGrant),
        Optional.of(
                new Unseen(
                    late.outlook().groupsInDoubt(after).toList(),
                    late.outlook().regionsInDoubt(after).toList(),
                    touched.roles()))
            .filter(_ -> Feature.UNSEEN_RECORDS.isOnAt(late.view().level())));
  }

  private boolean isExact() {
    return Feature.EXACT_LATE_DENIALS.isOnAt(late.view().level());
  }

  private LateDenials.Exact exactly(
      List<Notice> notices, List<Subject> outdated, long after, long since) {
    Stream<Subject> retired =
        Stream.concat(
                notices.stream()
                    .flatMap(it -> Mark.revokedBy(it.marks()).stream())
                    .map(Subject::owner),
                late.outlook().principalsInDoubt(after).map(Subject::principal))
            .distinct();
    var exact = LateDenials.Exact.of(late.outlook().marks(), since, retired, late.estate());
    Stream<Marks.Lock> forEdits =
        outdated.stream().map(it -> new Marks.Lock(it, LockOrigins.AN_EDIT));
    return new LateDenials.Exact(
        Stream.concat(exact.locks().stream(), forEdits).toList(), exact.retired(), exact.holders());
  }

  /**
   * The restored records that the notices change, and not to what was restored. That may be newer
   * than the view, so one counts even if the notices put it back as the view has it.
   */
  private List<Known> changed(
      List<Known> restored, BiFunction<String, Estate, Known> in, Predicate<String> isTouched) {
    return restored.stream()
        .flatMap(
            known ->
                Stream.of(in.apply(known.name(), late.estate()))
                    .filter(it -> !it.equals(known))
                    .filter(
                        it ->
                            isTouched.test(known.name())
                                || !it.equals(in.apply(known.name(), late.view().estate()))))
        .toList();
  }

  private List<DevicePrints.Print> edited(Restore restore, TouchedRecords touched) {
    var before = new DevicePrints(late.view());
    return restore.devices().stream()
        .flatMap(new DevicePrints(late.estate(), isExact())::notAmong)
        .filter(
            print ->
                touched.hasDevice(print.name())
                    || !before.of(print.name()).equals(Optional.of(print)))
        .toList();
  }
}
