package latchkey.server.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import latchkey.model.Names;

/** Finds the commands in a field's value, and the words of each. */
final class CommandWords {
  /** {@code text} is in lower case. */
  record Word(int start, int end, String text, String typed) {}

  private static final Set<String> SEPARATORS =
      Set.of(";", "|", "&", "&&", "||", "`", "$(", "<cr>");
  private static final String ARGUMENT = "cmd-arg=";

  /** A quoted string is one word, and one whose quote is never closed runs to the end. */
  private static final Pattern WORD =
      Pattern.compile("(?:[^\\s\"']++|\"[^\"]*+\"?|(?<=[\\s=])'[^']*+'?|')++");

  /** Where no word is a password as it stands, a sign ends a word as it does in a shell. */
  private static final Pattern SHELL_WORD =
      Pattern.compile(
          "[;|&`]|\\$\\(|<cr>|>*+(?:[^\\s\"';|&`>$]++|\\$(?!\\()|\"[^\"]*+\"?|'[^']*+'?)++|>++");

  private static final Set<String> WITH_SHELL_WORDS = Set.of("echo", "printf", "show");

  private static final Pattern NAMED = Pattern.compile("[\\w-]{1,32}[=*]");

  private final String value;
  private final List<List<Word>> commands = new ArrayList<>();

  private boolean shellWords;

  private CommandWords(String value) {
    this.value = value;
    commands.add(new ArrayList<>());
  }

  /** A line as it was typed. */
  static List<List<Word>> ofLine(String line) {
    var found = new CommandWords(line);
    found.addWords(0, line.length());
    return found.commands;
  }

  /** TACACS+ arguments, joined by spaces. */
  static List<List<Word>> ofArguments(String arguments) {
    var found = new CommandWords(arguments);
    for (Matcher word = WORD.matcher(arguments); word.find(); ) {
      found.addPair(word.start(), word.end());
    }
    return found.commands;
  }

  /** RADIUS attributes, as {@link latchkey.radius.Transcript} writes them. */
  static List<List<Word>> ofAttributes(String attributes) {
    var found = new CommandWords(attributes);
    int open = attributes.indexOf('"');
    while (open >= 0) {
      int close = attributes.indexOf('"', open + 1);
      close = close < 0 ? attributes.length() : close;
      if (!attributes.startsWith(ARGUMENT, open + 1)) {
        found.commands.add(new ArrayList<>());
      }
      found.addPair(open + 1, close);
      open = attributes.indexOf('"', close + 1);
    }
    return found.commands;
  }

  /** An argument goes on with the command before it, and a pair of any other name ends that. */
  private void addPair(int start, int end) {
    Matcher name = NAMED.matcher(value).region(start, end);
    if (!name.lookingAt()) {
      addWords(start, end);
      return;
    }
    if (!value.startsWith(ARGUMENT, start)) {
      commands.add(new ArrayList<>());
    }
    addWords(value.startsWith("cmd", start) ? name.end() : start, end);
  }

  private void addWords(int start, int end) {
    Matcher word = WORD.matcher(value);
    int at = start;
    while (word.usePattern(shellWords ? SHELL_WORD : WORD).region(at, end).find()) {
      at = word.end();
      String text = Names.fold(word.group());
      if (SEPARATORS.contains(text)) {
        commands.add(new ArrayList<>());
        shellWords &= text.equals("|");
      } else if (text.endsWith(";")) {
        add(word.start(), at - 1);
        commands.add(new ArrayList<>());
      } else {
        add(word.start(), at);
      }
    }
  }

  private void add(int start, int end) {
    String typed = value.substring(start, end);
    String text = Names.fold(typed);
    shellWords |= commands.getLast().isEmpty() && WITH_SHELL_WORDS.contains(text);
    commands.getLast().add(new Word(start, end, text, typed));
  }
}
