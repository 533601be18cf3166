package latchkey.model;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;

/** A rule's pattern, known to be safe to compile and to match. Safe to share between threads. */
final class CommandPattern {
  static final int MAX_STEPS = 20_000;

  /** Each level is one frame of the stack. Compiling nests about as deep, at the most. */
  static final int MAX_DEPTH = 2500;

  private final Pattern compiled;
  private final long steps;

  /** Plain text that every match starts with. */
  private final String start;

  private CommandPattern(Pattern compiled, long steps, String start) {
    this.compiled = compiled;
    this.steps = steps;
    this.start = start;
  }

  /** Throws {@link Refused}, with a message that quotes nothing, if it is malformed or unsafe. */
  static CommandPattern of(String text) {
    PatternCost cost = PatternCost.of(text);
    if (cost.unfoldable()) {
      throw Refused.invalid(
          "The case of U+1C80 to U+1C88 cannot be ignored. Leave them out of the range, or write"
              + " [^\\x00-\\x7F] for everything outside ASCII.");
    }
    if (cost.steps() > MAX_STEPS || cost.depth() > MAX_DEPTH) {
      throw Refused.invalid(
          "It is too large once its repeats are written out. Use * or +, or smaller counts.");
    }
    try {
      Pattern compiled = Pattern.compile(text, Pattern.CASE_INSENSITIVE);
      return new CommandPattern(compiled, cost.steps(), cost.branches() ? "" : plainStart(text));
    } catch (PatternSyntaxException e) {
      throw Refused.invalid("It is not valid RE2: " + e.getDescription() + ".");
    } catch (RuntimeException unforeseenByTheParser) {
      throw Refused.invalid("It is not valid RE2.");
    }
  }

  long steps() {
    return steps;
  }

  /** The most steps that {@link #matches} can take on this text. */
  long work(String command) {
    return canMatch(command) ? steps * (command.length() + 1) : 0;
  }

  boolean matches(String command) {
    return canMatch(command) && compiled.matches(command);
  }

  private boolean canMatch(String command) {
    return command.regionMatches(true, 0, start, 0, start.length());
  }

  /** All but the last of the leading letters and spaces, since a repeat may follow that one. */
  private static String plainStart(String text) {
    long plain =
        text.chars().takeWhile(c -> c == ' ' || (c < 128 && Character.isLetterOrDigit(c))).count();
    return text.substring(0, (int) Math.max(0, plain - 1));
  }
}
