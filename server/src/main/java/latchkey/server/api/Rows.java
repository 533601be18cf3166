package latchkey.server.api;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import latchkey.api.ListReply;
import latchkey.api.LocksReply;
import latchkey.api.RecordKind;
import latchkey.directory.CodeLocks;
import latchkey.model.Names;
import latchkey.model.estate.Account;
import latchkey.model.estate.Device;
import latchkey.model.estate.Estate;
import latchkey.model.estate.Principal;
import latchkey.model.marks.LocalLocks;
import latchkey.model.marks.Marks;
import latchkey.model.marks.Subject;
import latchkey.model.platforms.Platforms;
import latchkey.model.policy.Grant;
import latchkey.model.policy.Occasion;
import latchkey.model.tables.Table;
import latchkey.server.admin.LocalLocking;
import org.jspecify.annotations.Nullable;

/** The rows of each list, in order of name. None holds a secret. For one thread. */
final class Rows {
  /**
   * Which records are wanted.
   *
   * @param name only the one of this name, which must exist
   * @param group only this group's principals or devices
   */
  record Choice(@Nullable String name, @Nullable String group, @Nullable Only only) {
    boolean takes(Account account) {
      return takes(account.principal().groups())
          && (only != Only.ADMINS || account.principal().isPrivileged())
          && (only != Only.UNENROLLED || !isEnrolled(account));
    }

    boolean takes(List<String> groups) {
      return group == null || groups.contains(group);
    }
  }

  /** The first two are for principals, and the last is for platforms. */
  enum Only {
    ADMINS,
    UNENROLLED,
    OWN
  }

  /**
   * What the server that answers enforces, or did.
   *
   * @param pastLocks as in {@link Rewind.Past}
   * @param withRequestable whether a grant that is given on request counts too
   */
  record Enforced(
      Marks marks,
      LocalLocks local,
      long timeMs,
      Map<String, Boolean> pastLocks,
      boolean withRequestable) {
    Enforced(Marks marks, LocalLocks local, long timeMs) {
      this(marks, local, timeMs, Map.of(), false);
    }

    Predicate<Grant> giving(Estate estate, Principal principal, Device device) {
      return it ->
          it.covers(principal, device)
              && (!it.emergency() || !principal.emergencyKeys().isEmpty())
              && (estate
                      .policy()
                      .isInForce(
                          it, principal, device, Occasion.at(timeMs).inAnEmergency(it.emergency()))
                  || isRequestable(it));
    }

    private boolean isRequestable(Grant grant) {
      return withRequestable
          && grant.onRequest().isPresent()
          && !grant.conditions().haveEndedAt(timeMs);
    }

    List<Grant> narrowAmong(List<Grant> grants) {
      return grants.stream()
          .filter(
              it ->
                  !it.isPlain()
                      && (it.conditions().holdOn(Occasion.at(timeMs)) || isRequestable(it)))
          .toList();
    }

    boolean locks(Subject subject) {
      return pastLocks.getOrDefault(
          subject.id(),
          marks.lockOn(subject) != 0
              || local.against(subject.principal(), subject.device()) != null);
    }
  }

  /** Who or what one subject shares a grant with, and how many there are on all pages. */
  record Access(Stream<Map<String, Object>> rows, LongSupplier total) {}

  /** The groups on one side of some plain grants. More grants do not make a test cost more. */
  private record Reach(Set<String> groups, boolean isEverything) {
    static Reach of(List<Grant> grants, Function<Grant, List<String>> side) {
      Set<String> groups =
          grants.stream().filter(Grant::isPlain).map(side).flatMap(List::stream).collect(toSet());
      return new Reach(groups, groups.contains(Names.EVERYTHING));
    }

    boolean covers(List<String> held) {
      return isEverything || !Collections.disjoint(groups, held);
    }
  }

  private final NameOrder<Account> accounts = new NameOrder<>(Rows::nameOf);
  private final NameOrder<Device> devices = new NameOrder<>(Device::name);
  private final NameOrder<Marks.Standing> standings = new NameOrder<>(Marks.Standing::subjectId);

  /** Each record as {@code apply} takes it, and then its status. */
  Stream<Map<String, Object>> records(
      RecordKind kind, Estate estate, Enforced enforced, Choice choice, String after) {
    return switch (kind) {
      case PRINCIPAL ->
          chosen(kind, estate.accounts(), accounts, choice, after, choice::takes)
              .map(it -> with(status(it, enforced), Shape.PRINCIPAL.shown(nameOf(it), it)));
      case DEVICE ->
          chosen(kind, estate.devices(), devices, choice, after, it -> choice.takes(it.groups()))
              .map(it -> with(status(it, enforced), Shape.DEVICE.shown(it.name(), it)));
      case ROLE -> chosen(Shape.ROLE, estate.policy().roles(), choice, after);
      case GRANT -> chosen(Shape.GRANT, estate.policy().writtenGrants(), choice, after);
      case UPSTREAM -> chosen(Shape.UPSTREAM, estate.upstreams(), choice, after);
      case PLATFORM -> platforms(estate.platforms(), choice, after);
    };
  }

  /** The devices on which a grant gives the principal a role. */
  Access of(Principal principal, Estate estate, Enforced enforced, String after) {
    List<Grant> grants = grants(estate, grant -> grant.covers(principal));
    Reach reach = Reach.of(grants, Grant::deviceGroups);
    List<Grant> narrow = enforced.narrowAmong(grants);
    Predicate<Device> wanted =
        device ->
            reach.covers(device.groups())
                || narrow.stream().anyMatch(enforced.giving(estate, principal, device));
    return new Access(
        devices
            .after(after, estate.devices(), wanted)
            .map(
                device ->
                    with(
                        Map.of("locked", enforced.locks(Subject.device(device.name()))),
                        access(
                            device.name(),
                            estate,
                            grants,
                            enforced.giving(estate, principal, device)))),
        () ->
            reach.isEverything()
                ? estate.devices().buckets().stream().mapToLong(Collection::size).sum()
                : estate.devices().values().filter(wanted).count());
  }

  /** The principals to whom a grant gives a role on the device. */
  Access to(Device device, Estate estate, Enforced enforced, String after) {
    List<Grant> grants = grants(estate, grant -> grant.covers(device));
    Reach reach = Reach.of(grants, Grant::principalGroups);
    List<Grant> narrow = enforced.narrowAmong(grants);
    Predicate<Account> wanted =
        it ->
            (it.principal().takesGrants() && reach.covers(it.principal().groups()))
                || narrow.stream().anyMatch(enforced.giving(estate, it.principal(), device));
    return new Access(
        accounts
            .after(after, estate.accounts(), wanted)
            .map(
                it ->
                    with(
                        status(it, enforced),
                        access(
                            nameOf(it),
                            estate,
                            grants,
                            enforced.giving(estate, it.principal(), device)))),
        () -> estate.accounts().values().filter(wanted).count());
  }

  /**
   * The first {@code most} subjects that are locked, named by their ids.
   *
   * @param byWrongCodes the first as many of those after the last page
   */
  Stream<Map<String, Object>> locks(
      Marks marks, CodeLocks byWrongCodes, LocalLocking.Listing local, String after, int most) {
    var locks = new TreeMap<String, List<LocksReply.Lock>>();
    standings
        .after(after, marks.standings(), standing -> standing.lockedAt() != 0)
        .limit(most)
        .forEach(
            it ->
                it.locks()
                    .forEach(
                        lock -> add(locks, it.subjectId(), lock.index(), LocksReply.BY_OPERATOR)));
    for (CodeLocks.Lock lock : byWrongCodes.locks()) {
      add(
          locks,
          Subject.principal(lock.principal()).id(),
          lock.number(),
          LocksReply.BY_WRONG_CODES);
    }
    local
        .byRegion()
        .forEach(
            (region, standing) ->
                standing.stream()
                    .filter(lock -> lock.subject().id().compareTo(after) > 0)
                    .forEach(
                        lock ->
                            add(
                                locks,
                                lock.subject().id(),
                                lock.number(),
                                LocksReply.LOCAL_IN + region)));
    return locks.entrySet().stream()
        .limit(most)
        .map(
            each -> {
              Map<String, Object> row = named(each.getKey());
              row.put("locks", each.getValue());
              return row;
            });
  }

  /** Without those whose role only denies, and so gives no access. */
  static List<Grant> grants(Estate estate, Predicate<Grant> wanted) {
    return estate.policy().grants().values().stream()
        .filter(wanted)
        .filter(it -> !requireNonNull(estate.policy().roles().get(it.role())).onlyDenies())
        .toList();
  }

  private static boolean isEnrolled(Account account) {
    return account.enrolment().isPresent()
        || account.principal().sso().isPresent()
        || !account.keys().isEmpty();
  }

  private static void add(
      Map<String, List<LocksReply.Lock>> locks, String subject, long index, String cause) {
    locks.computeIfAbsent(subject, _ -> new ArrayList<>()).add(new LocksReply.Lock(index, cause));
  }

  private static <T> Stream<T> chosen(
      RecordKind kind,
      Table<String, T> table,
      NameOrder<T> order,
      Choice choice,
      String after,
      Predicate<T> wanted) {
    return choice.name() == null
        ? order.after(after, table, wanted)
        : Stream.of(Specs.known(kind, choice.name(), table::get)).filter(wanted);
  }

  /** {@code records} is in order of name. */
  private static <T> Stream<Map<String, Object>> chosen(
      Shape<T> shape, Map<String, T> records, Choice choice, String after) {
    Stream<String> names =
        choice.name() == null
            ? records.keySet().stream().filter(name -> name.compareTo(after) > 0)
            : Stream.of(choice.name());
    return names.map(name -> shape.shown(name, Specs.known(shape.kind(), name, records::get)));
  }

  private static Stream<Map<String, Object>> platforms(
      Platforms platforms, Choice choice, String after) {
    var wanted = new TreeMap<>(platforms.own());
    if (choice.only() != Only.OWN) {
      platforms.all().forEach(profile -> wanted.put(profile.name(), profile));
    }
    return chosen(Shape.PLATFORM, wanted, choice, after)
        .map(row -> with(Map.of("shipped", !platforms.own().containsKey(row.get("name"))), row));
  }

  private static Map<String, Object> access(
      String name, Estate estate, List<Grant> candidates, Predicate<Grant> covers) {
    List<Grant> covering = candidates.stream().filter(covers).toList();
    List<Grant> grants = covering.stream().filter(it -> it.onRequest().isEmpty()).toList();
    List<String> roles = grants.stream().map(Grant::role).distinct().sorted().toList();
    Map<String, Object> row = named(name);
    roles.stream()
        .mapToInt(role -> requireNonNull(estate.policy().roles().get(role)).privilege())
        .max()
        .ifPresent(privilege -> row.put("privilege", privilege));
    row.put("roles", roles);
    row.put(
        "grants",
        grants.stream().map(it -> it.name() + (it.emergency() ? " (emergency)" : "")).toList());
    if (grants.size() < covering.size()) {
      row.put(
          "requestable",
          covering.stream()
              .filter(it -> it.onRequest().isPresent())
              .map(Grant::role)
              .distinct()
              .sorted()
              .toList());
    }
    return row;
  }

  private static Map<String, Object> status(Account account, Enforced enforced) {
    var status = new LinkedHashMap<String, Object>();
    status.put("locked", enforced.locks(Subject.principal(nameOf(account))));
    status.put("enrolled", isEnrolled(account));
    if (account.principal().kind() != Principal.Kind.ENGINEER) {
      status.put(
          "keys",
          account.keys().stream()
              .map(key -> Subject.key(nameOf(account), key.serial()))
              .filter(key -> !enforced.marks().isRevokedForGood(key))
              .map(Subject::id)
              .toList());
    }
    return status;
  }

  private static Map<String, Object> status(Device device, Enforced enforced) {
    var status = new LinkedHashMap<String, Object>();
    status.put("locked", enforced.locks(Subject.device(device.name())));
    status.put("rotating", device.sealedSecrets().size() > 1);
    return status;
  }

  private static Map<String, Object> named(String name) {
    return new LinkedHashMap<>(Map.of("name", name));
  }

  private static Map<String, Object> with(Map<String, Object> status, Map<String, Object> row) {
    row.put(ListReply.STATUS, status);
    return row;
  }

  private static String nameOf(Account account) {
    return account.principal().name();
  }
}
