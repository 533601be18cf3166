package latchkey.consensus.floor;

import java.util.function.Consumer;
import latchkey.consensus.Position;

/**
 * An operator's leave to start without a floor, at the risk of losing committed entries. It is used
 * only if no floor can be had that some log still reaches.
 *
 * @param audit is told what was done and why, before it takes effect
 */
public record FloorOverride(String reason, Consumer<String> audit) {
  public FloorOverride {
    if (reason.isBlank()) {
      throw new IllegalArgumentException("an override needs a reason, for the audit log");
    }
  }

  /**
   * The era that an override would begin now, in a group that is known to have reached this one.
   */
  public static long eraAfter(long era, long wallMs) {
    return FloorRules.newEra(era << Position.ERA_SHIFT, wallMs) >>> Position.ERA_SHIFT;
  }

  /**
   * From 0 to 4,095. It rises from a quarter of an hour before the clock gives this era, and then
   * starts again.
   */
  public static long secondInEra(long era, long timeMs) {
    return FloorRules.secondInEra(era, timeMs);
  }

  /** This era, and one more for each time that its {@link #secondInEra} has started again. */
  public static long eraBegunAt(long era, long timeMs) {
    return FloorRules.eraBegunAt(era, timeMs);
  }
}
