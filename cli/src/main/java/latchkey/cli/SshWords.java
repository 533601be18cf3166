package latchkey.cli;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A command line of {@code ssh} or {@code scp}, with Latchkey's options among its words. OpenSSH
 * has no long options, so each of those is ours.
 *
 * @param ours each as one word, {@code --name} or {@code --name=value}
 */
record SshWords(List<String> ours, List<Flag> flags, List<String> operands) {
  record Flag(char letter, @Nullable String value) {}

  enum Program {
    /** Options may follow the destination, but not the first word of the command. */
    SSH("BbcDEeFIiJLlmOoPpQRSWw", 2),
    SCP("cDFiJloPSX", Integer.MAX_VALUE);

    private final String lettersWithValues;
    private final int operandsThatEndOptions;

    Program(String lettersWithValues, int operandsThatEndOptions) {
      this.lettersWithValues = lettersWithValues;
      this.operandsThatEndOptions = operandsThatEndOptions;
    }
  }

  /** Letters that it does not know are left for the program to judge. */
  static SshWords parse(Program program, List<String> words, Predicate<String> oursTakesAValue) {
    var parsed = new SshWords(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    var left = new ArrayDeque<>(words);
    while (!left.isEmpty() && parsed.operands.size() < program.operandsThatEndOptions) {
      String word = left.remove();
      if (word.equals("--")) {
        break;
      } else if (word.startsWith("--") || word.equals("-h")) {
        parsed.ours.add(oursTakesAValue.test(word) ? word + "=" + valueOf(word, left) : word);
      } else if (word.startsWith("-") && word.length() > 1) {
        parsed.addFlags(program, word, left);
      } else {
        parsed.operands.add(word);
      }
    }
    parsed.operands.addAll(left);
    return parsed;
  }

  List<String> valuesOf(char letter) {
    var values = new ArrayList<String>();
    for (Flag flag : flags) {
      if (flag.letter() == letter && flag.value() != null) {
        values.add(flag.value());
      }
    }
    return values;
  }

  /** Where an option is given twice, ssh takes the first. */
  boolean asksForBatchMode() {
    return valuesOf('o').stream()
        .filter(it -> it.matches("(?i)\\s*BatchMode\\b.*"))
        .limit(1)
        .anyMatch(it -> it.matches("(?i).*\\b(yes|true)\\b.*"));
  }

  /** The program's own options, as words for it. */
  List<String> options() {
    var words = new ArrayList<String>();
    for (Flag flag : flags) {
      words.add("-" + flag.letter());
      if (flag.value() != null) {
        words.add(flag.value());
      }
    }
    return words;
  }

  private void addFlags(Program program, String word, Deque<String> left) {
    for (int at = 1; at < word.length(); at++) {
      char letter = word.charAt(at);
      if (!Character.isLetterOrDigit(letter)) {
        throw new IllegalArgumentException("'" + letter + "' is not the letter of an option");
      }
      if (program.lettersWithValues.indexOf(letter) >= 0) {
        String rest = word.substring(at + 1);
        flags.add(new Flag(letter, rest.isEmpty() ? valueOf("-" + letter, left) : rest));
        return;
      }
      flags.add(new Flag(letter, null));
    }
  }

  private static String valueOf(String option, Deque<String> left) {
    if (left.isEmpty()) {
      throw new IllegalArgumentException(option + " needs a value");
    }
    return left.remove();
  }
}
