package latchkey.drill.history;

import java.util.List;
import latchkey.wire.Since;

/**
 * What a service was told on one device, before and after the first of its two passwords was
 * revoked.
 *
 * @param submittedUs when that revocation was first sent
 * @param savedUs when it was reported as saved, or {@link FaultSpan#NEVER}
 */
@Since(7)
public record Rotation(int region, int device, long submittedUs, long savedUs, List<Try> tries)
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

  /** One request. */
  public record Try(With with, Probe probe) {}
}
