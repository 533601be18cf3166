package latchkey.cli.imports;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import latchkey.api.RoleSpec;
import latchkey.cli.imports.CsvTable.Row;
import latchkey.cli.imports.IseCommandSet.Line;

/**
 * Translates what ISE exports: tables, the JSON of its API, and Terraform for that API. Each
 * command set and each profile becomes a role, so that a user can hold several as in ISE.
 */
public final class IseImport {
  private static final String GRANT = "(?:PERMIT|DENY[_ -]?ALWAYS|DENY)";
  private static final Pattern BETWEEN_LINES =
      Pattern.compile("(?i)[;|,#\\n]\\s*(?=" + GRANT + "[: ])");
  private static final Pattern LINE =
      Pattern.compile("(?i)(" + GRANT + ")(?::([^:]+)(?::(.*?))?| (\\S+)(?: (.*?))?);?");

  /** Another separator would make the next line, which may be a deny, part of the arguments. */
  private static final Pattern A_FURTHER_LINE = Pattern.compile("(?i).+" + GRANT + "\\s*:.*");

  private static final String EVERY_RECORDS =
      "id|name|description|link|label|dependson|provider|lifecycle";

  private final Translation out = new Translation();
  private final Choices choices;
  private final IseDevices devices;
  private final Set<String> roles = new HashSet<>();

  private IseImport(Choices choices) {
    this.choices = choices;
    devices = new IseDevices(choices, out);
  }

  /** Throws {@link BadFileException}. */
  public static Translation of(List<Source> files, Choices choices) {
    var all = new IseImport(choices);
    files.forEach(all::read);
    all.devices.done();
    return all.out;
  }

  private void read(Source file) {
    String name = file.name().toLowerCase(Locale.ROOT);
    if (name.endsWith(".tf")) {
      TerraformReader.read(file).forEach(this::readBlock);
    } else if (name.endsWith(".json")) {
      Tree.ofJson(file).forEach(this::readJson);
    } else {
      readTable(file);
    }
  }

  private void readTable(Source file) {
    CsvTable table = CsvTable.in(file);
    if (table == null) {
      throw new Place(file.name(), 1)
          .fault("No header has a Name column. Give ISE's CSV, or a .json or .tf file of its API.");
    }
    if (table.column("ipaddress") >= 0) {
      devices.readDevices(table);
    } else if (table.column("isroot") >= 0) {
      devices.readGroups(table);
    } else if (table.column("command(s|list).*") >= 0 && table.columns("grant|arg.*").isEmpty()) {
      int name = table.column("name");
      int rest = table.column("(permit|.*unmatched).*");
      int commands = table.column("command(s|list).*");
      table.forEachRow(
          row ->
              add(
                  new IseCommandSet(
                      row.place(),
                      row.cell(name),
                      flag(row.place(), row.cell(rest)),
                      lines(row, commands))));
    } else {
      throw table.place().fault("This is no header of ISE's devices, groups or command sets.");
    }
  }

  private static List<Line> lines(Row row, int column) {
    var lines = new ArrayList<Line>();
    for (String text :
        BETWEEN_LINES.splitAsStream(row.cell(column)).filter(it -> !it.isBlank()).toList()) {
      Matcher line = LINE.matcher(text.strip());
      if (!line.matches() || A_FURTHER_LINE.matcher(text.strip()).matches()) {
        throw row.place().fault("Expected commands such as PERMIT:show:version;DENY:reload:");
      }
      int command = line.group(2) == null ? 4 : 2;
      String arguments = line.group(command + 1);
      lines.add(
          new Line(
              row.place(), line.group(1), line.group(command), arguments == null ? "" : arguments));
    }
    return lines;
  }

  private void readJson(Tree tree) {
    if ((tree.key().startsWith("tacacscommandset") && tree.has("name"))
        || tree.has("permitunmatched")
        || tree.has("commands")) {
      translating(tree, () -> addCommandSet(tree));
    } else if ((tree.key().startsWith("tacacsprofile") && tree.has("name"))
        || tree.has("sessionattributes")) {
      translating(tree, () -> addProfile(tree));
    } else if (tree.has("name")) {
      out.gap(tree.place(), "This is left out, since it is no whole command set or profile.");
    } else {
      tree.children().forEach(this::readJson);
    }
  }

  private void readBlock(Tree block) {
    String type = block.all("label").findFirst().map(Tree::text).orElse("");
    Tree fields = block.all("parameters").findFirst().orElse(block);
    if (List.of("terraform", "provider", "variable", "output").contains(block.key())) {
      return;
    }
    translating(
        block,
        () -> {
          switch (block.key().equals("resource") ? type.replaceFirst("^(cisco)?ise_", "") : "") {
            case "tacacs_command_set", "tacacs_command_sets" ->
                addCommandSet(written(block, fields));
            case "tacacs_profile" -> addProfile(written(block, fields));
            case "network_device_group" ->
                devices.declareGroup(block.place(), fields.text("name", ""));
            default -> throw new UntranslatableException("it defines no command set or profile");
          }
        });
  }

  /** A line that is worked out may be a deny. */
  private static Tree written(Tree block, Tree fields) {
    if (block.has("count") || block.has("foreach") || isComputed(fields)) {
      throw new UntranslatableException("only Terraform can work it out");
    }
    return fields;
  }

  private static boolean isComputed(Tree tree) {
    return !List.of("dependson", "provider", "description", "lifecycle").contains(tree.key())
        && (List.of(TerraformReader.COMPUTED, "dynamic").contains(tree.key())
            || tree.children().stream().anyMatch(IseImport::isComputed));
  }

  private void translating(Tree tree, Runnable work) {
    try {
      work.run();
    } catch (UntranslatableException e) {
      out.gap(tree.place(), "This is left out, since " + e.getMessage() + ".");
    }
  }

  private void addCommandSet(Tree set) {
    List<Line> lines =
        set.withOnly(EVERY_RECORDS + "|permitunmatched|commands")
            .items("commands", "commandlist")
            .map(it -> it.withOnly("grant|command|arguments"))
            .map(
                it ->
                    new Line(
                        it.place(),
                        it.text("grant", ""),
                        it.text("command", ""),
                        it.text("arguments", "")))
            .toList();
    boolean rest = flag(set.place(), set.text("permitunmatched", ""));
    add(new IseCommandSet(set.place(), set.text("name", ""), rest, lines));
  }

  private void add(IseCommandSet set) {
    out.roles.add(set.role(labelOf(set.place(), "", set.name()), out));
  }

  private void addProfile(Tree profile) {
    List<Shell.Pair> pairs =
        profile
            .withOnly(EVERY_RECORDS + "|sessionattributes")
            .items("sessionattributes", "sessionattributelist")
            .map(
                it ->
                    new Shell.Pair(
                        it.place(),
                        it.text("name", ""),
                        it.text("value", ""),
                        it.text("type", "").equalsIgnoreCase("optional")))
            .toList();
    String name = profile.text("name", "");
    if (name.equalsIgnoreCase("Deny All Shell Profile")) {
      throw new UntranslatableException("whoever has no role is denied anyway");
    }
    Shell shell = Shell.of(pairs, out);
    if (shell != null) {
      String label = labelOf(profile.place(), "profile-", name);
      out.roles.add(new RoleSpec(label, shell.privilege(), List.of(), shell.attributes(), null));
    }
  }

  private String labelOf(Place place, String kind, String name) {
    if (name.isBlank() || !roles.add(kind + ":" + name)) {
      throw place.fault("This has no name, or that of another.");
    }
    out.gap(place, "Policy sets are not imported, so this role needs a grant.");
    return out.label("role " + kind + ":" + name, choices.prefix() + "-" + kind + name);
  }

  private static boolean flag(Place place, String text) {
    if (!text.matches("(?i)|true|false")) {
      throw place.fault("Whether other commands are permitted is true or false.");
    }
    return text.equalsIgnoreCase("true");
  }
}
