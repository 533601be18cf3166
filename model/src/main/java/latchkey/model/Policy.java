package latchkey.model;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Every role, grant and platform. Immutable, and safe to share between threads. */
public final class Policy {
  public static final Policy EMPTY = new Policy(Map.of(), new TreeMap<>(), Platforms.SHIPPED);
  public static final int NO_ROLE = -1;

  private record Held(Set<String> roles, String platform) {}

  private static final Comparator<Role> HIGHEST_FIRST =
      Comparator.comparingInt(Role::privilege).reversed().thenComparing(Role::name);

  private final Map<String, Role> roles;
  private final NavigableMap<String, Grant> grants;
  private final Platforms platforms;
  private final Map<String, CompiledRole> compiled = new ConcurrentHashMap<>();
  private final Map<Held, Rights> rights = new ConcurrentHashMap<>();

  /** Made on first use, since a catch-up passes through many policies that nobody asks. */
  private volatile @Nullable GrantIndex index;

  /** It keeps {@code grants}, which nobody may change afterward. */
  Policy(Map<String, Role> roles, NavigableMap<String, Grant> grants, Platforms platforms) {
    this.platforms = platforms;
    this.roles = Collections.unmodifiableMap(new TreeMap<>(roles));
    this.grants = Collections.unmodifiableNavigableMap(grants);
  }

  private GrantIndex index() {
    GrantIndex known = index;
    if (known == null) {
      known = new GrantIndex(grants.values());
      index = known;
    }
    return known;
  }

  public Map<String, Role> roles() {
    return roles;
  }

  public NavigableMap<String, Grant> grants() {
    return grants;
  }

  public Platforms platforms() {
    return platforms;
  }

  /** The highest privilege level granted, or {@link #NO_ROLE}. Compiles no pattern. */
  int privilege(Principal principal, Device device) {
    int highest = NO_ROLE;
    for (String role : index().roles(principal, device)) {
      highest = Math.max(highest, requireNonNull(roles.get(role)).privilege());
    }
    return highest;
  }

  /** Null if no grant gives the principal a role on the device. */
  public @Nullable Rights rights(Principal principal, Device device) {
    Set<String> held = index().roles(principal, device);
    return held.isEmpty()
        ? null
        : rights.computeIfAbsent(new Held(held, device.platform().label()), this::combine);
  }

  private Rights combine(Held held) {
    return new Rights(
        held.roles().stream()
            .map(name -> requireNonNull(roles.get(name)))
            .sorted(HIGHEST_FIRST)
            .map(role -> compiled.computeIfAbsent(role.name(), _ -> Rights.compile(role)))
            .toList(),
        requireNonNull(platforms.get(held.platform())));
  }
}
