package latchkey.drill.history;

import java.util.List;
import latchkey.wire.Since;

/**
 * What a service was told in one region, before and after the first of its two passwords was
 * revoked.
 *
 * @param submittedUs when that revocation was first sent
 * @param savedUs when it was reported as saved, or {@link FaultSpan#NEVER}
 */
@Since(7)
public record Rotation(int region, long submittedUs, long savedUs, List<Try> tries)
    implements Entry {
  /** What a request came with. */
  public enum With {
    OLD_PASSWORD,
    /** A shell that the old password opened before the run. */
    OLD_SHELL,
    NEW_PASSWORD,
    NEW_SHELL,
    /** The new password, from an address that is not the service's. */
    ANOTHER_ADDRESS
  }

  /** A request that got a yes or a no. */
  public record Try(With with, String server, long sentUs, long endedUs, boolean granted) {}
}
