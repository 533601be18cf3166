package latchkey.store.shells;

/**
 * A shard's newest loss of state.
 *
 * @param block that of the numbers which no lost shell can have, or 0 if nothing was ever lost
 * @param markIndex no mark up to this one hit a lost shell
 */
public record Loss(long block, long markIndex, long atMs) {
  /** One that stands for both. */
  public Loss with(Loss other) {
    if (block == 0 || other.block == 0) {
      return other.block == 0 ? this : other;
    }
    return new Loss(
        Math.max(block, other.block),
        Math.min(markIndex, other.markIndex),
        Math.max(atMs, other.atMs));
  }
}
