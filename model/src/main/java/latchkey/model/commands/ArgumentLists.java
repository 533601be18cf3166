package latchkey.model.commands;

import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Spells a program's arguments as one line, in which each keeps its bounds. */
public final class ArgumentLists {
  /** Stands for a space inside an argument, and by itself for an empty one. */
  static final char INNER_SPACE = '\u001f';

  /** Takes that character's place where it was sent, and is denied as it would have been. */
  private static final char OTHER_CONTROL = '\u001e';

  private static final Pattern TYPED = Pattern.compile("(?:'[^']*+'|\"[^\"]*+\"|[^ ])++");
  private static final Pattern QUOTED = Pattern.compile("'([^']*+)'|\"([^\"]*+)\"");

  private ArgumentLists() {}

  public static String spell(List<String> arguments) {
    var spelt = new StringJoiner(" ");
    for (String argument : arguments) {
      String whole = argument.isEmpty() ? " " : argument;
      spelt.add(whole.replace(INNER_SPACE, OTHER_CONTROL).replace(' ', INNER_SPACE));
    }
    return spelt.toString();
  }

  /** The same for a line as a person types it, with quotes around an argument that has spaces. */
  public static String spellTyped(String line) {
    return spell(
        TYPED
            .matcher(line)
            .results()
            .map(
                word ->
                    QUOTED
                        .matcher(word.group())
                        .replaceAll(
                            it -> Matcher.quoteReplacement(it.group(it.start(1) < 0 ? 2 : 1))))
            .toList());
  }

  /** For people to read. */
  public static String plain(String spelt) {
    return spelt.replace(INNER_SPACE, ' ');
  }

  static List<String> read(String spelt) {
    var arguments = new ArrayList<String>();
    for (int start = 0, end; start < spelt.length(); start = end + 1) {
      int space = spelt.indexOf(' ', start);
      end = space < 0 ? spelt.length() : space;
      if (end > start) {
        arguments.add(plain(spelt.substring(start, end)));
      }
    }
    return arguments;
  }

  /** All their words, with single spaces. */
  static String flat(List<String> arguments) {
    String line = arguments.size() == 1 ? arguments.getFirst() : String.join(" ", arguments);
    boolean hasSingleSpaces = !line.startsWith(" ") && !line.endsWith(" ") && !line.contains("  ");
    return hasSingleSpaces ? plain(line) : String.join(" ", read(line));
  }
}
