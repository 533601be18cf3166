package latchkey.server.api;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import latchkey.api.GrantSpec;
import latchkey.api.PlatformSpec;
import latchkey.api.RecordKind;
import latchkey.model.Names;
import latchkey.model.Prefix;
import latchkey.model.credentials.SshKey;
import latchkey.model.estate.Account;
import latchkey.model.estate.Device;
import latchkey.model.estate.Enrolment;
import latchkey.model.estate.Upstream;
import latchkey.model.platforms.PlatformProfile;
import latchkey.model.policy.AdminRight;
import latchkey.model.policy.Grant;
import latchkey.model.policy.Role;
import org.jspecify.annotations.Nullable;

/** The fields of one kind of record, as the API names and writes them. */
record Shape<T>(RecordKind kind, List<Field<T>> fields) {
  /** One field, besides the name. */
  sealed interface Field<T> {
    String name();

    Function<T, ?> value();
  }

  /**
   * Its value is fit for a request's JSON.
   *
   * @param rare it is a list, a map or a text that a whole record leaves out if it is empty
   */
  record Shown<T>(String name, Function<T, ?> value, boolean rare) implements Field<T> {
    Shown(String name, Function<T, ?> value) {
      this(name, value, false);
    }
  }

  /** The record as a request would give it, less its secrets. */
  Map<String, Object> shown(String name, T record) {
    var values = new LinkedHashMap<String, Object>();
    values.put("name", name);
    for (Field<T> field : fields) {
      if (field instanceof Shown && !isLeftOut(field, record)) {
        values.put(field.name(), field.value().apply(record));
      }
    }
    return values;
  }

  /** Whether the record lacks a secret or a rare field. */
  boolean isLeftOut(Field<T> field, T record) {
    return !(field instanceof Shown<T> shown && !shown.rare())
        && List.of(List.of(), Map.of(), "").contains(field.value().apply(record));
  }

  /** Its value is only ever compared. It is an empty list if the record has none. */
  record Secret<T>(String name, Function<T, List<?>> value) implements Field<T> {}

  static final Shape<Account> PRINCIPAL =
      new Shape<>(
          RecordKind.PRINCIPAL,
          List.of(
              new Shown<>("kind", account -> Names.fold(account.principal().kind().name())),
              new Shown<>("groups", account -> account.principal().groups()),
              new Shown<>("admin", account -> account.principal().admin()),
              new Shown<>(
                  "admin_rights",
                  account ->
                      account.principal().adminRights().stream().map(AdminRight::word).toList(),
                  true),
              new Shown<>("invite_groups", account -> account.principal().inviteGroups(), true),
              new Shown<>("sync_groups", account -> account.principal().syncGroups(), true),
              new Shown<>("aliases", account -> account.principal().aliases(), true),
              new Shown<>(
                  "emergency_keys",
                  account ->
                      account.principal().emergencyKeys().stream().map(SshKey::line).toList(),
                  true),
              new Shown<>(
                  "from_addresses",
                  account ->
                      account.principal().fromAddresses().stream().map(Prefix::toString).toList(),
                  true),
              new Shown<>("sso", IdentitySpecs::ssoOf, true),
              new Shown<>("synced", IdentitySpecs::syncedOf, true),
              new Secret<>(
                  "password_hash",
                  account -> account.enrolment().stream().map(Enrolment::passwordHash).toList()),
              new Secret<>(
                  "totp_secret",
                  account ->
                      account.enrolment().stream().map(Enrolment::sealedCodeSecret).toList()),
              new Secret<>("keys", Account::keys)));

  static final Shape<Device> DEVICE =
      new Shape<>(
          RecordKind.DEVICE,
          List.of(
              new Shown<>("address", device -> device.prefix().toString()),
              new Shown<>("platform", device -> device.platform().label()),
              new Shown<>("region", Device::region),
              new Shown<>("groups", Device::groups),
              new Secret<>("secret", device -> device.sealedSecrets().subList(0, 1)),
              new Secret<>(
                  "second_secret", device -> device.sealedSecrets().stream().skip(1).toList()),
              new Shown<>("require_message_authenticator", Device::requiresMessageAuthenticator),
              new Shown<>("disconnect_port", Device::disconnectPort),
              new Shown<>("no_fallback", Device::noFallback),
              new Shown<>(
                  "other_addresses",
                  device -> device.otherAddresses().stream().map(Prefix::toString).toList()),
              new Shown<>("upstream", Device::upstream, true)));

  static final Shape<Upstream> UPSTREAM =
      new Shape<>(
          RecordKind.UPSTREAM,
          List.of(
              new Shown<>("servers", it -> it.servers().stream().map(Object::toString).toList()),
              new Secret<>("secret", it -> it.sealedSecret().stream().toList()),
              new Shown<>("proxy_protocol", it -> it.sealedSecret().isEmpty()),
              new Shown<>(
                  "source_addresses",
                  it -> it.sourceAddresses().stream().map(Prefix::toString).toList(),
                  true)));

  static final Shape<Role> ROLE =
      new Shape<>(
          RecordKind.ROLE,
          List.of(
              new Shown<>("privilege", Role::privilege),
              new Shown<>(
                  "rules",
                  role ->
                      role.rules().stream()
                          .map(rule -> Map.of(rule.word(), rule.pattern()))
                          .toList()),
              new Shown<>(
                  "attributes",
                  role -> role.additions().stream().map(PlatformSpecs::of).toList(),
                  true),
              new Shown<>("verbatim", role -> role.verbatim() ? true : List.of(), true)));

  static final Shape<PlatformProfile> PLATFORM =
      new Shape<>(
          RecordKind.PLATFORM,
          List.of(
              ofPlatform("title", PlatformSpec::title),
              ofPlatform("known", PlatformSpec::known),
              ofPlatform("notes", PlatformSpec::notes),
              ofPlatform("line", PlatformSpec::line),
              ofPlatform("looks_up_before_login", PlatformSpec::looksUpBeforeLogin),
              ofPlatform("checks_are_advice", PlatformSpec::checksAreAdvice),
              ofPlatform("longest_user_name", PlatformSpec::longestUserName),
              ofPlatform("numbered_names", PlatformSpec::numberedNames),
              ofPlatform("services", PlatformSpec::services),
              ofPlatform("start_commands", PlatformSpec::startCommands),
              ofPlatform("stop_commands", PlatformSpec::stopCommands),
              ofPlatform("password_in_start", PlatformSpec::passwordInStart),
              ofPlatform("terminal_in_records", PlatformSpec::terminalInRecords),
              ofPlatform("grammar", PlatformSpec::grammar),
              ofPlatform("replies", PlatformSpec::replies),
              ofPlatform("junos_patterns", PlatformSpec::junosPatterns),
              ofPlatform("netconf_at_full_privilege", PlatformSpec::netconfAtFullPrivilege),
              ofPlatform("lowest_privilege", PlatformSpec::lowestPrivilege)));

  static final Shape<Grant> GRANT =
      new Shape<>(
          RecordKind.GRANT,
          List.of(
              new Shown<>("principal_groups", Grant::principalGroups),
              new Shown<>("device_groups", Grant::deviceGroups),
              new Shown<>("role", Grant::role),
              ofGrant("principals", GrantSpec::principals),
              ofGrant("devices", GrantSpec::devices),
              ofGrant("all_device_groups", GrantSpec::allDeviceGroups),
              ofGrant("from_addresses", GrantSpec::fromAddresses),
              ofGrant("from", GrantSpec::from),
              ofGrant("until", GrantSpec::until),
              ofGrant("on_request", GrantSpec::onRequest),
              ofGrant("emergency", GrantSpec::emergency)));

  private static Shown<Grant> ofGrant(String name, Function<GrantSpec, @Nullable Object> field) {
    return new Shown<>(
        name, grant -> requireNonNullElse(field.apply(GrantSpecs.of(grant)), List.of()), true);
  }

  private static Shown<PlatformProfile> ofPlatform(
      String name, Function<PlatformSpec, @Nullable Object> field) {
    return new Shown<>(name, profile -> requireNonNull(field.apply(PlatformSpecs.of(profile))));
  }
}
