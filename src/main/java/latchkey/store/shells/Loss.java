package latchkey.store.shells;

import latchkey.wire.Since;

/**
 * A shard's newest loss of state.
 *
 * @param block tells it from earlier ones, and is 0 if nothing was ever lost. Where names have
 *     numbers, it is that of the numbers which no lost shell can have
 * @param markIndex no mark up to this one hit a lost shell
 * @param provenAtMs see {@link #lastProvenAtMs}. It is 0 at a level that takes each for proven
 */
public record Loss(long block, long markIndex, long atMs, @Since(5) long provenAtMs) {
  public static final Loss NONE = new Loss(0, 0, 0, 0);

  private static final long NEVER = -1;

  /**
   * When the shard last found that it had surely lost state, which may include spends; or less than
   * 1.
   */
  public long lastProvenAtMs() {
    return provenAtMs == 0 ? atMs : provenAtMs;
  }

  /** With one more. Its time tells it from any other, also from one that has been forgotten. */
  public Loss andAnother(long markIndexBefore, boolean proven, long nowMs) {
    return with(
        new Loss(Math.max(block + 1, nowMs), markIndexBefore, nowMs, proven ? nowMs : NEVER));
  }

  /** One that stands for both. */
  public Loss with(Loss other) {
    if (block == 0 || other.block == 0 || equals(other)) {
      return other.block == 0 ? this : other;
    }
    return new Loss(
        Math.max(block, other.block),
        Math.min(markIndex, other.markIndex),
        Math.max(atMs, other.atMs),
        Math.max(lastProvenAtMs(), other.lastProvenAtMs()));
  }
}
