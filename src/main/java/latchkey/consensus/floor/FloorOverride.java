package latchkey.consensus.floor;

import java.util.function.Consumer;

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
}
