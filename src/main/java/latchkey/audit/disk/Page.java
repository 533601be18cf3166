package latchkey.audit.disk;

import latchkey.audit.Extent;

/** Whole lines of a file, which are read, and compressed, as one piece. */
record Page(long offset, int length, Extent extent) {
  /**
   * Smaller pages compress worse, and larger ones make a search read more that it does not want.
   */
  static final int BYTES = 128 << 10;

  long end() {
    return offset + length;
  }
}
