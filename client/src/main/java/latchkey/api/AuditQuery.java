package latchkey.api;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The filters of {@code GET /v1/audit}.
 *
 * @param since records of this time are included
 * @param until records of this time are not
 * @param command RE2, which is sought anywhere in a command
 */
public record AuditQuery(
    @Nullable String user,
    @Nullable String device,
    @Nullable String event,
    @Nullable Instant since,
    @Nullable Instant until,
    @Nullable String command,
    @Nullable String outcome) {
  public static final int MAX_LIMIT = 10_000;

  /** Every event that any release has recorded. */
  public static final List<String> EVENTS =
      List.of(
          "account",
          "authorize",
          "backup",
          "change",
          "checkpoint",
          "close_line",
          "close_name",
          "disconnect",
          "dropped",
          "edit",
          "emergency_sign_in",
          "enrol",
          "extend",
          "extension_ended",
          "floor_override",
          "grow",
          "drain",
          "undrain",
          "upstream",
          "invite",
          "list_logins",
          "local_lock",
          "lock_here",
          "mark",
          "mint",
          "read_estate",
          "redeem",
          "restore",
          "search_audit",
          "secret_used",
          "sign_in",
          "slow_login",
          "start",
          "suppressed",
          "upgrade",
          "vouch");

  public AuditQuery(
      @Nullable String user,
      @Nullable String device,
      @Nullable String event,
      @Nullable Instant since,
      @Nullable Instant until) {
    this(user, device, event, since, until, null, null);
  }
}
