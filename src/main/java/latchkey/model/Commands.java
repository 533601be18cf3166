package latchkey.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Reduces a command line to the commands that it would run, in the form that rules match. */
final class Commands {
  static final int MAX_LENGTH = 8192;

  /** Words after a pipe that only choose what is shown. */
  private static final Set<String> FILTERS =
      Set.of(
          "include", "inc", "i", "exclude", "begin", "b", "section", "sec", "count", "grep",
          "egrep", "match", "except", "head", "tail", "last", "json", "xml", "no-more", "wc");

  private static final List<String> SYSTEM_DIRECTORIES =
      List.of("/bin/", "/sbin/", "/usr/bin/", "/usr/sbin/", "/usr/local/bin/", "/usr/local/sbin/");

  private Commands() {}

  /**
   * Every part that needs a permit of its own, or none if the line can never be permitted.
   *
   * <p>Quotes hide no separator, because platforms disagree about quoting. A redirect keeps its
   * {@code >} or {@code <}, so that no rule for a command can match the name of a file.
   */
  static List<String> parts(String line, boolean hasPaths) {
    if (line.length() > MAX_LENGTH || line.chars().anyMatch(Commands::isControl)) {
      return List.of();
    }
    String text = Names.fold(line).stripTrailing();
    if (text.endsWith("<cr>")) {
      text = text.substring(0, text.length() - "<cr>".length());
    }
    var parts = new ArrayList<String>();
    int start = 0;
    boolean piped = false;
    for (int at = 0; at <= text.length(); at++) {
      char c = at < text.length() ? text.charAt(at) : ';';
      boolean substitution = c == '(' && at > start && text.charAt(at - 1) == '$';
      if (substitution || ";&|`<>".indexOf(c) >= 0) {
        List<String> words = words(text.substring(start, substitution ? at - 1 : at), hasPaths);
        if (!words.isEmpty() && !(piped && FILTERS.contains(words.getFirst()))) {
          parts.add(String.join(" ", words));
        }
        start = c == '<' || c == '>' ? at : at + 1;
        piped = c == '|' && !parts.isEmpty() && text.charAt(at - 1) != '|';
      }
    }
    return parts;
  }

  private static List<String> words(String part, boolean hasPaths) {
    var words = new ArrayList<String>();
    for (String word : part.split(" ", -1)) {
      if (!words.isEmpty() && !word.isEmpty()) {
        words.add(word);
      } else if (!word.isEmpty() && !word.equals("do") && !word.equals("do-exec")) {
        words.add(hasPaths ? program(word) : word);
      }
    }
    return words;
  }

  private static String program(String path) {
    int nameStart = path.lastIndexOf('/') + 1;
    return SYSTEM_DIRECTORIES.contains(path.substring(0, nameStart))
        ? path.substring(nameStart)
        : path;
  }

  private static boolean isControl(int c) {
    return Character.isISOControl(c) || c == 0x2028 || c == 0x2029;
  }
}
