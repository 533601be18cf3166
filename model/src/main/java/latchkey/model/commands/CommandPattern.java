package latchkey.model.commands;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import latchkey.model.Refused;
import latchkey.runtime.Cache;

/** A rule's pattern, known to be safe to compile and to match in a {@link PatternSet}. */
public record CommandPattern(Re2Program program) {
  public static final int MAX_STEPS = 20_000;

  /** Compiling takes about one frame of the stack for each level. */
  static final int MAX_DEPTH = 2500;

  private static final int SNOWMAN = 0x2603;

  /** Roles share many of their rules, and an edit of a role leaves most of them alone. */
  private static final Cache<Map<String, CommandPattern>> KNOWN = new Cache<>(ConcurrentHashMap::new);

  private static final long BYTES_PER_STEP = 100;

  /** Throws {@link Refused}, with a message that quotes nothing, if it is malformed or unsafe. */
  public static CommandPattern of(String text) {
    CommandPattern known = KNOWN.get().get(text);
    if (known == null) {
      known = compile(text, MAX_STEPS, pattern -> new CommandPattern(Re2Program.of(pattern)));
      KNOWN.get().put(text, known);
      KNOWN.grewBy(text.length() + BYTES_PER_STEP * known.program().steps().size());
    }
    return known;
  }

  static <T> T compile(String text, int maxSteps, Function<Pattern, T> finish) {
    PatternCost cost = PatternCost.of(text);
    if (cost.unfoldable()) {
      throw Refused.invalid(
          "The case of U+1C80 to U+1C88 cannot be ignored. Leave them out of the range, or write"
              + " [^\\x00-\\x7F] for everything outside ASCII.");
    }
    if (cost.steps() > maxSteps || cost.depth() > MAX_DEPTH) {
      throw Refused.invalid(
          "It is too large once its repeats are written out. Use * or +, or smaller counts.");
    }
    try {
      return finish.apply(Pattern.compile(text, Pattern.CASE_INSENSITIVE));
    } catch (PatternSyntaxException e) {
      throw Refused.invalid("It is not valid RE2: " + e.getDescription() + ".");
    } catch (RuntimeException unforeseenByTheParser) {
      throw Refused.invalid("It is not valid RE2.");
    }
  }

  /** Whether some step asks for this letter, and not merely for any, or any but a few. */
  public boolean names(char letter) {
    return program.steps().stream()
        .filter(step -> step.kind() == Re2Program.Kind.LETTER && step.takes(letter))
        .anyMatch(step -> !step.takes(SNOWMAN) && !"a1;|".chars().allMatch(step::takes));
  }
}
