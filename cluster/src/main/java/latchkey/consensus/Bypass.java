package latchkey.consensus;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import latchkey.link.Lane;

/** One kind of way round a lost route, for {@link Detours} to take. */
interface Bypass {
  /** Whether there is such a way to this process. */
  boolean leadsTo(String target);

  /** The processes through which to look for a silent one now, after so many looks in vain. */
  List<String> toTry(String target, int looks);

  /**
   * Whether a first call takes so long that a way should be kept ready beside a busy direct one.
   */
  boolean isSlowToOpen();

  /** Whether that is so beside a way that is seldom used, too. */
  default boolean isWorthKeepingIdle() {
    return true;
  }

  CompletableFuture<byte[]> call(
      String through, String target, Lane lane, byte[] call, long timeoutMs);
}
