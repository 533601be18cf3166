package latchkey.api;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.annotation.JsonDeserialize;

/**
 * {@code POST /v1/changes}: records to add or replace, and records to remove, all or nothing.
 *
 * @param prune lists, such as {@code devices}, that are complete here: what they lack is removed
 * @param confirmPrune true to let a prune remove much of a list
 * @param skippedDevices names that a prune leaves alone, though no record is given for them
 * @param newDeviceSecret the secret of each new device that is given none
 */
public record ChangesRequest(
    String requestId,
    @JsonDeserialize(using = NeverNull.class) boolean dryRun,
    @Nullable List<PrincipalSpec> principals,
    @Nullable List<DeviceSpec> devices,
    @Nullable List<RoleSpec> roles,
    @Nullable List<GrantSpec> grants,
    @Nullable Removals remove,
    @Nullable List<String> prune,
    @Nullable Boolean confirmPrune,
    @Nullable List<String> skippedDevices,
    @Nullable String newDeviceSecret,
    @Nullable List<PlatformSpec> platforms,
    @Nullable List<UpstreamSpec> upstreams) {

  /** With no platforms or upstreams, and none of the options for a sync of the inventory. */
  public ChangesRequest(
      String requestId,
      boolean dryRun,
      @Nullable List<PrincipalSpec> principals,
      @Nullable List<DeviceSpec> devices,
      @Nullable List<RoleSpec> roles,
      @Nullable List<GrantSpec> grants,
      @Nullable Removals remove,
      @Nullable List<String> prune) {
    this(
        requestId,
        dryRun,
        principals,
        devices,
        roles,
        grants,
        remove,
        prune,
        null,
        null,
        null,
        null,
        null);
  }

  public static ChangesRequest upserting(
      String requestId,
      List<PrincipalSpec> principals,
      List<DeviceSpec> devices,
      List<RoleSpec> roles,
      List<GrantSpec> grants) {
    return new ChangesRequest(requestId, false, principals, devices, roles, grants, null, null);
  }

  /** Whether it gives, removes and prunes no other kind of record. */
  public boolean namesOnlyDevices() {
    Stream<@Nullable List<?>> given = Stream.of(principals, roles, grants, platforms, upstreams);
    Stream<@Nullable List<?>> removed =
        remove == null
            ? Stream.empty()
            : Stream.of(
                remove.principals(),
                remove.roles(),
                remove.grants(),
                remove.platforms(),
                remove.upstreams());
    return Stream.concat(given, removed).allMatch(list -> list == null || list.isEmpty())
        && (prune == null || prune.stream().allMatch(RecordKind.DEVICE.plural()::equals));
  }

  @Override
  public String toString() {
    return "ChangesRequest[" + requestId + "]";
  }
}
