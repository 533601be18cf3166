package latchkey.cli.imports;

import static latchkey.cli.imports.Regex.ANY_TEXT;
import static latchkey.cli.imports.Regex.literal;
import static latchkey.cli.imports.Regex.repeat;
import static latchkey.cli.imports.Regex.sequence;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import latchkey.api.RoleSpec;
import latchkey.cli.imports.RuleList.Effect;

/**
 * One of ISE's command sets. A command has wildcards, and each argument is a regular expression for
 * the word in its place. Further words are ignored.
 *
 * <p>Cisco does not say whether an expression must match all of its word. So a permit is read as if
 * it must, and a deny as if it need not.
 */
record IseCommandSet(Place place, String name, boolean permitsTheRest, List<Line> lines) {
  record Line(Place place, String grant, String command, String arguments) {}

  /** A space inside brackets is part of its expression. */
  private static final Pattern BETWEEN_WORDS = Pattern.compile(" ++(?![^\\[\\] ]*+])");

  private static final Regex SPACE = literal(" ");
  private static final Regex IN_A_WORD = withinAWord(Regex.ANY_LETTER);
  private static final Regex SOME_OF_A_WORD = repeat(IN_A_WORD, 0, Regex.UNBOUNDED);

  /** Its privilege is the lowest, since a profile's role gives that. */
  RoleSpec role(String label, Translation out) {
    var rules = new RuleList(out, "(?i)");
    boolean hasPermitted = false;
    for (Line line : lines) {
      Effect effect = effectOf(line);
      if (line.command().isBlank()) {
        throw line.place().fault("A line of a command set has no command.");
      }
      if (effect == Effect.DENY_ALWAYS && hasPermitted) {
        out.gap(line.place(), "This rule now also overrides the permits before it in its set.");
      }
      hasPermitted |= effect == Effect.PERMIT;
      if (effect == Effect.PERMIT && line.command().strip().contains(" ")) {
        out.gap(line.place(), "This permit is left out, since a command's name is one word.");
      } else {
        rules.add(line.place(), effect, () -> nameOf(line), () -> rest(line, effect, out));
      }
    }
    return new RoleSpec(label, 0, rules.done(place, permitsTheRest), null, true);
  }

  private static Effect effectOf(Line line) {
    return switch (line.grant().toLowerCase(Locale.ROOT).replaceAll("[^a-z]", "")) {
      case "permit" -> Effect.PERMIT;
      case "deny" -> Effect.DENY;
      case "denyalways" -> Effect.DENY_ALWAYS;
      default -> throw line.place().fault("A grant is PERMIT, DENY or DENY_ALWAYS.");
    };
  }

  private static Regex nameOf(Line line) {
    return sequence(
        line.command()
            .strip()
            .replaceAll(" +", " ")
            .chars()
            .mapToObj(
                it ->
                    it == '*'
                        ? SOME_OF_A_WORD
                        : it == '?' ? IN_A_WORD : literal(Character.toString(it)))
            .toList());
  }

  private static Regex rest(Line line, Effect effect, Translation out) {
    var words = new ArrayList<>(List.of(BETWEEN_WORDS.split(line.arguments().strip())));
    while (!words.isEmpty() && mayBeMissing(words.getLast(), effect)) {
      words.removeLast();
    }
    boolean ends = !words.isEmpty() && words.getLast().equals("<cr>");
    var parts = new ArrayList<Regex>();
    for (String word : words.subList(0, words.size() - (ends ? 1 : 0))) {
      Regex pattern =
          word.equals("*") ? ANY_TEXT : RegexReader.read(word, RegexReader.Dialect.COMMON);
      parts.add(SPACE);
      parts.add(
          effect == Effect.PERMIT
              ? Rewriting.whole(pattern).withLeaves(IseCommandSet::withinAWord)
              : Rewriting.found(pattern, SOME_OF_A_WORD));
      out.gap(
          line.place(),
          effect == Effect.PERMIT
              ? "Each argument here must match a whole word, which may be stricter than ISE."
              : "Each argument here may match part of a word, which may be stricter than ISE.");
    }
    parts.add(ends ? Regex.EMPTY : RuleList.anyArguments());
    return sequence(parts);
  }

  /** An expression that matches nothing at all may also match a command that lacks its word. */
  private static boolean mayBeMissing(String word, Effect effect) {
    return List.of("", "*", ".*").contains(word)
        || (effect != Effect.PERMIT
            && Rewriting.whole(RegexReader.read(word, RegexReader.Dialect.COMMON)).isOptional());
  }

  private static Regex withinAWord(Regex leaf) {
    var letter = (Regex.Letter) leaf;
    var listed = (BitSet) letter.listed().clone();
    listed.set(' ', letter.negated());
    return listed.isEmpty() ? Regex.NEVER : new Regex.Letter(listed, letter.negated());
  }
}
