package latchkey.server.api;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import latchkey.api.PrincipalSpec;
import latchkey.model.Names;
import latchkey.model.Refused;
import latchkey.model.credentials.SshKey;
import latchkey.model.credentials.SsoIdentity;
import latchkey.model.estate.Account;
import latchkey.model.estate.Principal;
import latchkey.model.estate.Synced;
import latchkey.wire.Feature;
import org.jspecify.annotations.Nullable;

/** An engineer's {@code sso} and {@code synced}, as the API reads and writes them. */
final class IdentitySpecs {
  private IdentitySpecs() {}

  /** The stored one, unless the record gives another or an empty one. */
  static Optional<SsoIdentity> sso(
      PrincipalSpec.@Nullable Identity given, Optional<Principal> stored) {
    if (given == null) {
      return stored.flatMap(Principal::sso);
    }
    return given.issuer() == null && given.subject() == null
        ? Optional.empty()
        : Optional.of(
            new SsoIdentity(
                Specs.required(given.issuer(), "issuer"),
                Specs.required(given.subject(), "subject")));
  }

  /** The same. A file that hands an engineer over may be applied again, and loses no id by that. */
  static Optional<Synced> synced(PrincipalSpec.@Nullable Keeper given, Optional<Principal> stored) {
    Optional<Synced> old = stored.flatMap(Principal::synced);
    if (given == null) {
      return old;
    }
    if (given.by() == null && given.id() == null) {
      return Optional.empty();
    }
    String by = Names.principal(Specs.required(given.by(), "by"));
    return Optional.of(
        new Synced(
            by,
            requireNonNullElse(
                given.id(), old.filter(it -> it.by().equals(by)).map(Synced::id).orElse(""))));
  }

  /** The stored ones, unless the record has a list. */
  static List<String> aliases(@Nullable List<String> given, Optional<Principal> stored, int level) {
    if (given == null) {
      return stored.map(Principal::aliases).orElse(List.of());
    } else if (!given.isEmpty() && !Feature.ALIASES.isOnAt(level)) {
      throw Refused.invalid("'aliases' needs feature level 7. Run: latchkey upgrade");
    }
    return given.stream().map(it -> Specs.required(it, "aliases")).toList();
  }

  /** The same. */
  static List<SshKey> emergencyKeys(@Nullable List<String> given, Optional<Principal> stored) {
    return given == null
        ? stored.map(Principal::emergencyKeys).orElse(List.of())
        : Specs.listed(given, "emergency_keys").stream().map(SshKey::parse).distinct().toList();
  }

  static void requireEmergencyAccess(int level) {
    if (!Feature.EMERGENCY_ACCESS.isOnAt(level)) {
      throw Refused.invalid("Emergency access needs feature level 7. Run: latchkey upgrade");
    }
  }

  static Object ssoOf(Account account) {
    return account
        .principal()
        .sso()
        .map(it -> inOrder("issuer", it.issuer(), "subject", it.subject()))
        .orElse(Map.of());
  }

  static Object syncedOf(Account account) {
    return account
        .principal()
        .synced()
        .map(it -> inOrder("by", it.by(), "id", it.id()))
        .orElse(Map.of());
  }

  static void requireLevel(int level) {
    if (!Feature.COMPANY_IDENTITIES.isOnAt(level)) {
      throw Refused.invalid("Single sign-on and syncs need feature level 5. Run: latchkey upgrade");
    }
  }

  private static Map<String, String> inOrder(String key, String value, String key2, String value2) {
    return new TreeMap<>(Map.of(key, value, key2, value2));
  }
}
