package latchkey.model.names;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toSet;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import latchkey.model.Prefix;
import latchkey.model.estate.AddressChange;
import latchkey.model.estate.Device;
import latchkey.model.estate.Estate;
import latchkey.model.estate.Lineages;
import latchkey.model.estate.Tenure;
import latchkey.model.estate.Tenures;
import latchkey.model.marks.Subject;
import latchkey.model.tables.Packing;
import latchkey.model.tables.Table;

/**
 * The indexes from which login names are made. Immutable. Nothing is ever dropped from it, not even
 * with its principal or device, since a revoked shell may stay open for ever.
 *
 * @param begunAt the index at which the directory began to keep these, or 0 if it has not
 * @param principals by name
 * @param devices by name
 */
public record Retirements(
    long begunAt,
    Retirement era,
    Table<String, Retirement> principals,
    Table<String, Retirement> devices,
    Tenures tenures,
    Salt salt) {
  public static final Packing<String, Retirement> BY_NAME =
      Packing.flat(Retirement.class, Retirement::name);

  public static final Retirements NONE =
      new Retirements(
          0, Retirement.NONE, Table.empty(BY_NAME), Table.empty(BY_NAME), Tenures.NONE, Salt.NONE);

  public static Retirements of(
      long begunAt,
      Retirement era,
      Collection<Retirement> principals,
      Collection<Retirement> devices,
      Collection<Tenure> tenures) {
    return new Retirements(
        begunAt, era, byName(principals), byName(devices), Tenures.NONE.with(tenures), Salt.NONE);
  }

  /** With nothing retired yet. */
  public static Retirements begun(long index) {
    return of(index, Retirement.NONE, List.of(), List.of(), List.of());
  }

  /**
   * The boxes at these addresses may have revoked shells from under a record that was lost, and
   * nobody checks a box that has no record. So one that takes such an address later inherits this.
   */
  public Retirements losing(List<Prefix> addresses, long index, Estate estate) {
    List<Tenure> lost =
        addresses.stream()
            .filter(address -> estate.deviceAt(address) == null)
            .map(address -> Tenure.lost(address, index))
            .toList();
    return new Retirements(begunAt, era, principals, devices, tenures.with(lost), salt);
  }

  public Retirement ofPrincipal(String name) {
    return requireNonNullElse(principals.get(name), Retirement.NONE);
  }

  public Retirement ofDevice(String name) {
    return requireNonNullElse(devices.get(name), Retirement.NONE);
  }

  /** Whether this is the name of a principal of that estate, or of one that was removed. */
  public boolean isOrWasAPrincipal(String name, Estate estate) {
    return estate.accounts().get(name) != null || ofPrincipal(name).retiredAt() != 0;
  }

  /** A key's, a sign-in's or a token's is that of its principal. */
  public Retirement of(Subject subject) {
    return subject.kind() == Subject.Kind.DEVICE
        ? ofDevice(subject.device())
        : ofPrincipal(subject.principal());
  }

  /** The principals and devices that wait for a close, and were retired after those others. */
  public Stream<Subject> retiredSince(Retirements earlier) {
    return Stream.concat(
            principals.notIn(earlier.principals).map(it -> Subject.principal(it.name())),
            devices.notIn(earlier.devices).map(it -> Subject.device(it.name())))
        .filter(it -> of(it).isOpen() && of(it).retiredAt() > earlier.of(it).retiredAt());
  }

  /** After revocations or locks of these subjects. */
  public Retirements retiring(List<Subject> subjects, long index) {
    Set<String> marked =
        subjects.stream()
            .filter(it -> it.kind() == Subject.Kind.DEVICE)
            .map(Subject::device)
            .collect(toSet());
    return with(subjects, it -> it.retired(index), tenures.afterMarksOn(marked, index));
  }

  /**
   * After revocations or locks of these subjects. A shell that was opened under one of the devices
   * may be on a box that has another record by now, where it shares a standing name's line. No
   * sign-in's name is the same under two records, so those stay.
   */
  public Retirements marking(List<Subject> subjects, long index, Lineages lineages) {
    Map<String, Long> lastMarks = new HashMap<>();
    subjects.stream()
        .filter(it -> it.kind() == Subject.Kind.DEVICE)
        .forEach(it -> lastMarks.put(it.device(), of(it).sweptAt()));
    // One that an earlier mark reached has a new tag, but a close may have given its plain name
    // back.
    Set<String> heirs = lineages.heirsOf(lastMarks, heir -> !ofDevice(heir).isOpen());
    return with(
            heirs.stream().map(Subject::device).toList(),
            it -> it.withoutStandingNames(index),
            tenures.afterMarksOn(heirs, index))
        .retiring(subjects, index);
  }

  /**
   * After revocations or locks of these subjects, which have ended their owners' standing shells.
   * No sign-in from behind the horizon logs in again, nor any of a principal that was marked
   * itself.
   */
  public Retirements outliving(List<Subject> subjects, long index, long horizon) {
    Map<Boolean, List<Subject>> isAPrincipal =
        subjects.stream()
            .filter(it -> it.device().isEmpty())
            .collect(partitioningBy(it -> it.kind() == Subject.Kind.PRINCIPAL));
    var noted = principals.edit();
    subjects.stream()
        .filter(it -> it.kind() == Subject.Kind.SIGN_IN)
        .forEach(signIn -> change(noted, signIn.principal(), it -> it.without(signIn)));
    return new Retirements(begunAt, era, noted.done(), devices, tenures, salt)
        .with(isAPrincipal.getOrDefault(true, List.of()), it -> it.outliving(index), tenures)
        .with(isAPrincipal.getOrDefault(false, List.of()), it -> it.outliving(horizon), tenures);
  }

  public Retirements withoutPlainNames(List<Subject> subjects, long index) {
    return with(subjects, it -> it.withoutPlainNames(index), tenures);
  }

  /**
   * Hand-overs are noted from this index, which the era keeps. Nobody knows when the devices that
   * have an upstream by then were given it.
   */
  public Retirements notingHandOvers(Estate estate, long index) {
    if (era.handedOverAt() != 0) {
      return this;
    }
    List<Subject> earlier =
        estate
            .devices()
            .values()
            .filter(Device::hasAnUpstream)
            .map(it -> Subject.device(it.name()))
            .toList();
    return new Retirements(begunAt, era.handedOver(index), principals, devices, tenures, salt)
        .with(earlier, it -> it.handedOver(index), tenures);
  }

  /** Whether a device that was handed over had its upstream before that was noted. */
  public boolean isHandedOverByTheUpgrade(Retirement device) {
    return device.handedOverAt() == era.handedOverAt();
  }

  public Retirements salted(Salt drawn) {
    return new Retirements(begunAt, era, principals, devices, tenures, drawn);
  }

  public Retirements retiringTheEra(long index) {
    return new Retirements(begunAt, era.retired(index), principals, devices, tenures, salt);
  }

  /** After edits that ended every login on these devices. */
  public Retirements ending(List<Subject> endedDevices, long index) {
    return with(endedDevices, it -> it.ended(index), tenures);
  }

  public Retirements closing(List<Subject> subjects, boolean eraToo, long index, long saw) {
    return new Retirements(
            begunAt,
            eraToo && era.isOpen() ? era.closed(index, saw) : era,
            principals,
            devices,
            tenures,
            salt)
        .with(subjects, it -> it.closed(index, saw), tenures);
  }

  /** After a change that may have moved, added or removed the devices of these names. */
  public Retirements following(
      Estate before, Estate after, List<String> edited, long index, int level) {
    var change = new AddressChange(this, before, after, index, level);
    change.follow(edited);
    return new Retirements(begunAt, era, principals, change.devices(), change.tenures(), salt);
  }

  private Retirements with(List<Subject> subjects, UnaryOperator<Retirement> change, Tenures next) {
    var ofPrincipals = principals.edit();
    var ofDevices = devices.edit();
    for (Subject subject : subjects) {
      if (subject.kind() == Subject.Kind.DEVICE) {
        change(ofDevices, subject.device(), change);
      } else {
        change(ofPrincipals, subject.principal(), change);
      }
    }
    return new Retirements(begunAt, era, ofPrincipals.done(), ofDevices.done(), next, salt);
  }

  public static void change(
      Table<String, Retirement>.Editor table, String name, UnaryOperator<Retirement> change) {
    table.put(name, change.apply(requireNonNullElse(table.get(name), Retirement.none(name))));
  }

  private static Table<String, Retirement> byName(Collection<Retirement> all) {
    var table = NONE.principals.edit();
    all.forEach(each -> table.put(each.name(), each));
    return table.done();
  }
}
