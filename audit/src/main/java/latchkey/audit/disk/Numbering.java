package latchkey.audit.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.UUID;
import latchkey.audit.Stored;

/**
 * Numbers the records of one file that have none. Their run is made from the first of them, so the
 * same file always gets the same numbers, and is found once however often it is put back.
 */
final class Numbering {
  private String run = "";
  private long seq;

  String apply(String lines) {
    var numbered = new StringBuilder();
    int start = 0;
    for (int end; (end = lines.indexOf('\n', start)) >= 0; start = end + 1) {
      String line = lines.substring(start, end);
      numbered.append(Stored.lacksNumber(line) ? next(line) : line).append('\n');
    }
    return numbered.append(lines, start, lines.length()).toString();
  }

  private String next(String line) {
    if (seq == 0) {
      long hash = UUID.nameUUIDFromBytes(line.getBytes(ISO_8859_1)).getLeastSignificantBits();
      run = "0" + Long.toUnsignedString(hash, Character.MAX_RADIX); // before every later run
    }
    return Stored.numbered(line, run, ++seq);
  }
}
