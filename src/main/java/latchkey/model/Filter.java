package latchkey.model;

import com.google.re2j.Pattern;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A word after a pipe that only chooses what is shown.
 *
 * @param shortens whether any start of its name will do
 * @param arguments all that may follow it without naming a file; null if the rest is its pattern
 */
record Filter(String name, boolean shortens, @Nullable Pattern arguments) {
  private static final String QUOTED =
      "'([^'-][^']*)?'|\"(([^\"\\\\-]|\\\\[^\"])([^\"\\\\]|\\\\[^\"])*)?\"";

  /** A word that no shell turns into several, as it would a glob or a variable. */
  private static final String PLAIN = "[^ \"'*?[{$\\\\-]([^ \"'*?[{$]|\\w\\.\\*)*(\\w?\\.\\*)?\\$?";

  private static final String GREP_OPTION = "-[ivwxcnosEFPhH]+|-[ABCm] ?\\d+|--color(=\\w+)?";
  private static final String NEXUS_GREP_OPTION =
      GREP_OPTION + "|ignore-case|invert-match|count|(line|word)-exp|line-number|(next|prev) \\d+";

  static final String NOTHING = "";
  static final String NUMBER = "( (-[nc]|lines|count))?( [-+]?\\d+| -[nc]\\d+)?";

  /** One pattern and no file. */
  private static final String GREP =
      "( (%1$s))*( -e)? (%2$s|%3$s)( (%1$s))*".formatted(GREP_OPTION, QUOTED, PLAIN);

  /** NX-OS has a grep of its own, which no shell expands words for. */
  static final String NEXUS_GREP =
      "( (%1$s))* (%2$s|[^ \"'-][^ ]*)( (%1$s))*".formatted(NEXUS_GREP_OPTION, QUOTED);

  /** Harmless wherever they exist, and an error elsewhere. */
  static final List<Filter> COMMON =
      List.of(
          searching("include"),
          searching("exclude"),
          searching("begin"),
          searching("section"),
          new Filter("match", false, null),
          new Filter("except", false, null),
          program("grep", GREP),
          program("egrep", GREP),
          program("fgrep", GREP),
          program("head", NUMBER),
          program("tail", NUMBER),
          program("last", NUMBER),
          program("count", NOTHING),
          program("wc", "( (-[lwcm]+|lines|words|bytes))*"),
          program("sort", "( (-[nrufbhV]+|-k ?[\\d,.nr]+|-t ?[^ ]))*"),
          program("uniq", "( -[cdui]+)*"),
          program("cut", "( (-[fcb] ?[\\d,-]+|-d ?([^ \"'*?]|'.'|\".\")))+"),
          program("json", "( native| (revision|version) \\w+)?"),
          program("xml", NOTHING),
          program("no-more", NOTHING));

  static Filter searching(String name) {
    return new Filter(name, true, null);
  }

  static Filter keyword(String name, String arguments) {
    return new Filter(name, true, Pattern.compile(arguments));
  }

  static Filter program(String name, String arguments) {
    return new Filter(name, false, Pattern.compile(arguments));
  }

  /** {@code rest} is empty or starts with a space. Its case matters: -F is harmless, -f is not. */
  boolean takes(String rest) {
    return arguments == null || arguments.matches(rest);
  }
}
