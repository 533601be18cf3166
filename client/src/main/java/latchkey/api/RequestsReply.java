package latchkey.api;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code GET /v1/requests}: those that the caller may see, the newest first. */
public record RequestsReply(List<Requested> requests) {
  /**
   * One request for a role.
   *
   * @param state {@code pending}, {@code approved}, {@code denied}, {@code lapsed} or {@code
   *     expired}
   * @param grant the one that lets the user ask
   */
  public record Requested(
      String id,
      String state,
      String user,
      String role,
      List<String> devices,
      String duration,
      String reason,
      String grant,
      Instant requestedAt,
      @Nullable String decidedBy,
      @Nullable Instant until,
      boolean youMayApprove) {}
}
