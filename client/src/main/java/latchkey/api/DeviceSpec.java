package latchkey.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A router or switch.
 *
 * @param address the IPv4 or IPv6 address, or prefix, that its requests come from
 * @param secret if absent, the device keeps its secrets
 * @param secondSecret also accepted, during a rotation
 * @param requireMessageAuthenticator for RADIUS; true if absent
 * @param disconnectPort where it takes a RADIUS Disconnect-Request, if it does
 * @param changeSecretBy an ISO date from which applying this record warns; it is not stored
 * @param noFallback true if it has no other way to authorize a command; false if absent
 * @param otherAddresses those that the same single device sends from too
 * @param merge true if the fields that are absent keep their stored values
 * @param keepGroups in a merge, the stored groups that stay beside those given: {@code role} and
 *     {@code site} for those that start with that word and a hyphen, and {@code other} for the rest
 * @param upstream the one that judges its plain login names; none if absent or empty
 * @param keepShortSecret true to take secrets that the device has already, however short; it is not
 *     stored
 */
public record DeviceSpec(
    String name,
    String address,
    String platform,
    String region,
    @Nullable List<String> groups,
    @Nullable String secret,
    @Nullable String secondSecret,
    @Nullable Boolean requireMessageAuthenticator,
    @Nullable Integer disconnectPort,
    @Nullable String changeSecretBy,
    @Nullable Boolean noFallback,
    @Nullable List<String> otherAddresses,
    @Nullable Boolean merge,
    @Nullable List<String> keepGroups,
    @Nullable String upstream,
    @Nullable Boolean keepShortSecret) {

  /** With one address. */
  public DeviceSpec(
      String name,
      String address,
      String platform,
      String region,
      @Nullable List<String> groups,
      @Nullable String secret,
      @Nullable String secondSecret,
      @Nullable Boolean requireMessageAuthenticator,
      @Nullable Integer disconnectPort,
      @Nullable String changeSecretBy,
      @Nullable Boolean noFallback) {
    this(
        name,
        address,
        platform,
        region,
        groups,
        secret,
        secondSecret,
        requireMessageAuthenticator,
        disconnectPort,
        changeSecretBy,
        noFallback,
        null,
        null,
        null,
        null,
        null);
  }

  public static DeviceSpec of(
      String name,
      String address,
      String platform,
      String region,
      List<String> groups,
      @Nullable String secret) {
    return new DeviceSpec(
        name, address, platform, region, groups, secret, null, null, null, null, null);
  }

  public DeviceSpec withNoFallback(@Nullable Boolean value) {
    return new DeviceSpec(
        name,
        address,
        platform,
        region,
        groups,
        secret,
        secondSecret,
        requireMessageAuthenticator,
        disconnectPort,
        changeSecretBy,
        value,
        otherAddresses,
        merge,
        keepGroups,
        upstream,
        keepShortSecret);
  }

  @Override
  public String toString() {
    return "DeviceSpec[" + name + "]";
  }
}
