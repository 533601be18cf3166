package latchkey.model.estate;

import static java.util.stream.Collectors.toSet;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import latchkey.model.Names;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.policy.Grant;
import latchkey.model.policy.Role;
import latchkey.wire.Since;
import org.jspecify.annotations.Nullable;

/**
 * A help desk that made an invitation, and so may have chosen its engineer's password.
 *
 * @param groups those whose access it was trusted with at the time
 * @param keys once it is removed, what {@link FormerNames#keysOf tells it} under another name
 */
public record Inviter(String name, List<String> groups, @Since(6) List<String> keys) {
  public Inviter(String name, List<String> groups) {
    this(name, groups, List.of());
  }

  public static Inviter of(Principal desk) {
    return new Inviter(
        desk.name(), Stream.concat(desk.groups().stream(), desk.inviteGroups().stream()).toList());
  }

  /** Under a name that no principal can have. */
  Inviter removedAs(Principal desk) {
    return new Inviter("the former " + name, groups, FormerNames.keysOf(desk.synced(), desk.sso()));
  }

  public boolean is(Principal person) {
    return name.equals(person.name())
        || FormerNames.keysOf(person.synced(), person.sso()).stream().anyMatch(keys::contains);
  }

  public boolean reaches(Grant grant) {
    return groups.contains(Names.EVERYTHING) || grant.isForAnyOf(groups);
  }

  /** Throws {@link Refused} if an engineer gains anything that its help desk may not invite for. */
  public static void checkNoneGains(Estate before, Estate after) {
    Collection<Grant> all = after.policy().grants().values();
    List<Grant> edited =
        all.stream().filter(it -> !it.equals(before.policy().grants().get(it.name()))).toList();
    var isOnJunos = new OnJunos(after);
    after
        .accounts()
        .values()
        .forEach(
            account -> {
              Principal engineer = account.principal();
              Inviter desk = account.inviter().orElse(null);
              Account old = before.accounts().get(engineer.name());
              if (desk != null && old != null) {
                Collection<Grant> grants = engineer.equals(old.principal()) ? edited : all;
                desk.checkGain(old.principal(), engineer, grants, before, after, isOnJunos);
              }
            });
  }

  /** Whether this one engineer would, if its record became that. */
  public static boolean gains(Account old, Principal engineer, Estate before, Estate after) {
    try {
      old.inviter()
          .ifPresent(
              desk ->
                  desk.checkGain(
                      old.principal(),
                      engineer,
                      after.policy().grants().values(),
                      before,
                      after,
                      new OnJunos(after)));
      return false;
    } catch (Refused _) {
      return true;
    }
  }

  private void checkGain(
      Principal was,
      Principal is,
      Collection<Grant> grants,
      Estate before,
      Estate after,
      Predicate<Grant> isOnJunos) {
    if (is.isPrivileged() && !was.isPrivileged()) {
      throw refusal(is, "admin rights");
    }
    Account desk = after.accounts().get(name);
    Predicate<Grant> reached =
        it -> reaches(it) || (desk != null && of(desk.principal()).reaches(it));
    for (Grant grant : grants) {
      Grant old = before.policy().grants().get(grant.name());
      if (grant.isApprovedBy(is) && (old == null || !old.isApprovedBy(was))) {
        throw refusal(is, "the right to approve requests under " + grant.name());
      }
      // A request is within the grant that allows it, which is checked.
      if (!grant.covers(is) || reached.test(grant) || grant.request().isPresent()) {
        continue;
      }
      if (old == null
          || !old.covers(was)
          || !goesAsFarAs(old, grant)
          || !keepsOrLessens(old, grant, before, after, reached, isOnJunos)) {
        throw refusal(is, "the grant " + grant.name() + ", which is beyond its invite_groups");
      }
    }
  }

  /** A role that the help desk reaches on those devices anyway is no gain either. */
  private static boolean keepsOrLessens(
      Grant old,
      Grant grant,
      Estate before,
      Estate after,
      Predicate<Grant> reached,
      Predicate<Grant> isOnJunos) {
    Role was = before.policy().roles().get(old.role());
    Role is = after.policy().roles().get(grant.role());
    return grant.role().equals(old.role())
        || (was != null && is != null && isSurelyWithin(is, was, isOnJunos.test(grant)))
        || after.policy().grants().values().stream()
            .filter(it -> it.role().equals(grant.role()) && goesAsFarAs(it, grant))
            .anyMatch(reached);
  }

  /**
   * Each permit is one of the other's before any deny, or the other permits everything. On Junos
   * that leaves the template's class to decide, which a narrower permit would override.
   */
  private static boolean isSurelyWithin(Role role, Role other, boolean onJunos) {
    List<Role.Rule> first = other.rules().stream().takeWhile(Role.Rule::permit).toList();
    int everything = first.indexOf(new Role.Rule(true, ".*"));
    List<Role.Rule> sure = everything < 0 ? first : first.subList(0, everything + 1);
    return role.privilege() <= other.privilege()
        && role.additions().equals(other.additions())
        && role.verbatim() == other.verbatim()
        && ((everything >= 0 && !onJunos)
            || role.rules().stream().filter(Role.Rule::permit).allMatch(sure::contains));
  }

  /** Whether a grant has a Junos device. It reads the inventory once, and only if it is asked. */
  private static final class OnJunos implements Predicate<Grant> {
    private final Estate estate;
    private @Nullable Set<String> groups;

    OnJunos(Estate estate) {
      this.estate = estate;
    }

    @Override
    public boolean test(Grant grant) {
      if (groups == null) {
        groups =
            estate
                .devices()
                .values()
                .filter(it -> estate.platforms().of(it).junosPatterns())
                .flatMap(it -> Stream.concat(Stream.of(Names.EVERYTHING), it.groups().stream()))
                .collect(toSet());
      }
      return (!groups.isEmpty() && grant.coversDevicesIn(groups))
          || grant.devices().stream()
              .map(estate.devices()::get)
              .anyMatch(it -> it != null && estate.platforms().of(it).junosPatterns());
    }
  }

  /** Whether the grant surely holds wherever and whenever the other does. */
  private static boolean goesAsFarAs(Grant grant, Grant other) {
    List<String> groups = grant.deviceGroupsToNarrow();
    return (groups.contains(Names.EVERYTHING)
            || (groups.containsAll(other.deviceGroupsToNarrow())
                && Set.copyOf(grant.devices()).containsAll(other.devices())))
        && other.allDeviceGroups().containsAll(grant.allDeviceGroups())
        && grant.emergency() == other.emergency()
        && grant.conditions().include(other.conditions())
        && (grant.onRequest().isEmpty() || other.onRequest().isPresent());
  }

  private Refused refusal(Principal engineer, String gain) {
    return new Refused(
        Refusal.CONFLICT,
        "%s enrolled by an invitation from %s, which may know the password and would gain %s. First have %s enrol again, by an admin's invitation."
            .formatted(engineer.name(), name, gain, engineer.name()));
  }
}
