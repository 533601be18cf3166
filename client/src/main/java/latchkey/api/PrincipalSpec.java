package latchkey.api;

import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import latchkey.model.credentials.JobKey;
import latchkey.model.credentials.ServicePassword;
import org.jspecify.annotations.Nullable;

/**
 * An engineer, a job or a service. A password, code secret, key list, {@code sso}, {@code synced}
 * or list of aliases or of emergency keys that is left out stays as it is.
 *
 * @param kind {@code engineer}, {@code job} or {@code service}
 * @param passwordHash Argon2id, as a PHC string
 * @param totpSecret base32
 * @param adminRights any of read, revoke, unlock, invite, inventory, sync and extend
 * @param inviteGroups it may invite engineers who have the grants of these groups
 * @param aliases other names that an upstream takes for the same person
 * @param emergencyKeys OpenSSH public keys, as in {@code authorized_keys}
 * @param fromAddresses where its keys or passwords work from
 */
public record PrincipalSpec(
    String name,
    String kind,
    @Nullable List<String> groups,
    @Nullable Boolean admin,
    @Nullable String passwordHash,
    @Nullable String totpSecret,
    @Nullable List<Key> keys,
    @Nullable List<String> adminRights,
    @Nullable List<String> inviteGroups,
    @Nullable List<String> syncGroups,
    @Nullable Identity sso,
    @Nullable Keeper synced,
    @Nullable List<String> aliases,
    @Nullable List<String> emergencyKeys,
    @Nullable List<String> fromAddresses) {
  /** Who the engineer is at the company's provider. With neither field, nobody. */
  public record Identity(@Nullable String issuer, @Nullable String subject) {}

  /** The job whose sync keeps the engineer, and the person's id there. With neither field, none. */
  public record Keeper(@Nullable String by, @Nullable String id) {}

  /** With nothing of the company's provider or directory. */
  public PrincipalSpec(
      String name,
      String kind,
      @Nullable List<String> groups,
      @Nullable Boolean admin,
      @Nullable String passwordHash,
      @Nullable String totpSecret,
      @Nullable List<Key> keys,
      @Nullable List<String> adminRights,
      @Nullable List<String> inviteGroups) {
    this(
        name,
        kind,
        groups,
        admin,
        passwordHash,
        totpSecret,
        keys,
        adminRights,
        inviteGroups,
        null,
        null,
        null,
        null,
        null,
        null);
  }

  /**
   * A job's key, or a service's password.
   *
   * @param id {@code key:<16 hex digits>:<principal>}
   * @param hash the key's hash, in hex
   * @param expires a time as in RFC 3339. It cannot change, and may be left out once it is stored
   */
  public record Key(String id, String hash, @Nullable String expires) {
    public Key(String id, String hash) {
      this(id, hash, null);
    }

    public static Key of(JobKey key) {
      return new Key(key.subject().id(), HexFormat.of().formatHex(key.stored().hash().array()));
    }

    public static Key of(ServicePassword password) {
      return new Key(
          password.subject().id(), HexFormat.of().formatHex(password.stored().hash().array()));
    }

    public Key expiringAt(Instant time) {
      return new Key(id, hash, time.toString());
    }
  }

  public static PrincipalSpec engineer(
      String name, List<String> groups, String passwordHash, String totpSecret) {
    return new PrincipalSpec(
        name, "engineer", groups, null, passwordHash, totpSecret, null, null, null);
  }

  public static PrincipalSpec job(String name, List<String> groups, List<Key> keys) {
    return new PrincipalSpec(name, "job", groups, null, null, null, keys, null, null);
  }

  public PrincipalSpec withEmergencyAccess(List<String> sshKeys, List<String> rights) {
    return new PrincipalSpec(
        name,
        kind,
        groups,
        admin,
        passwordHash,
        totpSecret,
        keys,
        rights,
        inviteGroups,
        syncGroups,
        sso,
        synced,
        aliases,
        sshKeys,
        fromAddresses);
  }

  public static PrincipalSpec service(
      String name, List<String> groups, List<Key> passwords, List<String> from) {
    return new PrincipalSpec(
        name, "service", groups, null, null, null, passwords, null, null, null, null, null, null,
        null, from);
  }

  @Override
  public String toString() {
    return "PrincipalSpec[" + name + "]";
  }
}
