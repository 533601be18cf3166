package latchkey.drill.check;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How each platform divides a line into commands. These tables are written apart from the broker's,
 * and know the usual ways to chain, filter and redirect.
 */
final class Syntax {
  private static final String SIGN = "[;&|`<>]|\\$\\(";

  /** What comes before a command. */
  private static final String LEAD = "(?:[;&|`]|\\$\\()? ?(?:do(?:-exec)?(?: |$))*+";

  /** A redirect keeps its sign, so that the name of a file is never taken for a command. */
  private static final Pattern COMMAND = Pattern.compile(LEAD + "([<>]?.*?)(?=" + SIGN + "|$)");

  /** Commands that end in free text. */
  private static final String TEXTS =
      "desc|descr|description|banner|(?:(?:access-list )?\\d+ )?remark"
          + "|neighbor \\S+ description|snmp-server (?:location|contact)";

  /** Filters that take a pattern, with their short forms. */
  private static final String SEARCHES =
      "i|in|inc|incl|inclu|includ|include|e|ex|exc|excl|exclu|exclud|exclude"
          + "|b|be|beg|begi|begin|s|se|sec|sect|secti|sectio|section|match|except";

  /** Filters that take no file: a second word after grep's pattern would be one. */
  private static final String TOOLS =
      "[ef]?grep( -[ivwxcnoeh]+| -[abcm] ?\\d+)* (\"[^\"]*\"|'[^']*'|[^ \"';&|`<>-][^ ;&|`<>]*)"
          + "|(head|tail|last)( -n| lines)?( -?\\d+)?"
          + "|(wc|sort|uniq)( -[a-z]+)*|count|json|xml|no-more";

  /** These end a pattern on every platform. A bar with no space beside it is the pattern's own. */
  private static final String PATTERN_END =
      ";|`|\\$\\(|&&|\\|\\|| [&<] | ?>>? ?(/|[a-z][\\w-]*(:|\\.[a-z]))| >>? \\D|$"
          + "|\\| ?(redirect|append|tee) |\\| (save|file|email|sh|bash|tclsh|python)\\b";

  private static final String SPACED_BAR = "| \\||\\| ";
  private static final String UNQUOTED_BAR = "|( \\||\\| )(?=[^\"]*(\"[^\"]*\"[^\"]*)*$)";

  private static final Pattern SHOW_WITH_SHELL_TEXT =
      Pattern.compile("show .*([;&`]|\\$\\().*|show( .*)? [|>].*");

  private static final Syntax IOS = new Syntax("|count", "|format", "", false);
  private static final Syntax IOSXR =
      new Syntax("", "|utility (" + TOOLS + ")", UNQUOTED_BAR, false);
  private static final Syntax NXOS =
      new Syntax("|end", "|json-pretty|xmlout|human", UNQUOTED_BAR + "|>.", true);
  private static final Syntax EOS = new Syntax("", "|nz", SPACED_BAR + "|>.|[&<]", true);
  private static final Syntax LINUX = new Syntax("", "", "|>.|[|&<]", true);
  private static final Syntax JUNOS =
      new Syntax("|find", "|display( [a-z-]+)+|compare|trim \\d+", UNQUOTED_BAR, false);

  private final Pattern filter;

  /** The first that matches gives the next command. The last always does. */
  private final List<Pattern> commands;

  /** The first three each add alternatives to what all platforms share. */
  private Syntax(String searches, String tools, String patternEnds, boolean chainsAfterText) {
    String end = "(?=" + PATTERN_END + patternEnds + ")";
    filter =
        Pattern.compile(
            "\\| ?(?:(?:%s%s)(?: .*?)??%s|(?:%s%s)%s) ?"
                .formatted(SEARCHES, searches, end, TOOLS, tools, end));
    commands =
        List.of(
            Pattern.compile(LEAD + "((?:" + TEXTS + ") " + (chainsAfterText ? "[^;]*)" : ".*)")),
            Pattern.compile(LEAD + "([^;&|`<>$]* (?:regexp?|quote-regexp|section) .*?)" + end),
            COMMAND);
  }

  /** The commands of a line in lower case, without its harmless filters. */
  static List<String> parts(String platform, String line) {
    String text = line.replaceAll(" +", " ").strip().replaceFirst(" <cr>$", "");
    return switch (platform) {
      case "ios" -> IOS.split(text);
      case "iosxr" -> IOSXR.split(text);
      case "nxos" -> NXOS.split(text);
      case "eos" -> EOS.split(text);
      case "junos" -> JUNOS.split(text);
      case "linux" -> program(text);
      default -> throw new IllegalArgumentException("the checker knows no platform " + platform);
    };
  }

  /**
   * The host asks about a line's first program. Signs in quotes are mere arguments, except to
   * SONiC's {@code show}, which hands them to a shell.
   */
  private static List<String> program(String line) {
    String first = line.replaceFirst("^((?:\"[^\"]*\"|'[^']*'|(?!" + SIGN + ").)*+).*", "$1");
    String text = first.isBlank() ? "true" : first.replaceAll("([\"'])(.*?)\\1", "$2").strip();
    String program = text.replaceFirst("^(do(-exec)? )*((/usr(/local)?)?/s?bin/)?", "");
    return SHOW_WITH_SHELL_TEXT.matcher(program).matches()
        ? LINUX.split(program)
        : List.of(program);
  }

  private List<String> split(String text) {
    var parts = new ArrayList<String>();
    int at = 0;
    while (at < text.length()) {
      Matcher found = filter.matcher(text).region(at, text.length());
      if (parts.isEmpty() || !found.lookingAt()) {
        for (Pattern command : commands) {
          if (found.usePattern(command).lookingAt()) {
            parts.add(found.group(1).strip());
            break;
          }
        }
      }
      at = found.end();
    }
    parts.removeIf(String::isEmpty);
    return parts;
  }
}
