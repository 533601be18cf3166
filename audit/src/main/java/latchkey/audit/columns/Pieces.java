package latchkey.audit.columns;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;

/** The distinct pieces of one column of a page, as they are read. */
final class Pieces {
  final byte[] text;

  /** One more than there are pieces. */
  private final int[] starts;

  /** There are no more pieces than {@code most}. */
  Pieces(byte[] text, int most) {
    this.text = text;
    var found = new int[most + 1];
    int count = 0;
    for (int at = 0; at < text.length; found[++count] = at) {
      at = Bytes.find(text, '\n', at, text.length) + 1;
    }
    starts = count == most ? found : Arrays.copyOf(found, count + 1);
  }

  int count() {
    return starts.length - 1;
  }

  int start(int index) {
    return starts[index];
  }

  int end(int index) {
    return starts[index + 1] - 1;
  }

  /** The index of the piece that has this byte. */
  int at(int offset) {
    int found = Arrays.binarySearch(starts, offset);
    return found >= 0 ? found : -found - 2;
  }

  String get(int index) {
    return new String(text, start(index), end(index) - start(index), ISO_8859_1);
  }
}
