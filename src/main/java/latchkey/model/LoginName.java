package latchkey.model;

import java.util.List;
import java.util.stream.Stream;
import latchkey.wire.Feature;

/**
 * The name that is typed at a device: a principal's own, or that with a number. Each number has
 * lines of its own, so a numbered name gets past a bar without lifting it.
 *
 * <p>A numbered name is spelt {@code alice+1}, or {@code _alice.1} where {@code useradd} must take
 * it. If that is too long for the device, the principal is abbreviated to its first characters and
 * a tag, as in {@code svc-config+hqzkxwpfbma100000}. No principal's name has a {@code +} or starts
 * with {@code _}. Every spelling is read on every device, and names the same lines.
 *
 * @param number 0 for the plain name
 */
public record LoginName(String principal, long number) {
  /** How a platform's numbered names are spelt. */
  public enum Spelling {
    /** As in {@code alice+1}. */
    PLUS,
    /** As in {@code _alice.1}. */
    DOT
  }

  private static final int MAX_DIGITS = 15;

  /** These hold 51 bits of a hash, and fit in 28 characters with any number. */
  private static final int TAG_LETTERS = 11;

  /**
   * Folds the case. Text without a well-formed number is taken whole as a principal's name. An
   * abbreviated name gets a principal that cannot exist, which {@link Abbreviations} can replace.
   */
  public static LoginName parse(String typed) {
    String name = Names.fold(typed);
    int plus = name.indexOf('+');
    int from = plus < 0 && name.startsWith("_") ? 1 : 0;
    int separator = from == 0 ? plus : name.lastIndexOf('.');
    if (separator <= from) {
      return new LoginName(name, 0);
    }
    int digits = skip(name, separator + 1, 'a', 'z');
    int letters = digits - separator - 1;
    if ((letters != 0 && letters != TAG_LETTERS) || !isNumber(name, digits)) {
      return new LoginName(name, 0);
    }
    String tag = letters == 0 ? "" : '+' + name.substring(separator + 1, digits);
    return new LoginName(
        name.substring(from, separator) + tag, Long.parseLong(name.substring(digits)));
  }

  public static boolean isNumbered(String typed) {
    return (typed.indexOf('+') > 0 || typed.startsWith("_")) && parse(typed).number() != 0;
  }

  /** Whether it is a numbered name in a spelling that this feature level has. */
  public static boolean isNumberedAt(int level, String typed) {
    return isNumbered(typed)
        && (Feature.NAMES_THAT_FIT.isOnAt(level) || parse(typed).text().equals(Names.fold(typed)));
  }

  public boolean isAbbreviated() {
    return number != 0 && principal.indexOf('+') > 0;
  }

  /** Whether this is one of that principal's names. */
  public boolean canBeOf(String other) {
    return isAbbreviated()
        ? tag().equals(tagOf(other))
            && other.startsWith(principal.substring(0, principal.indexOf('+')))
        : principal.equals(other);
  }

  /** The usual spelling, whatever the device. */
  public String text() {
    return number == 0 ? principal : principal + '+' + number;
  }

  /** The spelling that a mint gives for such a device. */
  public String textOn(Platform platform, int level) {
    return number != 0 && Feature.NAMES_THAT_FIT.isOnAt(level) ? fitting(platform) : text();
  }

  /** Each spelling that a mint may ever have given for such a device, the newest first. */
  public List<String> spellingsOn(Platform platform) {
    return Stream.of(number == 0 ? principal : fitting(platform), text()).distinct().toList();
  }

  /** Of an abbreviated name. */
  String tag() {
    return principal.substring(principal.indexOf('+') + 1);
  }

  static String tagOf(String principal) {
    long hash = Digest.of(principal).high() >>> 1;
    var tag = new StringBuilder();
    for (; tag.length() < TAG_LETTERS; hash /= 26) {
      tag.append((char) ('a' + hash % 26));
    }
    return tag.toString();
  }

  private String fitting(Platform platform) {
    String start = platform.spelling() == Spelling.DOT ? "_" : "";
    String separator = platform.spelling() == Spelling.DOT ? "." : "+";
    int room = platform.longestUserName() - (start + separator + number).length();
    return principal.length() <= room
        ? start + principal + separator + number
        : start
            + principal.substring(0, Math.max(room - TAG_LETTERS, 1))
            + separator
            + tagOf(principal)
            + number;
  }

  private static boolean isNumber(String text, int from) {
    int length = text.length() - from;
    return length > 0
        && length <= MAX_DIGITS
        && text.charAt(from) != '0'
        && skip(text, from, '0', '9') == text.length();
  }

  /** The first place from this one whose character is outside the range. */
  private static int skip(String text, int from, char lowest, char highest) {
    int at = from;
    while (at < text.length() && text.charAt(at) >= lowest && text.charAt(at) <= highest) {
      at++;
    }
    return at;
  }
}
