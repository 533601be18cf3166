package latchkey.api;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code GET /v1/whoami}: the caller.
 *
 * @param signIn an id
 * @param key for a job, the id of the key that it signed in with
 * @param grants those that cover the caller
 * @param state that of the server which answered, as of {@code index}. Earlier releases give
 *     neither
 */
public record WhoamiReply(
    String name,
    String kind,
    List<String> groups,
    boolean admin,
    List<String> adminRights,
    List<String> inviteGroups,
    String signIn,
    @Nullable String key,
    Instant expiresAt,
    List<GrantSpec> grants,
    long index,
    @Nullable String state) {}
