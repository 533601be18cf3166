package latchkey.tacacs;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Arguments in their order, each {@code name=value} or, if optional, {@code name*value} (§6.1). */
public record Arguments(List<String> all) {
  public static final Arguments NONE = new Arguments(List.of());

  private static final ThreadLocal<StringBuilder> LINE =
      ThreadLocal.withInitial(StringBuilder::new);

  public static Arguments of(String... all) {
    return new Arguments(List.of(all));
  }

  /** The value of the first argument with this name; empty if there is none. */
  public String first(String name) {
    for (int i = 0; i < all.size(); i++) {
      String argument = all.get(i);
      if (isNamed(argument, name)) {
        return valueOf(argument, name);
      }
    }
    return "";
  }

  /**
   * The cmd, wherever it stands, and then every other word as sent, joined by spaces. Empty means
   * the shell itself (§8.2).
   */
  public String command() {
    StringBuilder line = LINE.get();
    line.setLength(0);
    int nameAt = 0;
    while (nameAt < all.size() && !isName(all.get(nameAt))) {
      nameAt++;
    }
    if (nameAt < all.size()) {
      addWord(all.get(nameAt), line);
    }
    for (int i = 0; i < all.size(); i++) {
      if (i != nameAt) {
        addWord(all.get(i), line);
      }
    }
    return line.toString();
  }

  /** The same words, each as it was sent, with the empty arguments too. */
  public List<String> words() {
    var words = new ArrayList<String>(all.size());
    boolean named = false;
    for (String argument : all) {
      if (!named && isName(argument)) {
        named = true;
        words.addFirst(argument.substring(wordStart(argument)));
      } else if (isName(argument) || isNamed(argument, "cmd-arg")) {
        words.add(argument.substring(wordStart(argument)));
      }
    }
    return words;
  }

  /** Whether each argument with this name has such a value. So it is if there is none. */
  public boolean allOf(String name, Predicate<String> value) {
    for (int i = 0; i < all.size(); i++) {
      String argument = all.get(i);
      if (isNamed(argument, name) && !value.test(valueOf(argument, name))) {
        return false;
      }
    }
    return true;
  }

  public List<String> withoutCommand() {
    var others = new ArrayList<String>(all.size());
    for (int i = 0; i < all.size(); i++) {
      if (wordStart(all.get(i)) == 0) {
        others.add(all.get(i));
      }
    }
    return others;
  }

  private static String valueOf(String argument, String name) {
    // Nearly every request has this one.
    return argument.equals("service=shell") ? "shell" : argument.substring(name.length() + 1);
  }

  private static boolean isName(String argument) {
    return isNamed(argument, "cmd") && argument.length() > "cmd=".length();
  }

  private static void addWord(String argument, StringBuilder line) {
    int start = wordStart(argument);
    if (start > 0 && start < argument.length()) {
      line.append(line.isEmpty() ? "" : " ").append(argument, start, argument.length());
    }
  }

  /** Where the value starts in an argument that is part of the command, and 0 in any other. */
  private static int wordStart(String argument) {
    if (isNamed(argument, "cmd")) {
      return "cmd=".length();
    }
    return isNamed(argument, "cmd-arg") ? "cmd-arg=".length() : 0;
  }

  static boolean isNamed(String argument, String name) {
    char sign = argument.length() > name.length() ? argument.charAt(name.length()) : ' ';
    return (sign == '=' || sign == '*') && argument.startsWith(name);
  }
}
