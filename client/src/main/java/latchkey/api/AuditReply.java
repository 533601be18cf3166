package latchkey.api;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * {@code GET /v1/audit}: one page.
 *
 * @param records in time order, as the audit files have them
 * @param unanswered regions whose records are missing, in whole or in part
 * @param gaps on the first page, if a region has lost records. It is then also unanswered
 * @param next present if there may be more, even on an empty page
 * @param reached with {@code next}, the time that the search has come to
 */
public record AuditReply(
    List<JsonNode> records,
    List<String> unanswered,
    @Nullable List<Gap> gaps,
    @Nullable String next,
    @Nullable String reached) {
  /**
   * A period of which a region no longer has all its records.
   *
   * @param since absent if it is not known when that began
   */
  public record Gap(String region, @Nullable String since, String until) {}
}
