package latchkey.cli;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import latchkey.api.AuditQuery;
import latchkey.api.AuditReply;
import latchkey.model.Refused;
import latchkey.model.Settings;
import latchkey.server.decide.UpstreamGuard;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** {@code latchkey audit}. */
@Command(
    description = "Search the audit records of the whole cluster, in time order.",
    subcommands = {AuditCatCommand.class},
    footer = {
      "%nA time T is 2027-01-05T22:00:00Z, 2027-01-05T23:00+01:00, a day in UTC such as",
      "2027-01-05, or a time ago such as 12h.",
      "%nExits 0, or 4 if a region did not answer or has lost records. --would-deny exits 1",
      "if it found nothing to compare."
    })
final class AuditCommand implements Callable<Integer> {
  private static final int INCOMPLETE = 4;
  private static final Set<String> UNLISTED = Set.of("v", "time", "server", "event", "run", "seq");
  private static final Pattern NEEDS_NO_QUOTES = Pattern.compile("[\\w.:@+/-]+");

  static final class Time implements ITypeConverter<Instant> {
    @Override
    public Instant convert(String text) {
      try {
        if (!text.contains("-")) {
          return Instant.now().minus(Settings.parseDuration(text));
        }
        return text.contains("T")
            ? OffsetDateTime.parse(text).toInstant()
            : LocalDate.parse(text).atStartOfDay().toInstant(ZoneOffset.UTC);
      } catch (DateTimeException | Refused e) {
        throw new TypeConversionException(
            "give a time like 2027-01-05T22:00:00Z, 2027-01-05 or 12h");
      }
    }
  }

  @Option(
      names = "--would-deny",
      description = "Sum up where the policy differs from the verdicts of upstream servers.")
  private boolean wouldDeny;

  @Option(names = "--user", paramLabel = "NAME", description = "Only this principal's.")
  private @Nullable String user;

  @Option(names = "--device", paramLabel = "NAME", description = "Only this device's.")
  private @Nullable String device;

  @Option(names = "--event", paramLabel = "EVENT", description = "Only these, such as account.")
  private @Nullable String event;

  @Option(
      names = "--command",
      paramLabel = "PATTERN",
      description = "Only commands that contain this RE2 pattern, in any case.")
  private @Nullable String command;

  @Option(
      names = "--outcome",
      paramLabel = "OUTCOME",
      description = "Only these, such as rule. For every failure, give not_ok.")
  private @Nullable String outcome;

  @Option(names = "--since", paramLabel = "T", converter = Time.class, description = "From then.")
  private @Nullable Instant since;

  @Option(names = "--until", paramLabel = "T", converter = Time.class, description = "Before then.")
  private @Nullable Instant until;

  @Option(names = "--csv", description = "Print CSV that is safe to open in a spreadsheet.")
  private boolean csv;

  @Mixin private final ClusterOptions cluster = new ClusterOptions();
  @Mixin private final Output output = new Output();

  @Override
  public Integer call() throws IOException {
    if (csv && output.isJson()) {
      throw Refused.invalid("Give --csv or --json, not both.");
    }
    var ascii = JsonMapper.builder().enable(JsonWriteFeature.ESCAPE_NON_ASCII).build();
    var query = new AuditQuery(user, device, wantedEvent(), since, until, command, outcome);
    var differences = new WouldDeny();
    var unanswered = new TreeSet<String>();
    var gaps = new ArrayList<AuditReply.Gap>();
    boolean any = false;
    try (Connection connection = cluster.connect()) {
      String credential = connection.credential();
      String next = null;
      do {
        AuditReply page =
            Connection.await(
                connection.client().audit(credential, query, next, AuditQuery.MAX_LIMIT));
        var text = new StringBuilder();
        if (csv && next == null) {
          Terminal.draw(AuditCsv.BYTE_ORDER_MARK);
          text.append(AuditCsv.header());
        }
        for (JsonNode record : page.records()) {
          if (wouldDeny) {
            differences.add(record);
          } else if (csv) {
            text.append(AuditCsv.row(record));
          } else {
            text.append(output.isJson() ? ascii.writeValueAsString(record) : line(record, ascii));
            text.append('\n');
          }
          any = true;
        }
        unanswered.addAll(page.unanswered());
        gaps.addAll(requireNonNullElse(page.gaps(), List.of()));
        next = output.print(text) ? page.next() : null;
      } while (next != null);
    }
    if (wouldDeny && any) {
      output.report(differences.report(), differences.text());
    } else if (wouldDeny) {
      output.warn(
          "Nothing was compared: no request that fits went to an upstream. Only devices with an 'upstream' give such records.");
    } else if (!any && !csv && !output.isJson()) {
      output.warn("No records found.");
    }
    for (AuditReply.Gap gap : gaps) {
      String from = gap.since() == null ? "before" : gap.since() + " to";
      output.warn("%s has lost records from %s %s.".formatted(gap.region(), from, gap.until()));
      unanswered.remove(gap.region());
    }
    unanswered.forEach(
        region -> output.warn(region + " did not answer, so its records may be missing."));
    if (!unanswered.isEmpty() || !gaps.isEmpty()) {
      return INCOMPLETE;
    }
    return wouldDeny && !any ? 1 : 0;
  }

  private @Nullable String wantedEvent() {
    if (wouldDeny && (event != null || csv)) {
      throw Refused.invalid("--would-deny takes neither --event nor --csv.");
    }
    return wouldDeny ? UpstreamGuard.EVENT : event;
  }

  private static String line(JsonNode record, JsonMapper ascii) {
    var words = new StringJoiner(" ");
    for (String name : new String[] {"time", "server", "event"}) {
      words.add(word(record.path(name), ascii));
    }
    record.forEachEntry(
        (name, value) -> {
          if (!UNLISTED.contains(name)) {
            words.add(name + "=" + word(value, ascii));
          }
        });
    return words.toString();
  }

  /** A user's text is quoted, so that it cannot pose as another field or steer the terminal. */
  private static String word(JsonNode value, JsonMapper ascii) {
    return value.isString() && NEEDS_NO_QUOTES.matcher(value.asString()).matches()
        ? value.asString()
        : ascii.writeValueAsString(value);
  }
}
