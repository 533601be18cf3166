package latchkey.cli.imports;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

/** A file to import. A byte that is no UTF-8 matters only in what is read, as a comment is not. */
public record Source(String name, String text) {
  private static final String UNREADABLE = "\uFFFD";

  /** In UTF-8, or in UTF-16 with a byte order mark. */
  public static Source of(String name, byte[] bytes) {
    boolean wide = bytes.length > 0 && (bytes[0] & 0xfe) == 0xfe;
    String text = new String(bytes, wide ? UTF_16 : UTF_8);
    return new Source(name, text.replaceFirst("^\uFEFF", "").replaceAll("\r\n?", "\n"));
  }

  static String readable(String value, Place place) {
    if (value.contains(UNREADABLE)) {
      throw place.fault("This is not UTF-8. Save the file so, in Excel as CSV UTF-8.");
    }
    return value;
  }
}
