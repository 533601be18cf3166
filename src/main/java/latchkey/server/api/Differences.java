package latchkey.server.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import latchkey.api.Diff;
import latchkey.api.RecordKind;
import latchkey.model.Account;
import latchkey.model.Device;
import latchkey.model.Enrolment;
import latchkey.model.Estate;
import latchkey.model.Grant;
import latchkey.model.Role;
import org.jspecify.annotations.Nullable;

/** Compares records of two estates, by the field names of the API. */
final class Differences {
  private static final int MOST_LISTED_PER_ACTION = 1000;

  private record Field<T>(String name, Function<T, Object> value) {}

  private static final List<Field<Account>> PRINCIPAL =
      List.of(
          new Field<>("kind", account -> account.principal().kind()),
          new Field<>("groups", account -> account.principal().groups()),
          new Field<>("admin", account -> account.principal().admin()),
          new Field<>("password_hash", account -> account.enrolment().map(Enrolment::passwordHash)),
          new Field<>(
              "totp_secret", account -> account.enrolment().map(Enrolment::sealedCodeSecret)),
          new Field<>("keys", Account::keys));
  private static final List<Field<Device>> DEVICE =
      List.of(
          new Field<>("address", Device::prefix),
          new Field<>("platform", Device::platform),
          new Field<>("region", Device::region),
          new Field<>("groups", Device::groups),
          new Field<>("secret", device -> device.sealedSecrets().getFirst()),
          new Field<>("second_secret", device -> device.sealedSecrets().stream().skip(1).toList()),
          new Field<>("require_message_authenticator", Device::requiresMessageAuthenticator),
          new Field<>("disconnect_port", Device::disconnectPort),
          new Field<>("no_fallback", Device::noFallback));
  private static final List<Field<Role>> ROLE =
      List.of(new Field<>("privilege", Role::privilege), new Field<>("rules", Role::rules));
  private static final List<Field<Grant>> GRANT =
      List.of(
          new Field<>("principal_groups", Grant::principalGroups),
          new Field<>("device_groups", Grant::deviceGroups),
          new Field<>("role", Grant::role));

  private final Function<RecordKind, Set<String>> names;
  private final List<Diff.Entry> entries = new ArrayList<>();
  private int added;
  private int changed;
  private int removed;
  private int unchanged;

  private Differences(Function<RecordKind, Set<String>> names) {
    this.names = names;
  }

  /** How the records with these names differ. */
  static Diff between(
      Estate before, Estate after, Function<RecordKind, Set<String>> names, List<String> warnings) {
    var all = new Differences(names);
    all.compare(RecordKind.PRINCIPAL, before.accounts()::get, after.accounts()::get, PRINCIPAL);
    all.compare(RecordKind.ROLE, before.policy().roles()::get, after.policy().roles()::get, ROLE);
    all.compare(
        RecordKind.GRANT, before.policy().grants()::get, after.policy().grants()::get, GRANT);
    all.compare(RecordKind.DEVICE, before.devices()::get, after.devices()::get, DEVICE);
    return new Diff(all.added, all.changed, all.removed, all.unchanged, all.entries, warnings);
  }

  private <T> void compare(
      RecordKind kind,
      Function<String, @Nullable T> before,
      Function<String, @Nullable T> after,
      List<Field<T>> fields) {
    for (String name : names.apply(kind)) {
      T old = before.apply(name);
      T now = after.apply(name);
      if (Objects.equals(old, now)) {
        unchanged++;
      } else if (old == null) {
        list(++added, new Diff.Entry("add", kind.word(), name, List.of()));
      } else if (now == null) {
        list(++removed, new Diff.Entry("remove", kind.word(), name, List.of()));
      } else {
        List<String> differing =
            fields.stream()
                .filter(field -> !field.value().apply(old).equals(field.value().apply(now)))
                .map(Field::name)
                .toList();
        list(++changed, new Diff.Entry("change", kind.word(), name, differing));
      }
    }
  }

  private void list(int countSoFar, Diff.Entry entry) {
    if (countSoFar <= MOST_LISTED_PER_ACTION) {
      entries.add(entry);
    }
  }
}
