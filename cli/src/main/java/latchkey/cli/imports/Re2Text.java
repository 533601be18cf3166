package latchkey.cli.imports;

import static java.util.stream.Collectors.joining;

import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;
import latchkey.cli.imports.Regex.Anchor;
import latchkey.cli.imports.Regex.Either;
import latchkey.cli.imports.Regex.Letter;
import latchkey.cli.imports.Regex.Repeat;
import latchkey.cli.imports.Regex.Sequence;

/**
 * Writes a pattern for a rule. It puts brackets around what {@code apply} would take for a slip: a
 * loose space, or a letter before a star.
 */
final class Re2Text {
  private static final Pattern LOOSE_SPACE = Pattern.compile("^ | $|(?<= ) ");

  private Re2Text() {}

  static String of(Regex pattern) {
    return LOOSE_SPACE.matcher(text(pattern)).replaceAll("[ ]");
  }

  private static String text(Regex pattern) {
    return switch (pattern) {
      case Letter letter -> letter(letter, false);
      case Sequence(List<Regex> parts) -> parts.stream().map(Re2Text::text).collect(joining());
      case Either(List<Regex> choices) ->
          choices.stream().map(Re2Text::text).collect(joining("|", "(", ")"));
      case Repeat(Regex body, int least, int most) -> {
        String count = count(least, most);
        yield switch (body) {
              case Letter letter -> letter(letter, count.equals("*"));
              case Either _ -> text(body);
              default -> "(" + text(body) + ")";
            }
            + count;
      }
      case Anchor _ -> throw new AssertionError("anchors were rewritten");
    };
  }

  private static String count(int least, int most) {
    if (most == Regex.UNBOUNDED) {
      return least == 0 ? "*" : least == 1 ? "+" : "{" + least + ",}";
    }
    return least == most ? "{" + least + "}" : most == 1 ? "?" : "{" + least + "," + most + "}";
  }

  private static String letter(Letter letter, boolean inBrackets) {
    BitSet listed = letter.listed();
    if (listed.isEmpty()) {
      assert letter.negated();
      return ".";
    }
    if (listed.cardinality() == 1 && !letter.negated() && !inBrackets) {
      return escaped(listed.nextSetBit(0), "\\.+*?()|[]{}^$");
    }
    var text = new StringBuilder(letter.negated() ? "[^" : "[");
    for (int first = listed.nextSetBit(0); first >= 0; ) {
      int end = listed.nextClearBit(first);
      text.append(escaped(first, "\\[]^-"));
      if (end - first > 1) {
        text.append(end - first > 2 ? "-" : "").append(escaped(end - 1, "\\[]^-"));
      }
      first = listed.nextSetBit(end);
    }
    return text.append(']').toString();
  }

  private static String escaped(int letter, String signs) {
    return Character.isISOControl(letter)
        ? "\\x%02x".formatted(letter)
        : (signs.indexOf(letter) >= 0 ? "\\" : "") + (char) letter;
  }
}
