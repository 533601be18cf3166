package latchkey.api;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.annotation.JsonDeserialize;

/**
 * {@code POST /v1/syncs}: everybody that a job's sync should keep. Its other engineers have left.
 *
 * @param issuer the provider that knows them by their subjects
 * @param confirmRemovals true to let many leave at once
 */
public record SyncRequest(
    String requestId,
    @JsonDeserialize(using = NeverNull.class) boolean dryRun,
    String job,
    @Nullable String issuer,
    List<Person> people,
    @Nullable Boolean confirmRemovals) {
  /** {@code id} stays the same through a rename, and is never used again. */
  public record Person(
      String id, @Nullable String name, List<String> groups, @Nullable String subject) {}
}
