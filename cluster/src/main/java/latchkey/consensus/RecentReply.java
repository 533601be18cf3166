package latchkey.consensus;

import java.util.function.Supplier;
import latchkey.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * The last answer to a question that hundreds of servers ask as they start. Making it for each of
 * them would fill the loop that renews their leases. Call it on the loop.
 */
public final class RecentReply {
  private final Loop loop;
  private @Nullable SharedReply reply;
  private Object madeFrom = "";
  private long madeAtMs;

  public RecentReply(Loop loop) {
    this.loop = loop;
  }

  /**
   * The last answer if it is younger than this, or else a new one.
   *
   * @param version whatever no answer may lag behind. A change of it ends the last one
   */
  public SharedReply orElse(long maxAgeMs, Object version, Supplier<?> answer) {
    long nowMs = loop.monotonicMs();
    if (reply == null || nowMs - madeAtMs >= maxAgeMs || !version.equals(madeFrom)) {
      reply = new SharedReply(answer.get());
      madeFrom = version;
      madeAtMs = nowMs;
    }
    return reply;
  }
}
