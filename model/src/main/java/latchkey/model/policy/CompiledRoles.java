package latchkey.model.policy;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import latchkey.model.platforms.Platforms;
import latchkey.runtime.Cache;
import org.jspecify.annotations.Nullable;

/**
 * A policy's roles in the form that judges commands, and the combinations of them that users hold.
 * Each is made when it is first needed, and passes to every later policy that leaves it unchanged.
 * Safe to share between threads.
 */
final class CompiledRoles {
  private record Held(Set<String> roles, String platform) {}

  /** One role. Requests that need it at the same moment compile it once. */
  private static final class Slot {
    final Role role;
    private volatile @Nullable CompiledRole compiled;
    private @Nullable List<CompiledRole> vetoes;

    Slot(Role role) {
      this.role = role;
    }

    synchronized CompiledRole compiled() {
      return compileUnlocked();
    }

    CompiledRole compileUnlocked() {
      CompiledRole known = compiled;
      if (known == null) {
        known = Rights.compile(role);
        compiled = known;
      }
      return known;
    }

    synchronized List<CompiledRole> vetoes() {
      if (vetoes == null) {
        vetoes = Rights.compileVetoes(role);
      }
      return vetoes;
    }
  }

  private static final Comparator<Role> HIGHEST_FIRST =
      Comparator.comparingInt(Role::privilege).reversed().thenComparing(Role::name);

  private static final long COMBINATION_BYTES = 160;
  private static final long BYTES_PER_ROLE = 16;

  private final Map<String, Slot> slots;
  private final Platforms platforms;
  private final Cache<Map<Held, Rights>> combinations = new Cache<>(ConcurrentHashMap::new);

  /** With no roles. */
  CompiledRoles(Platforms platforms) {
    this(Map.of(), platforms);
  }

  private CompiledRoles(Map<String, Slot> slots, Platforms platforms) {
    this.slots = slots;
    this.platforms = platforms;
  }

  /** For a later policy, which has these. */
  CompiledRoles next(Map<String, Role> roles, Platforms nextPlatforms) {
    var nextSlots = HashMap.<String, Slot>newHashMap(roles.size());
    roles.forEach(
        (name, role) -> {
          Slot known = slots.get(name);
          nextSlots.put(name, known != null && known.role.equals(role) ? known : new Slot(role));
        });
    boolean keepsPlatforms = platforms.own().equals(nextPlatforms.own());
    if (keepsPlatforms && nextSlots.equals(slots)) {
      return this;
    }
    var next = new CompiledRoles(nextSlots, nextPlatforms);
    if (keepsPlatforms) {
      combinations.get().forEach((held, rights) -> next.inherit(held, rights, this));
    }
    return next;
  }

  void compile(String role) {
    requireNonNull(slots.get(role)).compileUnlocked();
  }

  Rights rights(Set<String> roles, String platform) {
    Rights known = combinations.get().get(new Held(roles, platform));
    return known != null
        ? known
        : keep(new Held(Set.copyOf(roles), platform), combine(roles, platform));
  }

  private void inherit(Held held, Rights rights, CompiledRoles from) {
    for (String role : held.roles()) {
      if (!requireNonNull(from.slots.get(role)).equals(slots.get(role))) {
        return;
      }
    }
    keep(held, rights);
  }

  private Rights keep(Held held, Rights rights) {
    Rights other = combinations.get().putIfAbsent(held, rights);
    if (other != null) {
      return other;
    }
    combinations.grewBy(COMBINATION_BYTES + BYTES_PER_ROLE * held.roles().size());
    return rights;
  }

  private Rights combine(Set<String> roles, String platform) {
    List<Slot> held =
        roles.stream()
            .map(name -> requireNonNull(slots.get(name)))
            .sorted(Comparator.comparing(slot -> slot.role, HIGHEST_FIRST))
            .toList();
    return new Rights(
        held.stream().filter(it -> !it.role.onlyDenies()).map(Slot::compiled).toList(),
        held.stream()
            .filter(it -> it.role.hasVetoes())
            .flatMap(it -> it.vetoes().stream())
            .toList(),
        requireNonNull(platforms.get(platform)));
  }
}
