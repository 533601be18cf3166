package latchkey.server.audit;

import java.util.BitSet;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import latchkey.model.Names;

/**
 * Masks the passwords and keys in commands, and as little else as it can, since the rest is
 * evidence. It takes time in proportion to the text's length.
 */
final class CommandSecrets {
  private static final String MASK = "[secret]";

  /** Every rule needs one of these, and few commands have any. */
  private static final List<String> CLUES =
      List.of(
          "pass",
          "secr",
          "key",
          "snmp",
          "auth",
          "psk",
          "cak",
          "pmk",
          "token",
          " spi ",
          "rmon",
          "communit",
          "://",
          "$",
          " -",
          "=-");

  /** For each ASCII character, the clues that start with it in either case. */
  private static final String[][] CLUES_BY_START =
      IntStream.range(0, 128)
          .mapToObj(
              c ->
                  CLUES.stream()
                      .filter(clue -> clue.charAt(0) == Character.toLowerCase(c))
                      .toArray(String[]::new))
          .toArray(String[][]::new);

  /** A password in a URL, an assignment, or a crypt hash. The group that matched is the secret. */
  private static final Pattern INSIDE_A_WORD =
      Pattern.compile(
          "://[^\\s:/]*+:([^\\s]{1,256})@"
              + "|(?i:(?<!by)pass|passwd|password|secret|token|key|cak|community)=(?!\\[withheld])"
              + "(\"[^\"]*+\"|'[^']*+'|(?:[^\\s\"&;]|;(?=\\S))++)"
              + "|(\\$(?:[0-9][a-z]?|y|sha1)\\$[^\\s\"']++)");

  /** Details hold a device's {@code name=value} pairs, or else the server's own reason. */
  private static final Pattern SENTENCE = Pattern.compile("[A-Z][^=*]*+(?<=\\.)");

  private CommandSecrets() {}

  /** The value of this field of a record, masked if the field can hold a command. */
  static String mask(String field, String value) {
    if (!field.equals("command") && !field.equals("details") && !field.equals("attributes")) {
      return value;
    }
    if (!hasAClue(value) || (field.equals("details") && SENTENCE.matcher(value).matches())) {
      return value;
    }
    var hidden = new BitSet();
    List<List<CommandWords.Word>> commands =
        switch (field) {
          case "command" -> CommandWords.ofLine(value);
          case "details" -> CommandWords.ofArguments(value);
          default -> CommandWords.ofAttributes(value);
        };
    boolean feedsPasswords = ProgramSecrets.feedsPasswords(Names.fold(value));
    for (List<CommandWords.Word> words : commands) {
      var command = new MaskedCommand(words, hidden);
      if (!ProgramSecrets.hideIn(command, feedsPasswords)) {
        ConfigurationSecrets.hideIn(command);
      }
    }
    for (Matcher found = INSIDE_A_WORD.matcher(value); found.find(); ) {
      int group = found.start(1) >= 0 ? 1 : found.start(2) >= 0 ? 2 : 3;
      hidden.set(found.start(group), found.end(group));
    }
    return without(hidden, value);
  }

  /** Every record passes through here, so it copies nothing. */
  private static boolean hasAClue(String text) {
    for (int at = 0; at < text.length(); at++) {
      for (String clue : CLUES_BY_START[text.charAt(at) & 127]) {
        if (startsWith(text, at, clue)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Letters that differ in case differ in one bit. Other such pairs only cost a closer look. */
  private static boolean startsWith(String text, int at, String clue) {
    int same = 1;
    while (same < clue.length()
        && at + same < text.length()
        && (text.charAt(at + same) | ' ') == clue.charAt(same)) {
      same++;
    }
    return same == clue.length();
  }

  private static String without(BitSet hidden, String value) {
    var masked = new StringBuilder();
    int copied = 0;
    for (int start = hidden.nextSetBit(0); start >= 0; start = hidden.nextSetBit(copied)) {
      masked.append(value, copied, start).append(MASK);
      copied = hidden.nextClearBit(start);
    }
    return masked.append(value, copied, value.length()).toString();
  }
}
