package latchkey.cli.imports;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.partitioningBy;
import static latchkey.cli.imports.Regex.either;
import static latchkey.cli.imports.Regex.literal;
import static latchkey.cli.imports.Regex.sequence;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Supplier;
import latchkey.api.RoleSpec;
import latchkey.cli.imports.RuleList.Effect;
import latchkey.cli.imports.TacPlusConfig.Command;
import latchkey.cli.imports.TacPlusConfig.Entry;
import latchkey.cli.imports.TacPlusConfig.Match;

/**
 * Turns {@code cmd} blocks into rules. tac_plus searches a command's arguments, which most devices
 * end with {@code <cr>}. A rule matches a whole command, which has no such ending.
 *
 * @param allSendAnEnding whether every device is known to send it. Otherwise a permit must hold
 *     both with and without it. A deny always holds either way
 */
record TacPlusRules(Translation out, boolean allSendAnEnding) {
  private static final String ENDING = "<cr>";

  /** {@code line} is an entry and its groups. The nearest block for a command hides the others. */
  List<RoleSpec.Rule> of(List<Entry> line, boolean permitsByDefault) {
    var commands = new LinkedHashMap<String, Command>();
    line.forEach(entry -> entry.commands.forEach(commands::putIfAbsent));
    var rules = new RuleList(out, "");
    var names = commands.keySet().stream().collect(partitioningBy(it -> it.matches("[^ ]+")));
    names
        .getOrDefault(false, List.of())
        .forEach(it -> addDenies(it, requireNonNull(commands.get(it)), rules));
    names
        .getOrDefault(true, List.of())
        .forEach(it -> add(it, requireNonNull(commands.get(it)), rules, permitsByDefault));
    return rules.done(line.getFirst().place, permitsByDefault);
  }

  /** tac_plus uses such a block only for the few devices that send a whole line as its name. */
  private void addDenies(String name, Command command, RuleList rules) {
    out.gap(command.place(), "A command's name is one word, so only this block's denies are kept.");
    if (name.isBlank()) {
      return;
    }
    Supplier<Regex> named = () -> literal(name.strip().replaceAll(" +", " "));
    List<Match> denies = command.matches().stream().filter(it -> !it.permit()).toList();
    denies.forEach(it -> rules.add(it.place(), Effect.DENY, named, () -> rest(it)));
    if (denies.size() == command.matches().size()) {
      rules.add(command.place(), Effect.DENY, named, RuleList::anyArguments);
    }
  }

  private void add(String name, Command command, RuleList rules, boolean permitsByDefault) {
    Supplier<Regex> named = () -> literal(name);
    for (Match match : command.matches()) {
      rules.add(
          match.place(), match.permit() ? Effect.PERMIT : Effect.DENY, named, () -> rest(match));
      if (match.pattern().equals(".*")) {
        return;
      }
    }
    if (permitsByDefault) {
      rules.add(command.place(), Effect.DENY, named, RuleList::anyArguments);
    }
  }

  private Regex rest(Match match) {
    if (match.pattern().contains("\\d")) {
      out.gap(match.place(), "As in tac_plus, \\d here is the letter d, and not a digit.");
    }
    Regex pattern = RegexReader.read(match.pattern(), RegexReader.Dialect.GNU);
    Regex found = Rewriting.found(pattern);
    Regex ended = Rewriting.before(" " + ENDING, found);
    boolean bare = Rewriting.matches(found, ENDING);
    if (!match.permit()) {
      if (!pattern.has(Regex.Anchor.END)) {
        return arguments(ended, bare);
      }
      out.gap(match.place(), "This deny holds with or without <cr>, which some devices leave out.");
      return arguments(either(found, ended), bare || found.isOptional());
    }
    if (allSendAnEnding) {
      if (ended.equals(Regex.NEVER) && !bare) {
        out.gap(match.place(), "This never matches, since devices end the arguments with <cr>.");
      }
      return arguments(withoutAnInnerEnding(ended), bare);
    }
    if (!ended.equals(found) || bare != found.isOptional()) {
      out.gap(match.place(), "Not every device ends a command with <cr>, so this may deny more.");
    }
    // What is found away from the end is found whatever follows.
    Regex sure = pattern.withLeaves(it -> it.equals(Regex.Anchor.END) ? Regex.NEVER : it);
    Regex always = Rewriting.found(sure);
    return arguments(always, always.isOptional());
  }

  /** Only the device's own ending is meant, and the rule is easier to read without a typed one. */
  private static Regex withoutAnInnerEnding(Regex pattern) {
    return either(
        pattern.alternatives().stream().filter(it -> !Re2Text.of(it).contains(ENDING)).toList());
  }

  private static Regex arguments(Regex some, boolean orNone) {
    return Regex.repeat(sequence(literal(" "), some), orNone ? 0 : 1, 1);
  }
}
