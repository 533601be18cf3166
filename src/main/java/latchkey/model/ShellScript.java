package latchkey.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Finds the simple commands in a line of a POSIX shell, without their quotes, assignments and
 * redirects. Text that the shell only works out as it runs is {@link #UNKNOWN}.
 */
final class ShellScript {
  /** Stands for any text, of any number of words. No command holds this character. */
  static final char UNKNOWN = '\0';

  private static final List<String> ANY_COMMAND = List.of(String.valueOf(UNKNOWN));
  private static final Pattern ASSIGNMENT = Pattern.compile("\\w++\\+?=");
  private static final Pattern WORDS_AFTER_A_REDIRECT =
      Pattern.compile(">++ *+[^ ;&|)]++ ++[^;&|)]");
  private static final Set<String> KEYWORDS =
      Set.of("if", "then", "else", "elif", "fi", "do", "done", "while", "until", "!", "coproc");

  /** These change how the rest of the script is read. */
  private static final Set<String> UNREADABLE = Set.of("case", "alias", "hash");

  private static final int MAX_NESTING = 16;

  private final String text;
  private final int nesting;
  private final List<List<String>> commands;
  private final List<String> words = new ArrayList<>();
  private final StringBuilder word = new StringBuilder();
  private boolean inWord;
  private boolean redirected;
  private int at;

  private ShellScript(String text, int at, int nesting, List<List<String>> commands) {
    this.text = text;
    this.at = at;
    this.nesting = nesting;
    this.commands = commands;
  }

  /** Each is its words, and none is empty. */
  static List<List<String>> commandsIn(String script) {
    var commands = new ArrayList<List<String>>();
    if (script.indexOf(UNKNOWN) >= 0) {
      commands.add(ANY_COMMAND);
    }
    new ShellScript(script, 0, 0, commands).read(false);
    return commands;
  }

  /** Gives the place after the end, which for a substitution is its closing parenthesis. */
  private int read(boolean substitution) {
    if (nesting > MAX_NESTING) {
      commands.add(ANY_COMMAND);
      return text.length();
    }
    int open = 0;
    while (at < text.length() && (open >= 0 || !substitution)) {
      char c = text.charAt(at++);
      switch (c) {
        case ' ' -> endWord();
        case ';', '|', '(', ')' -> {
          open += c == '(' ? 1 : c == ')' ? -1 : 0;
          endCommand();
        }
        case '&' -> ampersand();
        case '<', '>' -> redirect();
        default -> partOfAWord(c);
      }
    }
    endCommand();
    return at;
  }

  /**
   * Bash reads {@code &>} as a redirect, and other shells as the end of a command. They differ only
   * if words follow the redirect.
   */
  private void ampersand() {
    if (WORDS_AFTER_A_REDIRECT.matcher(text).region(at, text.length()).lookingAt()) {
      commands.add(ANY_COMMAND);
    }
    endCommand();
  }

  private void redirect() {
    if (inWord && word.chars().allMatch(Character::isDigit)) {
      word.setLength(0);
      inWord = false;
    }
    endWord();
    while (at < text.length() && "<>&|".indexOf(text.charAt(at)) >= 0) {
      at++;
    }
    redirected = true;
  }

  private void partOfAWord(char c) {
    boolean first = !inWord;
    boolean alone = first && (at == text.length() || " ;&|)".indexOf(text.charAt(at)) >= 0);
    if (c == '#' && first) {
      at = text.length();
    } else if ((c == '{' || c == '}') && alone) {
      endCommand();
    } else {
      inWord = true;
      switch (c) {
        case '\'' -> word.append(until('\''));
        case '"' -> doubleQuoted();
        case '\\' -> word.append(at < text.length() ? text.charAt(at++) : c);
        case '*', '?', '{' -> word.append(UNKNOWN);
        case '[' -> word.append(alone || text.startsWith("[ ", at) || isTest() ? c : UNKNOWN);
        default -> letterOrExpansion(c);
      }
    }
  }

  private boolean isTest() {
    return "[".contentEquals(word) && text.startsWith(" ", at);
  }

  private void doubleQuoted() {
    while (at < text.length()) {
      char c = text.charAt(at++);
      if (c == '"') {
        return;
      }
      if (c == '\\' && at < text.length() && "$`\"\\".indexOf(text.charAt(at)) >= 0) {
        word.append(text.charAt(at++));
      } else {
        letterOrExpansion(c);
      }
    }
  }

  private void letterOrExpansion(char c) {
    word.append(c == '$' || c == '`' ? UNKNOWN : c);
    if (c == '`') {
      String inner = until('`');
      if (inner.contains("\\")) {
        commands.add(ANY_COMMAND);
      }
      new ShellScript(inner, 0, nesting + 1, commands).read(false);
    } else if (c == '$' && text.startsWith("(", at)) {
      at = new ShellScript(text, at + 1, nesting + 1, commands).read(true);
    } else if (c == '$' && quotesInItsOwnWay()) {
      commands.add(ANY_COMMAND);
    }
  }

  /** Shells disagree about the quotes in {@code ${a:-"b"}}, and about {@code $'a\'b'}. */
  private boolean quotesInItsOwnWay() {
    if (!text.startsWith("{", at)) {
      return text.startsWith("'", at);
    }
    return !until('}').matches("[^'\"`(\\\\]*");
  }

  private String until(char end) {
    int found = text.indexOf(end, at);
    String between = text.substring(at, found < 0 ? text.length() : found);
    at = found < 0 ? text.length() : found + 1;
    return between;
  }

  private void endWord() {
    if (!inWord) {
      return;
    }
    String done = word.toString();
    if (KEYWORDS.contains(done) && words.equals(List.of("time"))) {
      words.clear();
    }
    boolean beforeProgram =
        words.isEmpty() && (KEYWORDS.contains(done) || ASSIGNMENT.matcher(done).lookingAt());
    if (!redirected && !beforeProgram) {
      words.add(done);
    }
    word.setLength(0);
    inWord = false;
    redirected = false;
  }

  private void endCommand() {
    endWord();
    redirected = false;
    if (!words.isEmpty()) {
      commands.add(UNREADABLE.contains(words.getFirst()) ? ANY_COMMAND : List.copyOf(words));
      words.clear();
    }
  }
}
