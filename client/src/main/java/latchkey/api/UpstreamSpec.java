package latchkey.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The TACACS+ service that still judges the plain login names of some devices.
 *
 * @param servers IP addresses, each with an optional port
 * @param secret if absent, the upstream keeps its secret
 * @param proxyProtocol true to name each device by PROXY v2, and to use that device's secret
 * @param sourceAddresses each server calls from the one that it has
 */
public record UpstreamSpec(
    String name,
    List<String> servers,
    @Nullable String secret,
    @Nullable Boolean proxyProtocol,
    @Nullable List<String> sourceAddresses) {
  @Override
  public String toString() {
    return "UpstreamSpec[" + name + "]";
  }
}
