package latchkey.tacacs;

import java.util.ArrayList;
import java.util.List;

/** Arguments in their order, each {@code name=value} or, if optional, {@code name*value} (§6.1). */
public record Arguments(List<String> all) {
  public static final Arguments NONE = new Arguments(List.of());

  public static Arguments of(String... all) {
    return new Arguments(List.of(all));
  }

  /** The value of the first argument with this name; empty if there is none. */
  public String first(String name) {
    for (String argument : all) {
      if (isNamed(argument, name)) {
        return argument.substring(name.length() + 1);
      }
    }
    return "";
  }

  /**
   * The cmd, wherever it stands, and then every other word as sent, joined by spaces. Empty means
   * the shell itself (§8.2).
   */
  public String command() {
    var words = new ArrayList<String>();
    boolean named = false;
    for (String argument : all) {
      int start = wordStart(argument);
      if (start > 0 && start < argument.length()) {
        boolean name = !named && isNamed(argument, "cmd");
        words.add(name ? 0 : words.size(), argument.substring(start));
        named |= name;
      }
    }
    return String.join(" ", words);
  }

  public List<String> withoutCommand() {
    return all.stream().filter(argument -> wordStart(argument) == 0).toList();
  }

  /** Where the value starts in an argument that is part of the command, and 0 in any other. */
  private static int wordStart(String argument) {
    if (isNamed(argument, "cmd")) {
      return "cmd=".length();
    }
    return isNamed(argument, "cmd-arg") ? "cmd-arg=".length() : 0;
  }

  static boolean isNamed(String argument, String name) {
    return argument.startsWith(name)
        && (argument.startsWith("=", name.length()) || argument.startsWith("*", name.length()));
  }
}
