package latchkey.drill.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * What the lab's two roles permit, worked out from their description and without the broker's
 * policy code.
 */
final class LabRoles {
  private static final Set<String> READING =
      Set.of("show", "ping", "traceroute", "terminal", "exit");
  private static final Set<String> DESTRUCTIVE = Set.of("reload", "erase");
  private static final Set<String> FILTERS =
      Set.of(
          "include", "exclude", "begin", "section", "count", "grep", "egrep", "match", "except",
          "head", "tail", "last", "json", "xml", "no-more", "wc", "i", "inc", "sec", "b");
  private static final Pattern PART_START = Pattern.compile("(?=[;&|`<>]|\\$\\()");

  private LabRoles() {}

  /** Both roles decide by the first word of each part of a command. */
  static boolean permits(String role, String command) {
    if (command.chars().anyMatch(Character::isISOControl)) {
      return false;
    }
    var verbs = verbs(command.toLowerCase(Locale.ROOT).replace("<cr>", " "));
    return !verbs.isEmpty()
        && switch (role) {
          case "read-only" -> READING.containsAll(verbs);
          case "operator" -> Collections.disjoint(DESTRUCTIVE, verbs);
          default ->
              throw new IllegalArgumentException(
                  "the checker knows only the lab's roles, not " + role);
        };
  }

  private static List<String> verbs(String command) {
    var verbs = new ArrayList<String>();
    for (var part : PART_START.split(command, -1)) {
      var verb =
          Arrays.stream(part.replaceFirst("^([;&|`]|\\$\\()", "").split(" ", -1))
              .filter(word -> !word.isEmpty())
              .dropWhile(word -> word.equals("do") || word.equals("do-exec"))
              .findFirst();
      verb.filter(word -> !(part.startsWith("|") && FILTERS.contains(word))).ifPresent(verbs::add);
    }
    return verbs;
  }
}
