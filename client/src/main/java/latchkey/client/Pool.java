package latchkey.client;

import static java.util.Comparator.comparingInt;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLParameters;
import latchkey.api.Urgency;
import latchkey.client.Dial.Failure;
import latchkey.client.Transport.Request;
import latchkey.client.Transport.Response;
import org.jspecify.annotations.Nullable;

/**
 * The connections to one server, all on one thread. A request takes whichever is free first.
 *
 * <p>Only a few are dialled at a time. A handshake for each request that found none free would turn
 * a moment's delay into thousands of handshakes, and those into a long delay.
 */
final class Pool {
  private static final int MAX_DIALS = 8;

  /**
   * A server closes a connection that has no request after 10 s, and a first one could race that.
   */
  private static final int UNUSED_MS = 6_000;

  private static final int DIAL_TIMEOUT_MS = 3_000;
  private static final int HANDSHAKE_TIMEOUT_MS = 6_000;
  private static final int MAX_RESPONSE_BYTES = 1 << 30; // a whole inventory's diff

  private static final Executor LOOK_UPS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("api-look-up").daemon().factory());

  private static final class Exchange {
    final Request request;
    final CompletableFuture<Response> response = new CompletableFuture<>();
    @Nullable ClientConnection carrier;

    Exchange(Request request) {
      this.request = request;
    }
  }

  interface Names {
    InetAddress[] addressesOf(String host) throws UnknownHostException;
  }

  private final URI server;
  private final Names names;
  private final boolean urgent;
  private final SslContext tls;
  private final EventLoop loop;
  private final SequencedSet<Exchange> waiting = new LinkedHashSet<>();
  private final SequencedSet<ClientConnection> free = new LinkedHashSet<>();
  private int dialling;
  private int open;

  /** Those of the name's addresses that have failed, with the latest last. */
  private final List<InetAddress> failed = new ArrayList<>();

  Pool(URI server, boolean urgent, SslContext tls, EventLoop loop) {
    this(server, urgent, tls, loop, InetAddress::getAllByName);
  }

  Pool(URI server, boolean urgent, SslContext tls, EventLoop loop, Names names) {
    this.names = names;
    this.urgent = urgent;
    this.server = server;
    this.tls = tls;
    this.loop = loop;
  }

  CompletableFuture<Response> send(Request request) {
    var exchange = new Exchange(request);
    loop.execute(
        () -> {
          var deadline =
              loop.schedule(
                  () -> giveUp(exchange), request.timeout().toMillis(), TimeUnit.MILLISECONDS);
          exchange.response.whenComplete((_, _) -> deadline.cancel(false));
          waiting.add(exchange);
          dispatch();
        });
    return exchange.response;
  }

  private void giveUp(Exchange exchange) {
    String why = "no answer in " + exchange.request.timeout().toMillis() + " ms";
    if (exchange.carrier != null) {
      exchange.carrier.fail(why);
    } else {
      failUnsent(exchange, why, false);
    }
  }

  private void failUnsent(Exchange exchange, String why, boolean turnedAway) {
    waiting.remove(exchange);
    exchange.response.completeExceptionally(new NoAnswerException(server, false, why, turnedAway));
  }

  private void dispatch() {
    while (!waiting.isEmpty() && !free.isEmpty()) {
      ClientConnection connection = free.removeLast();
      if (connection.isOpen()) {
        Exchange exchange = waiting.removeFirst();
        exchange.carrier = connection;
        connection.carry(exchange.request, exchange.response);
      }
    }
    for (int wanted = Math.min(MAX_DIALS, waiting.size()) - dialling; wanted > 0; wanted--) {
      dial();
    }
  }

  private void release(ClientConnection connection) {
    free.add(connection);
    dispatch();
  }

  /** A look-up may block for long, and the loop carries other servers' requests too. */
  private void dial() {
    dialling++;
    var _ = CompletableFuture.runAsync(this::lookUp, LOOK_UPS);
  }

  private void lookUp() {
    try {
      List<InetAddress> addresses = List.of(names.addressesOf(server.getHost()));
      loop.execute(() -> connect(addresses));
    } catch (UnknownHostException e) {
      loop.execute(() -> dialEnded(Optional.of(new Failure(e, false))));
    }
  }

  private void connect(List<InetAddress> addresses) {
    failed.retainAll(addresses);
    var _ =
        Dial.any(
                loop,
                addresses.stream().sorted(comparingInt(failed::indexOf)).toList(),
                this::connect)
            .thenAccept(this::dialEnded);
  }

  private CompletableFuture<Optional<Failure>> connect(InetAddress address) {
    var end = new CompletableFuture<Optional<Failure>>();
    int port = server.getPort() < 0 ? 443 : server.getPort();
    var connection = new ClientConnection(server, this::release);
    ChannelFuture connected =
        new Bootstrap()
            .group(loop)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, DIAL_TIMEOUT_MS)
            .handler(connection)
            .connect(address, port);
    connected.addListener(
        _ -> {
          if (connected.isSuccess()) {
            secure(connected.channel(), port, connection, end);
          } else {
            end.complete(Optional.of(new Failure(connected.cause(), false)));
          }
        });
    return end.whenComplete((failure, _) -> failure.ifPresent(_ -> tryLast(address)));
  }

  private void tryLast(InetAddress address) {
    failed.remove(address);
    failed.add(address);
  }

  private void secure(
      Channel channel,
      int port,
      ClientConnection connection,
      CompletableFuture<Optional<Failure>> end) {
    long connectedNanos = System.nanoTime();
    SslHandler handler = tls.newHandler(channel.alloc(), server.getHost(), port);
    handler.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT_MS);
    if (urgent) {
      SSLParameters parameters = handler.engine().getSSLParameters();
      parameters.setApplicationProtocols(new String[] {"http/1.1", Urgency.PROTOCOL});
      handler.engine().setSSLParameters(parameters);
    }
    channel
        .pipeline()
        .addFirst(handler, new HttpClientCodec(), new HttpObjectAggregator(MAX_RESPONSE_BYTES));
    handler
        .handshakeFuture()
        .addListener(
            handshake -> {
              if (!handshake.isSuccess()) {
                end.complete(Optional.of(new Failure(handshake.cause(), true)));
                return;
              }
              end.complete(Optional.empty());
              open++;
              long ageMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - connectedNanos);
              loop.schedule(connection::closeIfUnused, UNUSED_MS - ageMs, TimeUnit.MILLISECONDS);
              channel.closeFuture().addListener(_ -> closed(connection));
              release(connection);
            });
  }

  /** With connections open, the server may just be full, and those will carry the requests. */
  private void dialEnded(Optional<Failure> failure) {
    dialling--;
    if (failure.isPresent() && open == 0) {
      String why = ClientConnection.describe(failure.get().cause());
      List.copyOf(waiting).forEach(it -> failUnsent(it, why, failure.get().turnedAway()));
    }
  }

  private void closed(ClientConnection connection) {
    open--;
    free.remove(connection);
    dispatch();
  }
}
