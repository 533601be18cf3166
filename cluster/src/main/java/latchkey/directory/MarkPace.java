package latchkey.directory;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import latchkey.consensus.Done;
import latchkey.model.Digest;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.runtime.Loop;

/**
 * Spaces out large batches of marks. Every server must apply each within its lease, and a leader
 * can commit them far faster (P10). Small requests pass them. Call it on the loop.
 */
final class MarkPace {
  private static final int LEAST_BULK = 500;
  private static final int MARKS_PER_MS = 25;

  /** It leaves time for the commit before the server gives up. */
  static final long LONGEST_WAIT_MS = 3000;

  private final Loop loop;

  /** By request. A server sends one again if it has waited for long. */
  private final Map<Digest, Long> turnsAtMs = new HashMap<>();

  private long freeAtMs = Long.MIN_VALUE;

  MarkPace(Loop loop) {
    this.loop = loop;
  }

  static boolean isBulk(Proposal.WriteMarks request) {
    return request.marks().size() >= LEAST_BULK;
  }

  /** Fails with {@link Refusal#OVERLOADED} if too many are waiting. */
  CompletableFuture<?> turnOf(DirectoryCommand change) {
    if (!(change instanceof DirectoryCommand.Proposed(Proposal.WriteMarks request))
        || !isBulk(request)) {
      return completedFuture(Done.DONE);
    }
    Proposal.Origin origin = request.origin();
    long nowMs = loop.monotonicMs();
    turnsAtMs.values().removeIf(atMs -> atMs < nowMs - LONGEST_WAIT_MS);
    long atMs = turnsAtMs.getOrDefault(origin.id(), Math.max(nowMs, freeAtMs));
    if (atMs - nowMs > LONGEST_WAIT_MS) {
      return failedFuture(new Refused(Refusal.OVERLOADED));
    }
    turnsAtMs.put(origin.id(), atMs);
    freeAtMs = Math.max(freeAtMs, atMs + request.marks().size() / MARKS_PER_MS);
    return atMs <= nowMs ? completedFuture(Done.DONE) : loop.after(atMs - nowMs);
  }
}
