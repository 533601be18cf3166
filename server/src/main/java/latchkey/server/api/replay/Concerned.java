package latchkey.server.api.replay;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import latchkey.audit.Census;
import latchkey.model.estate.Account;
import latchkey.model.estate.Device;
import latchkey.model.estate.Estate;
import latchkey.model.estate.Principal;
import latchkey.model.policy.Grant;
import latchkey.model.policy.Policy;

/** Whose rights a change may touch. Nobody else's records need be read. */
final class Concerned {
  /** A longer list would cost the members more than it saves. */
  private static final int MOST_NAMES = 5000;

  private final Estate before;
  private final Estate after;

  /** Each that differs or whose role does, as it was and as it will be. */
  private final List<Grant> grants;

  private final List<Grant> unsettled;

  Concerned(Estate before, Estate after, long nowMs) {
    this.before = before;
    this.after = after;
    grants =
        Stream.concat(
                differing(before.policy(), after.policy()),
                differing(after.policy(), before.policy()))
            .distinct()
            .toList();
    unsettled = grants.stream().filter(it -> dependsOnTheOccasion(it, nowMs)).toList();
  }

  /** Empty if it concerns nobody. */
  Optional<Census> census(long sinceMs, long untilMs) {
    Set<String> users = new HashSet<>();
    before.accounts().notIn(after.accounts()).forEach(it -> users.add(it.principal().name()));
    if (!grants.isEmpty()) {
      Stream<Principal> all = before.accounts().values().map(Account::principal);
      all.filter(it -> grants.stream().anyMatch(grant -> grant.covers(it)))
          .forEach(it -> users.add(it.name()));
    }
    List<String> devices = before.devices().notIn(after.devices()).map(Device::name).toList();
    boolean samePlatforms = before.platforms().own().equals(after.platforms().own());
    if (samePlatforms && users.isEmpty() && devices.isEmpty()) {
      return Optional.empty();
    }
    boolean narrows =
        samePlatforms
            && (users.isEmpty() || devices.isEmpty())
            && users.size() + devices.size() <= MOST_NAMES;
    return Optional.of(
        new Census(sinceMs, untilMs, narrows ? users : Set.of(), narrows ? devices : Set.of(), ""));
  }

  /** Whether the answer may differ by when or how the user logs in, which a count does not say. */
  boolean isUnsettled(Principal principal, Device device) {
    return !unsettled.isEmpty() && unsettled.stream().anyMatch(it -> it.covers(principal, device));
  }

  private boolean dependsOnTheOccasion(Grant grant, long nowMs) {
    Grant was = before.policy().grants().getOrDefault(grant.name(), grant);
    Grant is = after.policy().grants().getOrDefault(grant.name(), grant);
    return !was.conditions().equals(is.conditions())
        || grant.conditions().fromMs() > nowMs
        || grant.onRequest().isPresent()
        || grant.emergency();
  }

  private static Stream<Grant> differing(Policy one, Policy other) {
    return one.grants().values().stream()
        .filter(
            it ->
                !it.equals(other.grants().get(it.name()))
                    || !Objects.equals(one.roles().get(it.role()), other.roles().get(it.role())));
  }
}
