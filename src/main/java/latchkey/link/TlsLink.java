package latchkey.link;

import java.util.Optional;
import static java.util.Objects.requireNonNull;

import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import latchkey.wire.Level;
import org.jspecify.annotations.Nullable;

/** The link over mutual TLS, with one connection for each peer and lane, dialled on first use. */
public final class TlsLink implements Link, AutoCloseable {
  private record Route(String processId, Lane lane) {}

  private final NettyLoop loop;
  private final Credentials credentials;
  private final AddressBook book;
  private final Function<String, @Nullable InetSocketAddress> addresses;
  private final Map<Route, Peer> peers = new ConcurrentHashMap<>();
  private final Map<String, Integer> levels = new ConcurrentHashMap<>();

  /** For addresses that never change. */
  public TlsLink(
      NettyLoop loop, Credentials credentials, Map<String, InetSocketAddress> addresses) {
    this(loop, credentials, new AddressBook(), Map.copyOf(addresses)::get);
  }

  /** For addresses that may be added or changed, but never removed. Each dial asks again. */
  public TlsLink(
      NettyLoop loop,
      Credentials credentials,
      AddressBook book,
      Function<String, @Nullable InetSocketAddress> addresses) {
    this.loop = loop;
    this.credentials = credentials;
    this.book = book;
    this.addresses = addresses;
  }

  @Override
  public CompletableFuture<byte[]> call(
      String processId, Lane lane, byte[] request, long timeoutMs) {
    var route = new Route(processId, lane);
    if (!peers.containsKey(route) && addresses.apply(processId) == null) {
      var reply = new CompletableFuture<byte[]>();
      var failure = new LinkException("no address is configured for " + processId);
      loop.execute(() -> reply.completeExceptionally(failure));
      return reply;
    }
    return peers
        .computeIfAbsent(
            route,
            _ ->
                new Peer(
                    processId + " (" + lane + ")",
                    loop,
                    lane,
                    () ->
                        Dial.start(
                            credentials,
 book,
                            processId,
                            requireNonNull(addresses.apply(processId)),
                            lane,
                            peer -> levels.put(processId, peer.level()))))
        .call(request, timeoutMs);
  }

  @Override
  public int levelOf(String processId) {
    return levels.getOrDefault(processId, Level.FIRST);
  }

  @Override
  public Optional<Upkeep> upkeep() {
    return Optional.of(new Upkeep(book.unresolved(), credentials.expiry()));
  }

  @Override
  public void close() {
    peers.values().forEach(Peer::close);
  }
}
