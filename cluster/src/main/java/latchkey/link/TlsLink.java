package latchkey.link;

import static java.util.Objects.requireNonNull;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.IntSupplier;
import latchkey.wire.Level;
import org.jspecify.annotations.Nullable;

/** The link over mutual TLS, with one connection for each peer and lane, dialled on first use. */
public final class TlsLink implements Link, AutoCloseable {
  private final NettyLoop loop;
  private final Credentials credentials;
  private final AddressBook book;
  private final List<IntSupplier> damage = new CopyOnWriteArrayList<>();
  private final Function<String, @Nullable InetSocketAddress> addresses;
  private final Map<Destination, Peer> peers = new ConcurrentHashMap<>();
  private final Map<String, Integer> levels = new ConcurrentHashMap<>();
  private final Map<String, Long> shookHandsAtMs = new ConcurrentHashMap<>();
  private volatile boolean sparing;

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
    return call(new Destination(processId, lane, null), request, timeoutMs, lane == Lane.BULK);
  }

  @Override
  public CompletableFuture<byte[]> transfer(
      String processId, Lane lane, byte[] request, long stallMs) {
    return call(new Destination(processId, lane, null), request, stallMs, true);
  }

  private CompletableFuture<byte[]> call(
      Destination to, byte[] request, long timeoutMs, boolean isTransfer) {
    if (!peers.containsKey(to) && addresses.apply(to.firstHop()) == null) {
      var reply = new CompletableFuture<byte[]>();
      var failure = new LinkException("no address is configured for " + to.firstHop());
      loop.execute(() -> reply.completeExceptionally(failure));
      return reply;
    }
    return peers
        .computeIfAbsent(to, _ -> new Peer(to.toString(), loop, to.lane(), () -> dial(to)))
        .call(request, timeoutMs, isTransfer);
  }

  @Override
  public CompletableFuture<byte[]> callThrough(
      String carrier, String processId, Lane lane, byte[] request, long timeoutMs) {
    return call(new Destination(processId, lane, carrier), request, timeoutMs, lane == Lane.BULK);
  }

  private Dial dial(Destination to) {
    return Dial.start(
        credentials,
        book,
        to,
        sparing,
        () -> requireNonNull(addresses.apply(to.firstHop())),
        () -> shookHandsAtMs.put(to.processId(), loop.monotonicMs()),
        peer -> levels.put(to.processId(), peer.level()));
  }

  /** For one of hundreds of servers. It then gives up a silent dial that no call waits for. */
  public void dialSparingly() {
    sparing = true;
  }

  @Override
  public boolean isReaching(String processId) {
    Peer peer = peers.get(new Destination(processId, Lane.LIVE, null));
    return peer != null && peer.isReaching();
  }

  @Override
  public boolean isShakingHands(String processId) {
    Long atMs = shookHandsAtMs.get(processId);
    return atMs != null && loop.monotonicMs() - atMs < Dial.OWN_PART_MS;
  }

  @Override
  public int levelOf(String processId) {
    return levels.getOrDefault(processId, Level.FIRST);
  }

  @Override
  public Optional<Upkeep> upkeep() {
    int damaged = damage.stream().mapToInt(IntSupplier::getAsInt).sum();
    return Optional.of(new Upkeep(book.unresolved(), credentials.expiry(), List.of(), damaged));
  }

  /** From now on, {@link #upkeep} counts these damaged audit files too. */
  public void reportDamage(IntSupplier files) {
    damage.add(files);
  }

  @Override
  public void close() {
    peers.values().forEach(Peer::close);
  }
}
