package latchkey.cli.imports;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import latchkey.api.GrantSpec;
import latchkey.api.PrincipalSpec;
import latchkey.api.RoleSpec;
import latchkey.cli.imports.TacPlusConfig.Entry;
import latchkey.cli.imports.TacPlusConfig.Value;
import latchkey.model.Names;
import latchkey.model.Refused;
import org.jspecify.annotations.Nullable;

/**
 * Translates a {@code tac_plus.conf}. A user has one role, which holds all that it inherits: were
 * each of its groups a role, a parent's permit would undo a child's deny.
 */
public final class TacPlusImport {
  /** It stands for every name that the file does not have. */
  private static final String DEFAULT_USER = "DEFAULT";

  private static final DateTimeFormatter DAY =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .appendPattern("[MMMM][MMM] d uuuu")
          .toFormatter(Locale.US)
          .withResolverStyle(ResolverStyle.STRICT);

  private final TacPlusConfig config = new TacPlusConfig();
  private final Translation out = new Translation();
  private final Choices choices;

  private TacPlusImport(Choices choices) {
    this.choices = choices;
  }

  /** The files are the parts of one configuration. Throws {@link BadFileException}. */
  public static Translation of(List<Source> files, Choices choices) {
    return new TacPlusImport(choices).translate(files);
  }

  private Translation translate(List<Source> files) {
    for (Source file : files) {
      new TacPlusReader(new TacPlusWords(file.name(), file.text()), config, out).read();
    }
    var hosts = new TacPlusHosts(config, choices, out);
    config.groups.values().forEach(group -> addRole(group, hosts));
    Map<String, Long> spellings =
        config.users.keySet().stream().collect(groupingBy(Names::fold, counting()));
    for (Entry user : config.users.values()) {
      List<Entry> line = config.lineOf(user);
      Entry holder = user.hasOwnPolicy() || line.size() == 1 ? user : line.get(1);
      if (user.name.equals(DEFAULT_USER)) {
        addRole(user, hosts);
        out.gap(user.place, "Other users get nothing until they join " + labelOf(user) + ".");
      } else if (!isAName(user.name)) {
        out.gap(user.place, "This user is left out, since no principal can have such a name.");
      } else if (spellings.getOrDefault(Names.fold(user.name), 0L) > 1) {
        out.gap(user.place, "This user is left out, since another differs only in capitals.");
      } else {
        if (holder.equals(user)) {
          addRole(user, hosts);
        }
        out.principals.add(
            new PrincipalSpec(
                Names.fold(user.name),
                "engineer",
                List.of(labelOf(holder)),
                null,
                null,
                null,
                null,
                null,
                null));
      }
    }
    hosts.addDevices();
    return out;
  }

  /** The role, its grant and the group of its holders have one name. */
  private void addRole(Entry entry, TacPlusHosts hosts) {
    List<Entry> line = config.lineOf(entry);
    boolean permitsByDefault = config.inherited(entry, it -> it.permitsByDefault).orElse(false);
    List<Shell.Pair> exec = config.inherited(entry, it -> it.exec).orElse(null);
    Place program = config.inherited(entry, it -> it.program).orElse(null);
    if (program != null) {
      out.gap(program, "A program decides here, so these users get no role.");
      return;
    }
    if (exec == null && !permitsByDefault && line.stream().allMatch(it -> it.commands.isEmpty())) {
      return;
    }
    Shell shell = Shell.of(exec == null ? List.of() : exec, out);
    String devices = hosts.groupFor(config.inherited(entry, it -> it.acl).orElse(null));
    Value expires = config.inherited(entry, it -> it.expires).orElse(null);
    String until = expires == null ? null : endOf(expires);
    if (shell == null || devices == null || (expires != null && until == null)) {
      return;
    }
    String name = labelOf(entry);
    var rules = new TacPlusRules(out, hosts.allSendAnEnding()).of(line, permitsByDefault);
    out.roles.add(new RoleSpec(name, shell.privilege(), rules, shell.attributes(), true));
    out.grants.add(
        new GrantSpec(
            name,
            List.of(name),
            List.of(devices),
            name,
            null,
            null,
            null,
            null,
            null,
            until,
            null,
            null));
  }

  private @Nullable String endOf(Value expires) {
    try {
      LocalDate last = LocalDate.parse(expires.text().strip().replaceAll(" +", " "), DAY);
      if (last.isAfter(LocalDate.EPOCH) && last.getYear() < 9999) {
        return last.plusDays(1).atStartOfDay(ZoneOffset.UTC).toInstant().toString();
      }
    } catch (DateTimeParseException _) {
      // It is listed like a day that is out of range.
    }
    out.gap(expires.place(), "This is no day like May 23 2030, so these users get no role.");
    return null;
  }

  private String labelOf(Entry entry) {
    String kind = entry.kind.equals("user") ? "user-" : "";
    return out.label(entry.kind + " " + entry.name, choices.prefix() + "-" + kind + entry.name);
  }

  private static boolean isAName(String name) {
    try {
      return !Names.principal(name).isEmpty();
    } catch (Refused _) {
      return false;
    }
  }
}
