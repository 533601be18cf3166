package latchkey.audit.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import java.util.zip.CRC32C;
import latchkey.audit.Ranges;

/**
 * The text of what has been delivered, as it is stored. One wrong digit would name records that
 * never were, so its first line has a checksum of the rest. That line has the form of an empty
 * range, which a release without checksums reads and ignores.
 */
public final class Checksummed {
  private static final String LEAD = "#crc32c ";

  private Checksummed() {}

  public static String text(Ranges ranges) {
    return checked(ranges.text());
  }

  /**
   * Throws {@link IllegalArgumentException} if it is damaged. Earlier releases wrote no checksum.
   */
  public static Ranges parse(String text) {
    String rest = text.substring(text.indexOf('\n') + 1);
    if (text.contains(LEAD) && !text.equals(checked(rest))) {
      throw new IllegalArgumentException("its checksum is wrong");
    }
    return Ranges.parse(text);
  }

  /** Empty unless the text has a checksum, and that is right. */
  static Optional<Ranges> parseIfWhole(String text) {
    return text.equals(checked(text.substring(text.indexOf('\n') + 1)))
        ? Optional.of(Ranges.parse(text))
        : Optional.empty();
  }

  private static String checked(String text) {
    var crc = new CRC32C();
    crc.update(text.getBytes(UTF_8));
    return LEAD + Long.toHexString(crc.getValue()) + " 1 0\n" + text;
  }
}
