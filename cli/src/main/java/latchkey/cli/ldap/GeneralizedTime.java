package latchkey.cli.ldap;

import static java.util.Objects.requireNonNullElse;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** RFC 4517 §3.3.13. The library reads neither the year 0 nor every form of fraction. */
final class GeneralizedTime {
  private static final Pattern FORM =
      Pattern.compile(
          "(?<date>\\d{8})(?<hour>\\d\\d)(?<minute>[0-5]\\d)?(?<second>[0-5]\\d|60)?"
              + "(?:[.,](?<fraction>\\d+))?(?<zone>Z|[+-]\\d\\d(?:\\d\\d)?)");

  private GeneralizedTime() {}

  /** Empty if the text is no time. */
  static Optional<Instant> parse(String text) {
    Matcher time = FORM.matcher(text);
    if (!time.matches()) {
      return Optional.empty();
    }
    long lastUnitMs =
        time.group("second") != null ? 1000 : time.group("minute") != null ? 60_000 : 3_600_000;
    try {
      return Optional.of(
          LocalDate.parse(time.group("date"), DateTimeFormatter.BASIC_ISO_DATE)
              .atTime(Integer.parseInt(part(time, "hour")), Integer.parseInt(part(time, "minute")))
              .toInstant(ZoneOffset.of(time.group("zone")))
              .plusSeconds(Integer.parseInt(part(time, "second")))
              .plusMillis((long) (lastUnitMs * Double.parseDouble("0." + part(time, "fraction")))));
    } catch (DateTimeException _) {
      return Optional.empty();
    }
  }

  private static String part(Matcher time, String name) {
    return requireNonNullElse(time.group(name), "0");
  }
}
