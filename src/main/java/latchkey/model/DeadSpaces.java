package latchkey.model;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Takes out of a deny the spaces that no command can have: one at either end, or beside another.
 * People put them around a bar, as in {@code write (erase | core)}.
 */
final class DeadSpaces {
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?s)\\\\Q.*?(?:\\\\E|\\z)|\\\\.|\\[\\^?+]?+(?:\\[:\\^?[a-z]++:]|\\\\.|[^]])*+]"
              + "|\\(\\?[\\w-]*+\\)|\\((?:\\?(?:P?<\\w++>|[\\w-]*+:))?| [*+?{]|.");

  /** The pattern is one group, so its ends need no cases of their own. */
  private final List<String> tokens = new ArrayList<>(List.of("("));

  private DeadSpaces(String pattern) {
    TOKEN.matcher(pattern).results().map(MatchResult::group).forEach(tokens::add);
    tokens.add(")");
  }

  static String without(String pattern) {
    var spaces = new DeadSpaces(pattern);
    var text = new StringBuilder();
    for (int at = 1; at < spaces.tokens.size() - 1; at++) {
      text.append(spaces.rewritten(at));
    }
    return text.toString();
  }

  private String rewritten(int at) {
    if (!is(at, " ")) {
      return tokens.get(at);
    }
    // Of two spaces in a row, the first stays.
    if (touchesAGap(at, -1) || (!is(at + 1, " ") && touchesAGap(at, 1))) {
      return "";
    }
    return isBesideABar(at, 1) || isBesideABar(at, -1) || precedesNothingAtAGap(at) ? " ?" : " ";
  }

  /** Whether, in this direction, a space or an end of the text surely comes next. */
  private boolean touchesAGap(int from, int step) {
    int at = from + step;
    if (at <= 0 || at >= tokens.size() - 1 || is(at, " ")) {
      return true;
    }
    if (is(at, "|")) {
      return touchesAGap(edgeOfGroup(at, step), step);
    }
    boolean takesNoLetter = is(at, step < 0 ? "^" : "$") || isFlags(at) || depthChange(at) == -step;
    return takesNoLetter && touchesAGap(at, step);
  }

  /** With a space on both sides of a bar, at most one of the two was meant. */
  private boolean isBesideABar(int at, int step) {
    return is(at + step, "|") && is(at + 2 * step, " ");
  }

  /** As in {@code erase (|nvram:)}, which is what {@code erase (<cr>|nvram:)} has become. */
  private boolean precedesNothingAtAGap(int at) {
    if (depthChange(at + 1) != 1) {
      return false;
    }
    int end = edgeOfGroup(at + 1, 1);
    for (int each = at + 1; each < end; each++) {
      boolean empty = (each == at + 1 || is(each, "|")) && (each + 1 == end || is(each + 1, "|"));
      if (empty) {
        return touchesAGap(end, 1);
      }
    }
    return false;
  }

  private int edgeOfGroup(int from, int step) {
    int at = from;
    for (int depth = 0; depth >= 0 && at + step >= 0 && at + step < tokens.size(); ) {
      at += step;
      depth += step * depthChange(at);
    }
    return at;
  }

  private int depthChange(int at) {
    return is(at, ")") ? -1 : tokens.get(at).startsWith("(") && !isFlags(at) ? 1 : 0;
  }

  private boolean isFlags(int at) {
    return tokens.get(at).startsWith("(?") && tokens.get(at).endsWith(")");
  }

  private boolean is(int at, String token) {
    return at >= 0 && at < tokens.size() && tokens.get(at).equals(token);
  }
}
