package latchkey.server.device.junos;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;

/** Part of a rule's pattern, which can be written as a POSIX extended expression. */
sealed interface Term {
  /** Whatever ends a command, so that a permit's wildcards must not match it. */
  String SIGNS = "|;>";

  Pattern SPECIAL = Pattern.compile("[.\\[\\\\()*+?{|^$]");

  /** One character: any of these, which are printable ASCII, or with {@code not} any other. */
  record Letter(String among, boolean not) implements Term {}

  record Sequence(List<Term> terms) implements Term {}

  record Choice(List<Term> terms) implements Term {}

  record Repeat(Term term, String count) implements Term {
    /** {@link Integer#MAX_VALUE} stands for no limit. */
    static Repeat of(Term term, int least, int most) {
      boolean endless = most == Integer.MAX_VALUE;
      String count = "{" + least + "," + (endless ? "" : most) + "}";
      return new Repeat(term, !endless || least > 1 ? count : least == 0 ? "*" : "+");
    }

    int least() {
      return count.startsWith("{")
          ? Integer.parseInt(count.replaceAll("[{}]|,.*", ""))
          : count.equals("+") ? 1 : 0;
    }

    int most() {
      String digits = count.equals("?") ? "1" : count.replaceAll(".*[{,]|[}*+]", "");
      return digits.isEmpty() ? Integer.MAX_VALUE : Integer.parseInt(digits);
    }
  }

  /** The end of a command, which filters may follow. Only a deny may hold one. */
  record End() implements Term {}

  /** What POSIX has no way to say. It is written as a wildcard, so only a deny may hold one. */
  record Unknown() implements Term {}

  default boolean isExact() {
    return switch (this) {
      case Letter _, End _ -> true;
      case Sequence(List<Term> terms) -> terms.stream().allMatch(Term::isExact);
      case Choice(List<Term> terms) -> terms.stream().allMatch(Term::isExact);
      case Repeat(Term term, String _) -> term.isExact();
      case Unknown() -> false;
    };
  }

  /** No wildcard in the result matches any of the characters in {@code except}. */
  default String posix(String except) {
    return switch (this) {
      case Letter(String among, boolean not) -> letter(among, not, except);
      case Sequence(List<Term> terms) ->
          terms.stream().map(it -> it.posix(except)).collect(joining());
      case Choice(List<Term> terms) -> choice(terms.stream().map(it -> it.posix(except)).toList());
      case Repeat(Term term, String count) -> {
        String inner = term.posix(except);
        yield inner.isEmpty() ? "" : (term instanceof Letter ? inner : "(" + inner + ")") + count;
      }
      case End() -> " *(\\|.*)?$";
      case Unknown() -> ".*";
    };
  }

  static String quoted(String text) {
    return SPECIAL.matcher(text).replaceAll("\\\\$0");
  }

  /** POSIX has no empty alternative. */
  private static String choice(List<String> all) {
    String some = all.stream().filter(it -> !it.isEmpty()).collect(joining("|"));
    return some.isEmpty() ? "" : "(" + some + ")" + (all.contains("") ? "?" : "");
  }

  private static String letter(String among, boolean not, String except) {
    if (!not && among.length() == 1 && !except.contains(among)) {
      return quoted(among);
    }
    IntPredicate listed = c -> except.indexOf(c) >= 0 ? not : among.indexOf(c) >= 0;
    var plain = new StringBuilder();
    for (char c = ' '; c <= '~'; c++) {
      plain.append(listed.test(c) ? String.valueOf(c) : "");
    }
    if (plain.length() <= (not ? 0 : 1)) {
      return not ? "." : quoted(plain.toString());
    }
    // Inside brackets these four are plain only at certain places, and a backslash only if doubled.
    String inside =
        (listed.test(']') ? "]" : "")
            + plain
                .toString()
                .replaceAll("[]^\\[-]", "")
                .replace("\\", "\\\\")
                .replace("0123456789", "0-9")
                .replace("abcdefghijklmnopqrstuvwxyz", "a-z")
                .replace("ABCDEFGHIJKLMNOPQRSTUVWXYZ", "A-Z")
            + (listed.test('[') ? "[" : "")
            + (listed.test('^') ? "^" : "")
            + (listed.test('-') ? "-" : "");
    return not ? "[^" + inside + "]" : "[" + (inside.equals("^-") ? "-^" : inside) + "]";
  }
}
