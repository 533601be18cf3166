package latchkey.api;

import org.jspecify.annotations.Nullable;
import tools.jackson.databind.annotation.JsonDeserialize;

/**
 * {@code POST /v1/reverts}: undo one change of devices, roles or grants, as a new change.
 *
 * @param index the one that the change was saved at
 * @param partly true to leave alone what cannot be undone, or what a later change has edited
 * @param newDeviceSecret the secret of each device that is put back
 */
public record RevertRequest(
    String requestId,
    Long index,
    @JsonDeserialize(using = NeverNull.class) boolean dryRun,
    @Nullable Boolean partly,
    @Nullable String newDeviceSecret) {
  @Override
  public String toString() {
    return "RevertRequest[" + requestId + "]";
  }
}
