package latchkey.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code POST /v1/closed-names}: no revoked shell is left under these plain names.
 *
 * @param subjects as {@link RetiredNamesReply} lists them
 * @param seen from that listing, which the admin took before checking the boxes
 */
public record CloseNamesRequest(
    String requestId, List<String> subjects, Long seen, @Nullable String reason) {
  public static final int MAX_SUBJECTS = 5000;
}
