package latchkey.directory;

import latchkey.wire.Since;

/**
 * How far one directory member has applied the feed, and the chain of its view there.
 *
 * @param entryMs the time of the last entry that it has applied
 */
public record Applied(long index, @Since(2) long chain, @Since(4) long entryMs) {
  /**
   * In one log neither the index nor the time runs backward, so these two are from different ones.
   */
  public boolean isLaterYetBehind(Applied other) {
    return other.entryMs != 0 && entryMs > other.entryMs && index < other.index;
  }
}
