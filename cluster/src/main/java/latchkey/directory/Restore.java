package latchkey.directory;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import latchkey.feed.Eras;
import latchkey.feed.Mirror;
import latchkey.feed.View;
import latchkey.model.Digest;
import latchkey.model.estate.Account;
import latchkey.model.estate.Estate;
import latchkey.model.estate.Lineage;
import latchkey.model.estate.Lineages;
import latchkey.model.estate.LostVeto;
import latchkey.model.estate.Principal;
import latchkey.model.marks.Mark;
import latchkey.model.marks.Marks;
import latchkey.model.marks.Subject;
import latchkey.model.names.Retirements;
import latchkey.model.policy.Grant;
import latchkey.model.policy.Role;
import latchkey.wire.Codec;
import latchkey.wire.Feature;
import latchkey.wire.Since;

/**
 * What a directory remembers of a restore or an override. A witness may hold later changes, and
 * works out from this what they took away.
 *
 * @param era the one that the restore began
 * @param basis the restore has every change up to this index of the lost directory
 * @param accounts those that it restored
 * @param grants those that it restored
 * @param devices the {@link DevicePrints} of those that it restored
 * @param tail the chains of the further changes that it has, which may never have been committed
 * @param moves the sorted hashes of the moves that it has from after the basis
 * @param newest it has no saved change from after this index, though the audit log may have given
 *     it some from after the basis. 0 if that is not known
 * @param second tells it from others to which the clock gave the same era
 */
public record Restore(
    long era,
    long basis,
    List<Known> accounts,
    List<Known> grants,
    @Since(4) Optional<long[]> devices,
    @Since(4) long[] tail,
    @Since(4) long[] moves,
    @Since(4) long newest,
    @Since(5) long second) {
  /** An account or a grant, with a hash of all that it allows. One that is gone has none. */
  public record Known(String name, Optional<Digest> hash) {
    /** The hash leaves out keys, since one that is taken away leaves a mark for good. */
    static Known account(String name, Estate estate) {
      Account account = estate.accounts().get(name);
      return account == null ? of(name, Optional.empty()) : of(account);
    }

    static Known of(Account account) {
      Principal principal = account.principal();
      return of(
          principal.name(), Optional.of(new OfAccount(principal, account.enrolmentVersion())));
    }

    static Known grant(String name, Estate estate) {
      Grant grant = estate.policy().grants().get(name);
      return of(
          name,
          Optional.ofNullable(grant)
              .map(it -> new OfGrant(it, requireNonNull(estate.policy().roles().get(it.role())))));
    }

    private static Known of(String name, Optional<Hashed> hashed) {
      Feature needed =
          switch (hashed.orElse(null)) {
            case OfAccount it when !it.principal().fromAddresses().isEmpty() -> Feature.SERVICES;
            case OfAccount it when it.principal().usesEmergencyAccess() -> Feature.EMERGENCY_ACCESS;
            case OfGrant it when it.grant().emergency() -> Feature.EMERGENCY_ACCESS;
            case OfGrant it when it.role().hasVetoesOrIsVerbatim() -> Feature.DENY_ALWAYS;
            case OfAccount it when !it.principal().aliases().isEmpty() -> Feature.ALIASES;
            case OfAccount it when it.principal().usesCompanyIdentities() ->
                Feature.COMPANY_IDENTITIES;
            case OfGrant it when !it.grant().isPlain() -> Feature.CHANGE_WINDOWS;
            case null, default -> Feature.BACKUPS;
          };
      int level = needed.level();
      return new Known(name, hashed.map(it -> Digest.of(HASHED.encode(it, level))));
    }
  }

  private sealed interface Hashed {}

  private record OfAccount(Principal principal, long enrolmentVersion) implements Hashed {}

  private record OfGrant(Grant grant, Role role) implements Hashed {}

  private static final Codec<Hashed> HASHED = Codec.of(Hashed.class);

  public static Restore of(long era, long basis, long newest, View restored) {
    Estate estate = restored.estate();
    return new Restore(
        era,
        basis,
        estate
            .accounts()
            .values()
            .map(account -> Known.account(account.principal().name(), estate))
            .sorted(Comparator.comparing(Known::name))
            .toList(),
        estate.policy().grants().keySet().stream().map(name -> Known.grant(name, estate)).toList(),
        devicesOf(restored),
        new long[0],
        new long[0],
        newest,
        0);
  }

  Restore at(long ownEra, long ownSecond) {
    return new Restore(ownEra, basis, accounts, grants, devices, tail, moves, newest, ownSecond);
  }

  long firstIndex() {
    return Eras.firstIndexOf(era, second);
  }

  Restore from(long otherBasis) {
    return new Restore(era, otherBasis, accounts, grants, devices, tail, moves, newest, second);
  }

  /** For an override, whose view may have changes from after the basis. */
  static Restore ofOverride(long era, long basis, View view, long[] tail) {
    Restore it = of(era, basis, basis, view);
    long[] moves =
        movesIn(view.estate().lineages(), basis).mapToLong(Restore::hashOf).sorted().toArray();
    return new Restore(
        era, basis, it.accounts, it.grants, it.devices, tail, moves, Math.max(1, basis), 0);
  }

  /** With what an earlier override kept from after its own basis. */
  Restore after(Restore earlier) {
    long[] allMoves = LongStream.of(LastRestore.both(earlier.moves, moves)).sorted().toArray();
    return new Restore(
        era,
        basis,
        accounts,
        grants,
        devices,
        LastRestore.both(earlier.tail, tail),
        allMoves,
        newest,
        second);
  }

  /** With the chains that earlier overrides noted in the view. */
  Restore alsoPassing(long[] chains) {
    return new Restore(
        era,
        basis,
        accounts,
        grants,
        devices,
        LastRestore.both(tail, chains),
        moves,
        newest,
        second);
  }

  Restore withDevicesOf(View view) {
    return new Restore(
        era,
        basis,
        accounts,
        grants,
        devices.map(new DevicePrints(view)::renew).or(() -> devicesOf(view)),
        tail,
        moves,
        newest,
        second);
  }

  private static Optional<long[]> devicesOf(View view) {
    return Feature.CAUTIOUS_RESTORES.isOnAt(view.level())
        ? Optional.of(new DevicePrints(view).all())
        : Optional.empty();
  }

  /**
   * Has the mirror deny all that a view of an earlier era does, and says what that took.
   *
   * @param since the mirror's history kept that era's changes up to this index, which may be 0
   */
  public static List<String> addDenials(
      View earlier, long since, Mirror mirror, LockOrigins origins) {
    Restore now = of(Eras.of(mirror.index()), since, 0, mirror.view());
    Marks marks = earlier.marks();
    // A principal that was removed has left a mark, unless the horizon has passed it.
    List<Known> notAddedSince =
        now.accounts.stream()
            .filter(
                known ->
                    earlier.estate().accounts().get(known.name()) != null
                        || Math.max(marks.horizon(), marks.newestOnSignIns(known.name())) > since)
            .toList();
    return new Restore(
            now.era, since, notAddedSince, now.grants, now.devices, now.tail, now.moves, 0, 0)
        .denialsIn(earlier)
        .applyTo(mirror, since, origins);
  }

  /** Whether a view from after the basis is one that the directory has had itself. */
  boolean hasPassed(View late) {
    return LongStream.of(tail).anyMatch(chain -> chain == late.chain());
  }

  /** An earlier restore, which a witness at this index missed too, may have lost any change. */
  long keptOf(long lateIndex) {
    return Eras.of(lateIndex) < Eras.of(basis) ? 0 : basis;
  }

  /** What another view of the lost directory denies, and the restored one may allow. */
  LateDenials denialsIn(View late) {
    long since = keptOf(late.index());
    Estate estate = late.estate();
    Marks marks = late.marks();
    boolean exact = Feature.EXACT_LATE_DENIALS.isOnAt(late.level());
    List<Known> changed =
        accounts.stream()
            .filter(known -> !known.equals(Known.account(known.name(), estate)))
            .map(known -> Known.account(known.name(), estate))
            .toList();
    List<Lineage.Origin> lostMoves =
        movesIn(estate.lineages(), since)
            .filter(it -> Arrays.binarySearch(moves, hashOf(it)) < 0)
            .toList();
    return new LateDenials(
        late.index(),
        Stream.concat(
                lastingMarks(marks, since),
                renamingServices(devicesMarkedAfter(since, late.retirements()), estate))
            .toList(),
        changed,
        changed.stream()
            .filter(it -> it.hash().isEmpty() && marks.newestOnSignIns(it.name()) > since)
            .map(Known::name)
            .toList(),
        lostMoves.stream().map(origin -> origin.from().place().name()).distinct().toList(),
        grants.stream()
            .filter(known -> !known.equals(Known.grant(known.name(), estate)))
            .map(known -> Known.grant(known.name(), estate))
            .toList(),
        devices.stream().flatMap(new DevicePrints(late)::notAmong).toList(),
        lostMoves.stream().map(Lineage.Origin::boxes).distinct().toList(),
        false,
        estate
            .accounts()
            .values()
            .filter(account -> ChangeRules.isUsableAdmin(account, late))
            .sorted(Comparator.comparing(account -> account.principal().name()))
            .toList(),
        Optional.of(
            LateDenials.locksIn(marks, exact)
                .mapToLong(it -> LateDenials.hashOf(it, exact))
                .sorted()
                .toArray()),
        exact
            ? Optional.of(
                LateDenials.Exact.of(marks, since, retiredAfter(since, late.retirements()), estate))
            : Optional.empty(),
        vetoesLacking(estate, _ -> true),
        Optional.empty());
  }

  /** Those of another view's grants, with such names, that were not restored as it has them. */
  List<LostVeto> vetoesLacking(Estate late, Predicate<String> among) {
    Set<Known> restored = Set.copyOf(grants);
    return LostVeto.in(late, among.and(it -> !restored.contains(Known.grant(it, late)))).toList();
  }

  private static long hashOf(Lineage.Origin move) {
    return Digest.of(move.from().id() + ' ' + move.boxes() + ' ' + move.leftAt()).high();
  }

  /** Other revocations end only credentials, and the restore has ended all of those. */
  static Stream<Mark> lastingMarks(Marks marks, long since) {
    return Stream.concat(
        marks.revokedKeys().map(Mark::revoke),
        locksAfter(since, marks).map(lock -> new Mark(Mark.Kind.LOCK, lock.subject(), 0)));
  }

  /**
   * But a service's password outlives a restore, and its next login would revive a shell that a
   * lost mark on a device ended. Marking that device again gives the password another name there.
   */
  static Stream<Mark> renamingServices(Stream<Subject> markedDevices, Estate late) {
    return late.accounts().values().anyMatch(Account::isAService)
        ? markedDevices.distinct().map(Mark::revoke)
        : Stream.empty();
  }

  private static Stream<Subject> devicesMarkedAfter(long since, Retirements all) {
    return all.devices()
        .values()
        .filter(it -> Math.max(it.retaggedAt(), it.boxSweptAt()) > since)
        .map(it -> Subject.device(it.name()));
  }

  static Stream<Marks.Lock> locksAfter(long since, Marks marks) {
    return LateDenials.locksIn(marks, true).filter(lock -> lock.index() > since);
  }

  private static Stream<Subject> retiredAfter(long since, Retirements all) {
    return all.retiredSince(Retirements.NONE).filter(it -> all.of(it).retiredAt() > since);
  }

  /**
   * Removed ones too. The old record of a box that has moved knows nothing of the shells that were
   * opened since, so a login under it could revive a revoked one.
   */
  private static Stream<Lineage.Origin> movesIn(Lineages late, long since) {
    Stream<Lineage.Origin> inherited =
        Stream.concat(late.byName().values(), late.former().values())
            .flatMap(lineage -> lineage.origins().stream());
    return Stream.concat(late.vacated().values(), inherited)
        .filter(origin -> origin.leftAt() > since);
  }
}
