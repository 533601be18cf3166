package latchkey.api;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * One page of a list of records, of locks, or of access.
 *
 * @param records in order of name
 * @param next present if there are more
 * @param index the mark index of the server that answers
 * @param state that server's. Unless it is {@code current}, later changes may be missing
 * @param snapshot names the estate that the page is from, if a snapshot was asked for
 * @param total on the first page of access, the rows of all its pages
 * @param missing says what the page lacks, if anything
 */
public record ListReply(
    List<JsonNode> records,
    @Nullable String next,
    long index,
    String state,
    @Nullable String snapshot,
    @Nullable Long total,
    @Nullable String missing) {
  public static final int MAX_LIMIT = 5000;

  /** Asks for a snapshot of the present estate. */
  public static final String NEW_SNAPSHOT = "new";

  /** The one field of a listed record that {@code apply} does not take. */
  public static final String STATUS = "status";
}
