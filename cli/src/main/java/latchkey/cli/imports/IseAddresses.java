package latchkey.cli.imports;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import latchkey.model.Prefix;
import latchkey.model.Refused;

/** Reads one of a device's addresses in ISE, which may be a range of the last octet. */
final class IseAddresses {
  private static final Pattern RANGE =
      Pattern.compile("((?:[0-9]{1,3}\\.){3})([0-9]{1,3})-([0-9]{1,3})(?:/32)?");
  private static final Pattern STARS =
      Pattern.compile("([0-9]{1,3}(?:\\.[0-9]{1,3}){0,2})((?:\\.\\*){1,3})(?:/32)?");

  private IseAddresses() {}

  /** Whether it has a form of ISE's that {@link #of} may not read, and so is no mistake. */
  static boolean isARange(String text) {
    return text.matches("[0-9]+\\.[0-9./]*[-*(][-0-9./*() ]*");
  }

  /** Throws {@link Refused}. */
  static List<Prefix> of(String text) {
    Matcher stars = STARS.matcher(text);
    if (stars.matches()) {
      int length = Integer.SIZE - Byte.SIZE * stars.group(2).length() / 2;
      return List.of(
          Prefix.parse(stars.group(1) + stars.group(2).replace('*', '0') + "/" + length));
    }
    Matcher range = RANGE.matcher(text);
    if (!range.matches()) {
      return List.of(Prefix.parse(text));
    }
    var blocks = new ArrayList<Prefix>();
    int last = Integer.parseInt(range.group(3));
    for (int first = Integer.parseInt(range.group(2)); first <= last; ) {
      int size =
          Math.min(Integer.lowestOneBit(first | 256), Integer.highestOneBit(last - first + 1));
      int length = Integer.SIZE - Integer.numberOfTrailingZeros(size);
      blocks.add(Prefix.parse(range.group(1) + first + "/" + length));
      first += size;
    }
    return blocks;
  }
}
