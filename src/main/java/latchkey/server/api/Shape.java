package latchkey.server.api;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import latchkey.api.RecordKind;
import latchkey.model.Account;
import latchkey.model.Device;
import latchkey.model.Enrolment;
import latchkey.model.Grant;
import latchkey.model.Names;
import latchkey.model.Prefix;
import latchkey.model.Role;

/** The fields of one kind of record, as the API names and writes them. */
record Shape<T>(RecordKind kind, List<Field<T>> fields) {
  /** One field, besides the name. */
  sealed interface Field<T> {
    String name();

    Function<T, ?> value();
  }

  /** Its value is fit for a request's JSON. */
  record Shown<T>(String name, Function<T, ?> value) implements Field<T> {}

  /** Its value is only ever compared. It is an empty list if the record has none. */
  record Secret<T>(String name, Function<T, List<?>> value) implements Field<T> {}

  static final Shape<Account> PRINCIPAL =
      new Shape<>(
          RecordKind.PRINCIPAL,
          List.of(
              new Shown<>("kind", account -> Names.fold(account.principal().kind().name())),
              new Shown<>("groups", account -> account.principal().groups()),
              new Shown<>("admin", account -> account.principal().admin()),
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
                  device -> device.otherAddresses().stream().map(Prefix::toString).toList())));

  static final Shape<Role> ROLE =
      new Shape<>(
          RecordKind.ROLE,
          List.of(
              new Shown<>("privilege", Role::privilege),
              new Shown<>(
                  "rules",
                  role ->
                      role.rules().stream()
                          .map(rule -> Map.of(rule.permit() ? "permit" : "deny", rule.pattern()))
                          .toList())));

  static final Shape<Grant> GRANT =
      new Shape<>(
          RecordKind.GRANT,
          List.of(
              new Shown<>("principal_groups", Grant::principalGroups),
              new Shown<>("device_groups", Grant::deviceGroups),
              new Shown<>("role", Grant::role)));
}
