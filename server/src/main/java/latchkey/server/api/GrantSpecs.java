package latchkey.server.api;

import static latchkey.server.api.Specs.groups;
import static latchkey.server.api.Specs.listed;
import static latchkey.server.api.Specs.required;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Optional;
import latchkey.api.GrantSpec;
import latchkey.api.GrantSpec.OnRequestSpec;
import latchkey.model.Prefix;
import latchkey.model.Refused;
import latchkey.model.Settings;
import latchkey.model.policy.Conditions;
import latchkey.model.policy.Grant;
import latchkey.model.policy.OnRequest;
import latchkey.wire.Feature;
import org.jspecify.annotations.Nullable;

/** Turns grants from the API's form into the model's, and back. */
final class GrantSpecs {
  private static final long FIRST_MS = Instant.parse("2000-01-01T00:00:00Z").toEpochMilli();
  private static final long LAST_MS = Instant.parse("9999-12-31T23:59:59.999Z").toEpochMilli();

  private GrantSpecs() {}

  static Grant grant(GrantSpec spec, int level) {
    String name = required(spec.name(), "name");
    if (spec.principals() == null) {
      required(spec.principalGroups(), "principal_groups");
    }
    if (spec.devices() == null && spec.allDeviceGroups() == null) {
      required(spec.deviceGroups(), "device_groups");
    }
    var grant =
        new Grant(
            name,
            groups(spec.principalGroups(), "principal_groups"),
            groups(spec.deviceGroups(), "device_groups"),
            required(spec.role(), "role"),
            listed(spec.principals(), "principals"),
            narrowing(spec.devices(), "devices"),
            groups(narrowing(spec.allDeviceGroups(), "all_device_groups"), "all_device_groups"),
            new Conditions(
                narrowing(spec.fromAddresses(), "from_addresses").stream()
                    .map(Specs::prefix)
                    .toList(),
                timeMs(spec.from(), "from"),
                timeMs(spec.until(), "until")),
            Optional.ofNullable(spec.onRequest()).map(GrantSpecs::onRequest),
            Optional.empty(),
            Boolean.TRUE.equals(spec.emergency()));
    if (grant.emergency()) {
      IdentitySpecs.requireEmergencyAccess(level);
    }
    if (!grant.isPlain() && !Feature.CHANGE_WINDOWS.isOnAt(level)) {
      throw Refused.invalid(
          "Names and conditions in a grant need feature level 5. Run: latchkey upgrade");
    }
    return grant;
  }

  static GrantSpec of(Grant grant) {
    Conditions conditions = grant.conditions();
    return new GrantSpec(
        grant.name(),
        grant.principalGroups(),
        grant.deviceGroups(),
        grant.role(),
        unlessEmpty(grant.principals()),
        unlessEmpty(grant.devices()),
        unlessEmpty(grant.allDeviceGroups()),
        unlessEmpty(conditions.fromAddresses().stream().map(Prefix::toString).toList()),
        text(conditions.fromMs()),
        text(conditions.untilMs()),
        grant
            .onRequest()
            .map(
                it ->
                    new OnRequestSpec(
                        it.approvers(),
                        it.approverGroups(),
                        Settings.spellDuration(it.longestMs())))
            .orElse(null),
        grant.emergency() ? true : null);
  }

  /** 0 if none is given. */
  static long timeMs(@Nullable String text, String field) {
    if (text == null) {
      return 0;
    }
    try {
      OffsetDateTime time = OffsetDateTime.parse(text.replace(' ', 'T'));
      if (time.getYear() < 2000 || time.getYear() > 9999) {
        throw Refused.invalid("'" + field + "' must be in the years 2000 to 9999.");
      }
      return withinTheYears(time.toInstant().toEpochMilli());
    } catch (DateTimeParseException _) {
      throw Refused.invalid(
          "'%s' is a time with its offset, like 2027-03-01T22:00:00Z or 2027-03-01T22:00:00-05:00."
              .formatted(field));
    }
  }

  private static OnRequest onRequest(OnRequestSpec spec) {
    if (spec.approvers() == null && spec.approverGroups() == null) {
      throw Refused.invalid("'on_request' needs 'approvers' or 'approver_groups'.");
    }
    return new OnRequest(
        listed(spec.approvers(), "approvers"),
        groups(spec.approverGroups(), "approver_groups"),
        Settings.parseDuration(required(spec.longest(), "longest")).toMillis());
  }

  /** A list that a template has left empty must not pass for no limit at all. */
  static List<String> narrowing(@Nullable List<String> given, String field) {
    if (given != null && given.isEmpty()) {
      throw Refused.invalid("'" + field + "' is empty. Fill it in, or leave it out.");
    }
    return listed(given, field);
  }

  private static @Nullable List<String> unlessEmpty(List<String> list) {
    return list.isEmpty() ? null : list;
  }

  private static @Nullable String text(long timeMs) {
    return timeMs == 0 ? null : Instant.ofEpochMilli(withinTheYears(timeMs)).toString();
  }

  /** An export writes a time in UTC, where the first and last hours may be of another year. */
  private static long withinTheYears(long timeMs) {
    return Math.clamp(timeMs, FIRST_MS, LAST_MS);
  }
}
