package latchkey.audit.columns;

import java.util.Arrays;

/** One column of the block that is being written. It makes no objects once it has grown. */
final class Dictionary {
  /** A piece's number has 16 bits, and 0 is taken. */
  static final int MOST_PIECES = Character.MAX_VALUE;

  /** Crafted pieces that share a hash are then stored again, and cost no more time. */
  private static final int MOST_PROBES = 32;

  final Bytes pieces = new Bytes();
  final Bytes lowBytes = new Bytes();
  final Bytes highBytes = new Bytes();

  private final boolean seeksRepeats;

  /** Each has 16 bits of a piece's hash above its number, or is 0. At most half are used. */
  private int[] slots = new int[64];

  /** By number, from 1: where the piece's newline ends. */
  private int[] ends = new int[slots.length / 2];

  private int count;

  /** A column whose pieces hardly ever repeat need not seek them. */
  Dictionary(boolean seeksRepeats) {
    this.seeksRepeats = seeksRepeats;
  }

  /** Throws {@link IndexOutOfBoundsException} if there are too many distinct ones. */
  void add(byte[] text, int from, int to) {
    int tag = seeksRepeats ? Bytes.hash(text, from, to) << Character.SIZE : 0;
    int number = seeksRepeats ? find(tag, text, from, to) : 0;
    lowBytes.add(number);
    highBytes.add(number >> Byte.SIZE);
    if (number != 0) {
      return;
    }
    if (count + 1 == ends.length && count < MOST_PIECES) {
      grow();
    }
    pieces.add(text, from, to);
    pieces.add('\n');
    ends[++count] = pieces.length;
    if (seeksRepeats) {
      insert(tag | count);
    }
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

  private int find(int tag, byte[] text, int from, int to) {
    int slot = firstSlot(tag);
    for (int probes = 0; slots[slot] != 0 && probes < MOST_PROBES; probes++) {
      int number = slots[slot] ^ tag;
      if (number >>> Character.SIZE == 0
          && Arrays.equals(pieces.array, start(number - 1), end(number - 1), text, from, to)) {
        return number;
      }
      slot = (slot + 1) & (slots.length - 1);
    }
    return 0;
  }

  private void insert(int entry) {
    int slot = firstSlot(entry);
    for (int probes = 1; slots[slot] != 0 && probes < MOST_PROBES; probes++) {
      slot = (slot + 1) & (slots.length - 1);
    }
    slots[slot] = entry;
  }

  private int firstSlot(int entry) {
    return (int) (((entry & 0xffff_0000L) * slots.length) >>> Integer.SIZE);
  }

  private void grow() {
    int[] old = slots;
    slots = new int[2 * old.length];
    ends = Arrays.copyOf(ends, 2 * ends.length);
    Arrays.stream(old).filter(entry -> entry != 0).forEach(this::insert);
  }
}
