package latchkey.link;

import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import latchkey.wire.Level;

/** The link over mutual TLS, with one connection for each peer and lane, dialled on first use. */
public final class TlsLink implements Link, AutoCloseable {
  private record Route(String processId, Lane lane) {}

  private final NettyLoop loop;
  private final Credentials credentials;
  private final Map<String, InetSocketAddress> addresses;
  private final Map<Route, Peer> peers = new ConcurrentHashMap<>();
  private final Map<String, Integer> levels = new ConcurrentHashMap<>();

  /**
   * @param addresses where this process dials each other one; an unresolved address is looked up at
   *     each dial
   */
  public TlsLink(
      NettyLoop loop, Credentials credentials, Map<String, InetSocketAddress> addresses) {
    this.loop = loop;
    this.credentials = credentials;
    this.addresses = Map.copyOf(addresses);
  }

  @Override
  public CompletableFuture<byte[]> call(
      String processId, Lane lane, byte[] request, long timeoutMs) {
    InetSocketAddress address = addresses.get(processId);
    if (address == null) {
      var reply = new CompletableFuture<byte[]>();
      var failure = new LinkException("no address is configured for " + processId);
      loop.execute(() -> reply.completeExceptionally(failure));
      return reply;
    }
    return peers
        .computeIfAbsent(
            new Route(processId, lane),
            _ ->
                new Peer(
                    processId + " (" + lane + ")",
                    loop,
                    lane,
                    () ->
                        Dial.start(
                            credentials,
                            processId,
                            address,
                            lane,
                            peer -> levels.put(processId, peer.level()))))
        .call(request, timeoutMs);
  }

  @Override
  public int levelOf(String processId) {
    return levels.getOrDefault(processId, Level.FIRST);
  }

  @Override
  public void close() {
    peers.values().forEach(Peer::close);
  }
}
