package latchkey.model;

import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * A help desk that made an invitation, and so may have chosen its engineer's password.
 *
 * @param groups those whose access it was trusted with at the time
 */
public record Inviter(String name, List<String> groups) {
  static Inviter of(Principal desk) {
    return new Inviter(
        desk.name(), Stream.concat(desk.groups().stream(), desk.inviteGroups().stream()).toList());
  }

  boolean reaches(Grant grant) {
    return groups.contains(Names.EVERYTHING) || grant.isForAnyOf(groups);
  }

  /** Throws {@link Refused} if an engineer gains anything that its help desk may not invite for. */
  public static void checkNoneGains(Estate before, Estate after) {
    Collection<Grant> all = after.policy().grants().values();
    List<Grant> edited =
        all.stream().filter(it -> !it.equals(before.policy().grants().get(it.name()))).toList();
    after
        .accounts()
        .values()
        .forEach(
            account -> {
              Principal engineer = account.principal();
              Inviter desk = account.enrolment().flatMap(Enrolment::inviter).orElse(null);
              Account old = before.accounts().get(engineer.name());
              if (desk != null && old != null) {
                Collection<Grant> grants = engineer.equals(old.principal()) ? edited : all;
                desk.checkGain(old.principal(), engineer, grants, before, after);
              }
            });
  }

  private void checkGain(
      Principal was, Principal is, Collection<Grant> grants, Estate before, Estate after) {
    if (is.isPrivileged() && !was.isPrivileged()) {
      throw refusal(is, "admin rights");
    }
    Account desk = after.accounts().get(name);
    for (Grant grant : grants) {
      Grant old = before.policy().grants().get(grant.name());
      boolean gained =
          grant.covers(is) && (old == null || !old.covers(was) || givesMore(grant, old));
      if (gained && !reaches(grant) && (desk == null || !of(desk.principal()).reaches(grant))) {
        throw refusal(is, "the grant " + grant.name() + ", which is beyond its invite_groups");
      }
    }
  }

  private static boolean givesMore(Grant grant, Grant old) {
    return !grant.role().equals(old.role())
        || !(old.deviceGroups().contains(Names.EVERYTHING)
            || old.deviceGroups().containsAll(grant.deviceGroups()));
  }

  private Refused refusal(Principal engineer, String gain) {
    return new Refused(
        Refusal.CONFLICT,
        "%s enrolled by an invitation from %s, which may know the password and would gain %s. First have %s enrol again, by an admin's invitation."
            .formatted(engineer.name(), name, gain, engineer.name()));
  }
}
