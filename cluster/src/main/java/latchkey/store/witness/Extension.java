package latchkey.store.witness;

import java.util.List;
import java.util.Optional;
import latchkey.model.Decision;
import latchkey.model.credentials.SignIn;
import latchkey.wire.Since;

/**
 * How long a region's emergency grants work past the ceiling, in one cut. Times are the witness's.
 *
 * @param grantedAtMs when two people last agreed, or 0
 * @param by those two
 * @param waiting a request that has no second person yet
 */
@Since(7)
public record Extension(long grantedAtMs, long untilMs, List<String> by, Optional<Request> waiting)
    implements Decision {
  public static final Extension NONE = new Extension(0, 0, List.of(), Optional.empty());
  public static final long LONGEST_MS = 24 * 3_600_000;

  /** How long a request waits for its second person. */
  public static final long WAIT_MS = 15 * 60_000;

  /**
   * One person's word.
   *
   * @param atMs when a server of the region judged it
   */
  public record Request(SignIn by, String id, long forMs, long atMs) {}
}
