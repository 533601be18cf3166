package latchkey.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code POST /v1/changes}: records to add or replace, and records to remove, all or nothing.
 *
 * @param prune lists, such as {@code devices}, that are complete here: what they lack is removed
 */
public record ChangesRequest(
    String requestId,
    boolean dryRun,
    @Nullable List<PrincipalSpec> principals,
    @Nullable List<DeviceSpec> devices,
    @Nullable List<RoleSpec> roles,
    @Nullable List<GrantSpec> grants,
    @Nullable Removals remove,
    @Nullable List<String> prune) {

  public static ChangesRequest upserting(
      String requestId,
      List<PrincipalSpec> principals,
      List<DeviceSpec> devices,
      List<RoleSpec> roles,
      List<GrantSpec> grants) {
    return new ChangesRequest(requestId, false, principals, devices, roles, grants, null, null);
  }
}
