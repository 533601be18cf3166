package latchkey.model.policy;

import static latchkey.model.commands.PatternSet.NONE;

import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import latchkey.model.commands.CommandPattern;
import latchkey.model.commands.Commands;
import latchkey.model.commands.Commands.Alias;
import latchkey.model.commands.Commands.Part;
import latchkey.model.commands.Grammar;
import latchkey.model.commands.PatternSet;
import latchkey.model.commands.PatternSet.Budget;
import latchkey.model.commands.Programs;
import org.jspecify.annotations.Nullable;

/**
 * A role with its patterns ready to match, in one pass over a command.
 *
 * <p>A pattern that cannot be tried fails closed: its deny rule applies, and its permit rule does
 * not. That is so for all of them when a command has used up its budget, and for a pattern that is
 * stored though {@link Rights#check} would now refuse it.
 *
 * <p>A deny may ask for text that a command's parts never hold. Such a deny, and no other, is also
 * tried on the spellings that do hold it.
 */
final class CompiledRole {
  private static final Pattern DO = Pattern.compile("(?i)(?:\\b|\\\\b)do\\b");

  private final Role role;
  private final PatternSet patterns;
  private final int firstDeny;
  private final int firstFlawedDeny;
  private final int firstSigned;
  private final boolean isVerbatim;
  private final boolean[] denies;
  private final BitSet signed;
  private final BitSet slashed;

  /** {@code sound} has the patterns that can be tried, by the index of their rules. */
  CompiledRole(Role role, SortedMap<Integer, CommandPattern> sound) {
    this.role = role;
    patterns = new PatternSet(sound);
    isVerbatim = role.verbatim();
    BitSet all = denies(role, _ -> true);
    denies = new boolean[all.length()];
    all.stream().forEach(index -> denies[index] = true);
    firstDeny = first(all);
    firstFlawedDeny = first(denies(role, index -> !sound.containsKey(index)));
    List<Role.Rule> rules = role.rules();
    signed = denies(role, index -> isForWholeLines(rules.get(index), sound.get(index)));
    firstSigned = first(signed);
    slashed = denies(role, index -> rules.get(index).pattern().contains("/"));
  }

  static boolean isForWholeLines(Role.Rule deny, @Nullable CommandPattern pattern) {
    return DO.matcher(deny.pattern()).find() || namesASign(pattern);
  }

  Role role() {
    return role;
  }

  boolean isVerbatim() {
    return isVerbatim;
  }

  /** Notes the rule for the first part that is denied, or else for the last. */
  boolean permits(CharSequence line, List<Part> parts, Grammar grammar, Hearing hearing) {
    hearing.note(NONE, "");
    int lastPermit = 0;
    for (int i = 0; i < parts.size(); i++) {
      noteFirstRule(parts.get(i), hearing);
      if (hearing.rule == NONE || denies(hearing.rule)) {
        return false;
      }
      lastPermit = Math.max(lastPermit, hearing.rule);
    }
    if (firstSigned < lastPermit) {
      for (String spelling : Commands.spellings(line.toString(), parts, grammar)) {
        int index = firstAmong(signed, spelling, hearing.budget);
        if (index < lastPermit) {
          hearing.note(index, spelling);
          return false;
        }
      }
    }
    return !parts.isEmpty();
  }

  /** The first rule that applies to the part's text or to an alias. */
  private void noteFirstRule(Part part, Hearing hearing) {
    hearing.note(firstMatch(part.text(), hearing.budget), part.text());
    for (int i = 0; i < part.aliases().size(); i++) {
      Alias alias = part.aliases().get(i);
      int index = firstFor(alias, hearing.budget);
      if (index < hearing.rule) {
        hearing.note(index, alias.kind() == Alias.Kind.START ? alias.text() + "..." : alias.text());
      }
    }
  }

  private int firstFor(Alias alias, Budget budget) {
    String text = alias.text();
    return switch (alias.kind()) {
      case SAME -> firstMatch(text, budget);
      case PATH -> firstAmong(slashed, text, budget);
      case START -> closed(patterns.firstThatMayMatch(text, this::denies, budget));
      case RUN -> {
        int index = firstMatch(text, budget);
        yield Math.min(denies(index) ? index : NONE, firstInADirectory(text, budget));
      }
    };
  }

  /**
   * A deny of {@code /sbin/reboot} holds for {@code sudo reboot}. One of a whole directory does not
   * hold for a program that may be in another.
   */
  private int firstInADirectory(String command, Budget budget) {
    int first = NONE;
    if (!slashed.isEmpty()) {
      String sudo = command.startsWith("sudo ") ? "sudo " : "";
      for (String directory : Programs.SYSTEM_DIRECTORIES) {
        String start = sudo + directory;
        String path = start + command.substring(sudo.length());
        var left = (BitSet) slashed.clone();
        int index = firstAmong(left, path, budget);
        while (index < first && matches(index, start + "unheard-of", budget)) {
          left.clear(index);
          index = firstAmong(left, path, budget);
        }
        first = Math.min(first, index);
      }
    }
    return first;
  }

  private boolean matches(int rule, String text, Budget budget) {
    return patterns.firstMatch(text, index -> index == rule, budget) == rule;
  }

  /** The first of these denies that matches, unless a permit before it does. */
  private int firstAmong(BitSet rules, String text, Budget budget) {
    if (rules.isEmpty()) {
      return NONE;
    }
    int index = patterns.firstMatch(text, it -> rules.get(it) || !denies(it), budget);
    return index == PatternSet.TOO_COSTLY ? first(rules) : denies(index) ? index : NONE;
  }

  private static boolean namesASign(@Nullable CommandPattern pattern) {
    return pattern != null
        && ("|;&><`".chars().anyMatch(sign -> pattern.names((char) sign))
            || (pattern.names('$') && pattern.names('(')));
  }

  private int firstMatch(CharSequence text, Budget budget) {
    return closed(patterns.firstMatch(text, budget));
  }

  private int closed(int match) {
    return match == PatternSet.TOO_COSTLY ? firstDeny : Math.min(match, firstFlawedDeny);
  }

  private boolean denies(int index) {
    return index < denies.length && denies[index];
  }

  private static BitSet denies(Role role, IntPredicate among) {
    var found = new BitSet();
    IntStream.range(0, role.rules().size())
        .filter(index -> !role.rules().get(index).permit() && among.test(index))
        .forEach(found::set);
    return found;
  }

  private static int first(BitSet rules) {
    return rules.isEmpty() ? NONE : rules.nextSetBit(0);
  }
}
