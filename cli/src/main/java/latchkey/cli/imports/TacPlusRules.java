package latchkey.cli.imports;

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
 *     both with and without it, and a deny either way
 */
record TacPlusRules(Translation out, boolean allSendAnEnding) {
  private static final String ENDING = "<cr>";

  /** {@code line} is an entry and its groups. The nearest block for a command hides the others. */
  List<RoleSpec.Rule> of(List<Entry> line, boolean permitsByDefault) {
    var commands = new LinkedHashMap<String, Command>();
    line.forEach(entry -> entry.commands.forEach(commands::putIfAbsent));
    var rules = new RuleList(out, "");
    commands.forEach((name, command) -> add(name, command, rules, permitsByDefault));
    return rules.done(line.getFirst().place, permitsByDefault);
  }

  private void add(String name, Command command, RuleList rules, boolean permitsByDefault) {
    if (name.isEmpty() || name.contains(" ")) {
      out.gap(command.place(), "This block is left out, since a command's name is one word.");
      return;
    }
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
    if (allSendAnEnding) {
      if (ended.equals(Regex.NEVER) && !bare) {
        out.gap(match.place(), "This never matches, since devices end the arguments with <cr>.");
      }
      return arguments(match.permit() ? withoutAnInnerEnding(ended) : ended, bare);
    }
    if (!ended.equals(found) || bare != found.isOptional()) {
      out.gap(match.place(), "Not every device ends a command with <cr>, so this may deny more.");
    }
    if (!match.permit()) {
      return arguments(either(found, ended), bare || found.isOptional());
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
