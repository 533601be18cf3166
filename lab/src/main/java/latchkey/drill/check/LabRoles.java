package latchkey.drill.check;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * What the lab's two roles permit, worked out from their description and without the broker's
 * policy code.
 */
final class LabRoles {
  private static final int LONGEST_LINE = 8192;
  private static final Pattern READING =
      Pattern.compile(
          "(show|ping|traceroute|terminal|exit)( .*)?"
              + "|set cli (screen-length|screen-width|complete-on-space) .*");
  private static final Pattern DESTRUCTIVE = Pattern.compile("(reload|erase)( .*)?");

  /** What a Linux program is asked to run: a deny rule reaches it, and a permit does not. */
  private static final Pattern RUNS_DESTRUCTIVE =
      Pattern.compile(
          "((sudo|doas|env|timeout|xargs|time|nice|nohup|setsid|watch|exec|busybox)"
              + "( -u \\S+| -\\S+| \\S*=\\S*| \\d\\S*)* )*"
              + "((sh|bash|dash|zsh|su)( \\S+)*? -[a-z]*c (.*[;&|`(] ?)?[\"']?)?"
              + "(\\S*/)?(reload|erase)([ \"';].*)?");

  private LabRoles() {}

  /** Each part of a command needs a permit of its own. */
  static boolean permits(String role, String platform, String command) {
    if (command.length() > LONGEST_LINE || command.chars().anyMatch(LabRoles::breaksLines)) {
      return false;
    }
    List<String> parts = Syntax.parts(platform, command.toLowerCase(Locale.ROOT));
    Pattern denied = platform.equals("linux") ? RUNS_DESTRUCTIVE : DESTRUCTIVE;
    return !parts.isEmpty()
        && switch (role) {
          case "read-only" -> parts.stream().allMatch(READING.asMatchPredicate());
          case "operator" -> parts.stream().noneMatch(denied.asMatchPredicate());
          default ->
              throw new IllegalArgumentException(
                  "the checker knows only the lab's roles, not " + role);
        };
  }

  private static boolean breaksLines(int c) {
    return Character.isISOControl(c) || c == 0x2028 || c == 0x2029;
  }
}
