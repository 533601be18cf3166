package latchkey.model;

import java.util.List;
import latchkey.wire.Bytes;
import latchkey.wire.Since;

/**
 * A router or switch.
 *
 * @param prefix the source addresses that it sends from; the longest matching prefix wins
 * @param region its home, whose store alone holds its tokens and logins
 * @param sealedSecrets its shared secret, and a second one during a rotation
 * @param disconnectPort where it takes RADIUS Disconnect-Request, or 0
 * @param noFallback it runs no command that a server has not permitted, so it can safely be told to
 *     ask another server
 */
public record Device(
    String name,
    Prefix prefix,
    Platform platform,
    String region,
    List<String> groups,
    List<Bytes> sealedSecrets,
    boolean requiresMessageAuthenticator,
    int disconnectPort,
    @Since(2) boolean noFallback) {
  public Device {
    name = Names.device(name);
    region = Names.label("region", region);
    groups = Names.groups(groups, false);
    sealedSecrets = List.copyOf(sealedSecrets);
    if (sealedSecrets.isEmpty() || sealedSecrets.size() > 2) {
      throw Refused.invalid("A device has one secret, or two during a rotation.");
    }
    if (disconnectPort < 0 || disconnectPort > 0xffff) {
      throw Refused.invalid("A port is at most 65535.");
    }
  }

  Device withSecrets(List<Bytes> sealed) {
    return new Device(
        name,
        prefix,
        platform,
        region,
        groups,
        sealed,
        requiresMessageAuthenticator,
        disconnectPort,
        noFallback);
  }

  /** A whole network has no one address to send a Disconnect-Request to. */
  public boolean takesDisconnects() {
    return disconnectPort != 0 && prefix.isHost();
  }
}
