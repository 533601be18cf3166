package latchkey.api;

import java.util.Collection;
import java.util.regex.Pattern;

/**
 * What an error may repeat of its input. One slip of punctuation, as in {@code secret:abc} or
 * {@code {secret: a,bc}}, turns a secret into the name of a field, so most text is never quoted.
 */
public final class Quotes {
  private static final int MOST_SLIPS = 2;
  private static final Pattern WORD = Pattern.compile("[A-Za-z._-]{1,40}");

  /** Where the YAML parser's complaints begin to repeat the file. */
  private static final Pattern YAML_QUOTE =
      Pattern.compile("(?s)(?:,? but found|(?<=character|tag handle|alias|UTF-8|version)[ :]).*");

  private Quotes() {}

  /** The name in quotes if it is one of these or a misspelling of one, and else the stand-in. */
  public static String ifLike(String name, Collection<String> known, String standIn) {
    boolean safe =
        WORD.matcher(name).matches()
            && known.stream().anyMatch(word -> isWithin(MOST_SLIPS, name, word));
    return safe ? "'" + name + "'" : standIn;
  }

  /** A complaint of the YAML parser, without any text from the file. */
  public static String yamlProblem(String problem) {
    return problem.contains("cannot start any token")
        ? "found a tab, or a character that cannot start a value unless it is in quotes"
        : YAML_QUOTE.matcher(problem).replaceFirst("").strip();
  }

  /** Whether so many letters added, dropped or changed make one word the other. */
  private static boolean isWithin(int slips, String one, String other) {
    if (one.isEmpty() || other.isEmpty()) {
      return one.length() + other.length() <= slips;
    }
    if (one.regionMatches(true, 0, other, 0, 1)) {
      return isWithin(slips, one.substring(1), other.substring(1));
    }
    return slips > 0
        && (isWithin(slips - 1, one.substring(1), other)
            || isWithin(slips - 1, one, other.substring(1))
            || isWithin(slips - 1, one.substring(1), other.substring(1)));
  }
}
