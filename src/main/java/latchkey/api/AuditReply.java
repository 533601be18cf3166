package latchkey.api;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * {@code GET /v1/audit}: one page.
 *
 * @param records in time order, as the audit files have them
 * @param unanswered regions whose records are missing, in whole or in part
 * @param next present if there may be more, even on an empty page
 */
public record AuditReply(List<JsonNode> records, List<String> unanswered, @Nullable String next) {}
