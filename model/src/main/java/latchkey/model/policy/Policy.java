package latchkey.model.policy;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toUnmodifiableSet;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import latchkey.model.estate.Device;
import latchkey.model.estate.Principal;
import latchkey.model.platforms.Platforms;
import org.jspecify.annotations.Nullable;

/** Every role, grant and platform. Immutable, and safe to share between threads. */
public final class Policy {
  public static final Policy EMPTY =
      new Policy(
          Map.of(),
          new TreeMap<>(),
          Platforms.SHIPPED,
          new CompiledRoles(Platforms.SHIPPED),
          GrantIndex.EMPTY);
  public static final int NO_ROLE = -1;

  private final Map<String, Role> roles;
  private final NavigableMap<String, Grant> grants;
  private final Map<String, Integer> privileges = new HashMap<>();
  private final Set<String> onlyDenying;
  private final Platforms platforms;
  private final CompiledRoles compiled;

  /**
   * That of this policy or of an earlier one. It is brought up to date on first use, since a
   * catch-up passes through many policies that nobody asks.
   */
  private volatile GrantIndex index;

  private volatile boolean wasAsked;

  private Policy(
      Map<String, Role> roles,
      NavigableMap<String, Grant> grants,
      Platforms platforms,
      CompiledRoles compiled,
      GrantIndex earlier) {
    this.roles = Collections.unmodifiableMap(new TreeMap<>(roles));
    this.grants = Collections.unmodifiableNavigableMap(grants);
    roles.forEach((name, role) -> privileges.put(name, role.privilege()));
    onlyDenying =
        roles.values().stream()
            .filter(Role::onlyDenies)
            .map(Role::name)
            .collect(toUnmodifiableSet());
    this.platforms = platforms;
    this.compiled = compiled;
    index = earlier;
  }

  /**
   * A later policy, which inherits all that was worked out for the parts that it leaves alone. It
   * keeps {@code nextGrants}, which nobody may change afterward.
   */
  public Policy next(
      Map<String, Role> nextRoles,
      NavigableMap<String, Grant> nextGrants,
      Platforms nextPlatforms) {
    var next =
        new Policy(
            nextRoles, nextGrants, nextPlatforms, compiled.next(nextRoles, nextPlatforms), index);
    if (wasAsked) {
      // Its first request is about to come, on a thread that answers devices.
      next.index = index.updatedTo(next.grants);
    }
    return next;
  }

  private GrantIndex index() {
    if (!wasAsked) {
      synchronized (this) { // Or every thread that answers devices would do the same work.
        indexGrants();
      }
    }
    return index;
  }

  /** Does now what the first question would. It takes no lock, so a slow caller holds up nobody. */
  public void indexGrants() {
    index = index.updatedTo(grants);
    wasAsked = true;
  }

  /** Does now what the first command under one of its roles would, likewise. */
  public void compile(Role role) {
    compiled.compile(role.name());
  }

  public Map<String, Role> roles() {
    return roles;
  }

  public NavigableMap<String, Grant> grants() {
    return grants;
  }

  /** Those that an admin wrote, which leaves out requests. */
  public NavigableMap<String, Grant> writtenGrants() {
    var written = new TreeMap<>(grants);
    written.values().removeIf(it -> it.request().isPresent());
    return written;
  }

  public Platforms platforms() {
    return platforms;
  }

  /** The highest privilege level granted, or {@link #NO_ROLE}. Compiles no pattern. */
  public int privilege(Principal principal, Device device, Occasion occasion) {
    return highestOf(giving(rolesOf(principal, device, occasion)));
  }

  /**
   * The same on every occasion but an emergency. It is also {@link #NO_ROLE} if the time or the
   * address may matter.
   */
  public int unconditionalPrivilege(Principal principal, Device device) {
    return index().narrow.mayOrdinarilyCover(principal, device)
        ? NO_ROLE
        : highestOf(giving(index().roles(principal, device)));
  }

  /** The same as members decide it until {@link latchkey.wire.Feature#ROLES_THAT_ONLY_DENY}. */
  public int privilegeByAnyRole(Principal principal, Device device, Occasion occasion) {
    return highestOf(rolesOf(principal, device, occasion));
  }

  private int highestOf(Set<String> held) {
    int highest = NO_ROLE;
    for (String role : held) {
      highest = Math.max(highest, latchkey.runtime.Knobs.has('p') ? (int) requireNonNull(privileges.get(role)) : requireNonNull(roles.get(role)).privilege());
    }
    return highest;
  }

  /** Null if no grant gives the principal a role on the device that does more than deny. */
  public @Nullable Rights rights(Principal principal, Device device, Occasion occasion) {
    Set<String> held = rolesOf(principal, device, occasion);
    return onlyDenying.containsAll(held) ? null : compiled.rights(held, device.platform().label());
  }

  /** Whether a grant that covers the two gives its role. A request holds within its rule alone. */
  public boolean isInForce(Grant grant, Principal principal, Device device, Occasion occasion) {
    if (grant.emergency() != occasion.emergency()
        || grant.onRequest().isPresent()
        || !grant.conditions().holdOn(occasion)) {
      return false;
    }
    return grant.request().isEmpty()
        || (!grant.lacksApproval()
            && occasion.timeMs() < Requests.untilMs(grant, grants)
            && Requests.ruleOf(grant, grants)
                .filter(it -> it.covers(principal, device) && it.conditions().holdOn(occasion))
                .isPresent());
  }

  /** The same number for two times if no grant begins or ends between them. */
  public int periodOf(long timeMs) {
    return index().narrow.periodOf(timeMs);
  }

  /** What {@link #givesTheSameAs} needs to know of a principal. */
  public static long signatureOf(Principal principal) {
    return GrantStamps.slotsOf(principal);
  }

  /** True only if both give a principal of this signature the same rights, anywhere and ever. */
  @SuppressWarnings("ReferenceEquality") // Later policies share it while their roles are equal.
  public boolean givesTheSameAs(Policy other, long signature) {
    return compiled == other.compiled && index().stamps.agreeWith(other.index().stamps, signature);
  }

  /** Whether an admin has put the principal into a grant by name. */
  public boolean names(Principal principal) {
    return index().named.contains(principal.name());
  }

  private Set<String> giving(Set<String> held) {
    if (onlyDenying.isEmpty() || Collections.disjoint(onlyDenying, held)) {
      return held;
    }
    var giving = new HashSet<>(held);
    giving.removeAll(onlyDenying);
    return giving;
  }

  /** What is forbidden to everybody stays forbidden in an emergency. */
  private Set<String> pureVetoesOn(Principal principal, Device device, Occasion emergency) {
    var ordinary = new Occasion(emergency.timeMs(), emergency.remoteAddress(), false);
    return rolesOf(principal, device, ordinary).stream()
        .filter(this::onlyVetoes)
        .collect(toUnmodifiableSet());
  }

  /** Whether removing the grant could only give rights. */
  public boolean onlyTakes(String grant) {
    Grant it = grants.get(grant);
    return it != null && onlyVetoes(it.role());
  }

  private boolean onlyVetoes(String role) {
    return onlyDenying.contains(role) && requireNonNull(roles.get(role)).hasVetoes();
  }

  private Set<String> rolesOf(Principal principal, Device device, Occasion occasion) {
    Set<String> plain =
        occasion.emergency()
            ? pureVetoesOn(principal, device, occasion)
            : index().roles(principal, device);
    List<Grant> others = index().narrow.find(principal, device, occasion);
    if (others.isEmpty()) {
      return plain;
    }
    var all = new HashSet<>(plain);
    for (Grant grant : others) {
      if (isInForce(grant, principal, device, occasion)) {
        all.add(grant.role());
      }
    }
    return all;
  }
}
