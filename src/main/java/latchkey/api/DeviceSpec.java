package latchkey.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A router or switch.
 *
 * @param address the IPv4 or IPv6 address, or prefix, that its requests come from
 * @param secondSecret also accepted, during a rotation
 * @param requireMessageAuthenticator for RADIUS; true if absent
 * @param disconnectPort where it takes a RADIUS Disconnect-Request, if it does
 * @param changeSecretBy an ISO date from which applying this record warns; it is not stored
 */
public record DeviceSpec(
    String name,
    String address,
    String platform,
    String region,
    @Nullable List<String> groups,
    String secret,
    @Nullable String secondSecret,
    @Nullable Boolean requireMessageAuthenticator,
    @Nullable Integer disconnectPort,
    @Nullable String changeSecretBy) {

  public static DeviceSpec of(
      String name,
      String address,
      String platform,
      String region,
      List<String> groups,
      String secret) {
    return new DeviceSpec(name, address, platform, region, groups, secret, null, null, null, null);
  }

  @Override
  public String toString() {
    return "DeviceSpec[" + name + "]";
  }
}
