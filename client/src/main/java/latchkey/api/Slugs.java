package latchkey.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.text.Normalizer;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;

/** Makes a group's name, which is ASCII, out of text in any script. */
public final class Slugs {
  private static final int MAX_LENGTH = 64;
  private static final int HASH_LENGTH = 8;
  private static final Pattern LATIN_ACCENTS = Pattern.compile("(?<=[a-z])\\p{M}+");
  private static final Pattern BETWEEN_WORDS = Pattern.compile("[^\\p{L}\\p{M}\\p{N}._-]+");
  private static final Pattern NOT_ASCII = Pattern.compile("-*[^ -~][^a-z0-9]*+");
  private static final Pattern LEADING_SIGNS = Pattern.compile("^[._-]+");
  private static final Pattern NEGATION = Pattern.compile("^[!¬~]\\s*(?=[\\p{L}\\p{N}])");

  /** The Latin letters that Unicode does not take apart. */
  private static final Map<String, String> LETTERS =
      Map.of(
          "ł", "l", "ø", "o", "đ", "d", "ð", "d", "ı", "i", "ß", "ss", "æ", "ae", "œ", "oe", "þ",
          "th");

  private Slugs() {}

  /** Text that is too long, or not Latin, ends in a hash, so that two such names stay apart. */
  public static String of(String text) {
    String plain = Normalizer.normalize(text, Normalizer.Form.NFKD).toLowerCase(Locale.ROOT);
    if (!isAscii(plain)) {
      for (Map.Entry<String, String> letter : LETTERS.entrySet()) {
        plain = plain.replace(letter.getKey(), letter.getValue());
      }
      plain = LATIN_ACCENTS.matcher(plain).replaceAll("");
    }
    String slug = BETWEEN_WORDS.matcher(plain).replaceAll(" ").strip().replace(' ', '-');
    if (slug.length() > MAX_LENGTH || !isAscii(slug)) {
      String start = NOT_ASCII.matcher(slug).replaceAll("-").replaceFirst("-$", "");
      String hash = UUID.nameUUIDFromBytes(slug.getBytes(UTF_8)).toString();
      slug =
          start.substring(0, Math.min(start.length(), MAX_LENGTH - HASH_LENGTH - 1))
              + "-"
              + hash.substring(0, HASH_LENGTH);
    }
    return LEADING_SIGNS.matcher(slug).replaceFirst("");
  }

  /** A group as a file gives it. A grant can thus name a site in the site's own script. */
  public static String group(String text) {
    return isAscii(text) ? text : of(withNot(text));
  }

  /** Spells out a leading sign that negates a tag, which a slug would drop. */
  public static String withNot(String tag) {
    return NEGATION.matcher(tag).replaceFirst("not ");
  }

  private static boolean isAscii(String text) {
    return text.chars().allMatch(c -> c < 128);
  }
}
