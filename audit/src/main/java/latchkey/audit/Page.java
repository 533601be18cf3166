package latchkey.audit;

/** Whole lines of a file, which are read, and compressed, as one piece. */
public record Page(long offset, int length, Extent extent) {
  /**
   * Smaller pages compress worse, and larger ones make a search read more that it does not want.
   */
  public static final int BYTES = 128 << 10;

  public long end() {
    return offset + length;
  }
}
