package latchkey.server.audit.masking;

import static java.util.stream.Collectors.joining;

import java.util.function.Function;
import java.util.stream.Stream;
import latchkey.model.commands.FixedPattern;

/**
 * Tells in one pass over a text's bytes whether any rule could find a secret in it, on any
 * platform. Every audit record passes through here, and few have a clue.
 *
 * <p>Each class of rules lists its own clues, as patterns that ignore case. A rule that can hide
 * something in a text with none of them is a leak, which {@code CluesTest} looks for.
 */
final class Clues {
  /** The characters of a keyword. Any other ends it, however a platform splits its words. */
  static final String IN_A_KEYWORD = "[a-z0-9_.+-]";

  private static final String BEFORE_A_PART = "[^a-z0-9]";

  /** A keyword at the end of a text announces nothing, nor does the name in {@code name=value}. */
  private static final String AFTER_A_KEYWORD = "[^a-z0-9_.+=-]";

  static final FixedPattern ANY =
      FixedPattern.anywhere(
          "(?i)"
              + BEFORE_A_PART
              + either(
                  Vocabulary.keywordClues(),
                  Stream.of(MaskedCommand.keywordClue()),
                  ConfigurationSecrets.keywordClues(),
                  ProgramSecrets.keywordClues(),
                  CommandForms.keywordClues())
              + AFTER_A_KEYWORD
              + '|'
              + either(
                  ConfigurationSecrets.textClues(),
                  ProgramSecrets.textClues(),
                  EmbeddedSecrets.textClues(),
                  FreeText.textClues(),
                  MistypedPassword.textClues(),
                  CommandWords.textClues()));

  private Clues() {}

  static boolean areIn(byte[] text, int from, int to) {
    int clue = ANY.after(ANY.start(), ' ');
    boolean hasAPasswordsShape = false;
    int kinds = 0;
    int word = from;
    for (int at = from; at <= to && !FixedPattern.isAMatch(clue); at++) {
      int letter = at < to ? text[at] & 0xff : ' ';
      clue = at < to ? ANY.after(clue, letter) : clue;
      int kind = PasswordShape.kindOf(letter);
      kinds |= kind;
      if (kind == 0) {
        hasAPasswordsShape |=
            PasswordShape.isMixed(kinds, at - word)
                && !PasswordShape.INTERFACE.matches(text, word, at);
        kinds = 0;
        word = at + 1;
      }
    }
    return FixedPattern.isAMatch(clue)
        || MistypedPassword.CLUE.matches(text, from, to)
        || (hasAPasswordsShape && ScriptArguments.CLUE.starts(text, from, to));
  }

  @SafeVarargs
  @SuppressWarnings("varargs")
  private static String either(Stream<String>... patterns) {
    return Stream.of(patterns)
        .flatMap(Function.identity())
        .distinct()
        .sorted()
        .collect(joining("|", "(?:", ")"));
  }
}
