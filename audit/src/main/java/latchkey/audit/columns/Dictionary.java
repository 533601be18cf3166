package latchkey.audit.columns;

import java.util.Arrays;

/** One column of the page that is being written. It makes no objects once it has grown. */
final class Dictionary {
  /** A piece's number has 16 bits, and 0 is taken. */
  static final int MOST_PIECES = Character.MAX_VALUE;

  /** Crafted pieces that share a hash are then stored again, and cost no more time. */
  private static final int MOST_PROBES = 32;

  private static final long MIX = 0x9e37_79b9_7f4a_7c15L;

  final Bytes pieces = new Bytes();
  final Bytes lowBytes = new Bytes();
  final Bytes highBytes = new Bytes();

  /** Each has 16 bits of a piece's hash above its number, or is 0. */
  private final int[] slots = new int[2 * (MOST_PIECES + 1)];

  /** By number, from 1: where the piece's newline ends. */
  private final int[] ends = new int[MOST_PIECES + 1];

  private int count;

  /** Throws {@link IndexOutOfBoundsException} if there are too many distinct ones. */
  void add(byte[] text, int from, int to) {
    long hash = hash(text, from, to);
    int tag = (int) hash << Character.SIZE;
    int slot = (int) (hash >>> Integer.SIZE) & slots.length - 1;
    for (int probes = 0; slots[slot] != 0 && probes < MOST_PROBES; probes++) {
      int number = slots[slot] ^ tag;
      if (number >>> Character.SIZE == 0
          && Arrays.equals(pieces.array, start(number - 1), end(number - 1), text, from, to)) {
        lowBytes.add(number);
        highBytes.add(number >> Byte.SIZE);
        return;
      }
      slot = slot + 1 & slots.length - 1;
    }
    pieces.add(text, from, to);
    pieces.add('\n');
    ends[++count] = pieces.length;
    slots[slot] = tag | count;
    lowBytes.add(0);
    highBytes.add(0);
  }

  int count() {
    return count;
  }

  /** Of the distinct piece with this index, from 0. */
  int start(int index) {
    return ends[index];
  }

  int end(int index) {
    return ends[index + 1] - 1;
  }

  void clear() {
    Arrays.fill(slots, 0);
    count = pieces.length = lowBytes.length = highBytes.length = 0;
  }

  private static long hash(byte[] text, int from, int to) {
    long hash = to - from;
    int at = from;
    for (; at + Long.BYTES <= to; at += Long.BYTES) {
      hash = Long.rotateLeft((hash ^ Bytes.word(text, at)) * MIX, 29);
    }
    for (; at < to; at++) {
      hash = 31 * hash + text[at];
    }
    hash *= MIX;
    return hash ^ hash >>> 29;
  }
}
