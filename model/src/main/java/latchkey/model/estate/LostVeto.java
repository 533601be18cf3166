package latchkey.model.estate;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import latchkey.model.Digest;
import latchkey.model.policy.Grant;
import latchkey.model.policy.Role;
import latchkey.wire.Codec;
import latchkey.wire.Feature;
import latchkey.wire.Since;

/**
 * The {@code deny_always} rules of a grant that a restore lacks or removes, as a role and a grant
 * of their own. Those can only take away, so adding them needs no admin.
 */
@Since(7)
public record LostVeto(Role role, Grant grant) {
  private static final String PREFIX = "restored-";
  private static final Codec<LostVeto> CODEC = Codec.of(LostVeto.class);

  /** Stands for a role whose rules cannot be read. */
  public static final Role ANY_RULES = new Role(PREFIX, 0, List.of(Role.Rule.veto(".*")));

  public LostVeto {
    if (!role.onlyDenies()
        || !role.vetoes().equals(role.rules())
        || !role.name().startsWith(PREFIX)
        || !grant.name().equals(role.name())
        || !grant.role().equals(role.name())) {
      throw new IllegalArgumentException("a lost veto can only deny");
    }
  }

  /** Its name follows from what it denies to whom. Empty if the grant brings no veto into force. */
  public static Optional<LostVeto> of(Grant grant, Role role) {
    if (!role.hasVetoes() || grant.onRequest().isPresent() || grant.lacksApproval()) {
      return Optional.empty();
    }
    byte[] unnamed = CODEC.encode(named(PREFIX, grant, role), Feature.DENY_ALWAYS.level());
    return Optional.of(named(PREFIX + "%016x".formatted(Digest.of(unnamed).high()), grant, role));
  }

  /** Those of the estate's grants that have such a name. */
  public static Stream<LostVeto> in(Estate estate, Predicate<String> grants) {
    return estate.policy().grants().values().stream()
        .filter(it -> grants.test(it.name()))
        .flatMap(it -> of(it, requireNonNull(estate.policy().roles().get(it.role()))).stream());
  }

  /**
   * What must be added for these to hold, and for the removal of those grants to lift no veto.
   * Whatever a grant that stays already denies is left out.
   */
  public static List<LostVeto> needed(List<LostVeto> lost, Set<String> removed, Estate estate) {
    var needed = new LinkedHashSet<>(lost);
    in(estate, removed::contains).forEach(needed::add);
    if (!needed.isEmpty()) {
      in(estate, it -> !removed.contains(it)).forEach(needed::remove);
    }
    return List.copyOf(needed);
  }

  public List<Edit> edits() {
    return List.of(new Edit.PutRole(role), new Edit.PutGrant(grant));
  }

  /** In words for an operator. */
  public String step() {
    return "keep deny_always rules in grant:" + grant.name();
  }

  private static LostVeto named(String name, Grant grant, Role role) {
    return new LostVeto(
        new Role(name, 0, role.vetoes(), List.of(), role.verbatim()),
        new Grant(
            name,
            grant.principalGroups(),
            grant.deviceGroups(),
            name,
            grant.principals(),
            grant.devices(),
            grant.allDeviceGroups(),
            grant.conditions(),
            Optional.empty(),
            Optional.empty(),
            grant.emergency()));
  }
}
