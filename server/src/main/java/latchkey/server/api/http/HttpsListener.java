package latchkey.server.api.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import latchkey.link.Transport;
import latchkey.linux.Priority;
import latchkey.model.Prefix;
import latchkey.runtime.Series;
import latchkey.runtime.Throttle;

/** Serves endpoints over HTTP/1.1 and TLS. */
public final class HttpsListener implements AutoCloseable {
  private static final int MAX_LINE_BYTES = 2048;
  private static final int MAX_HEADER_BYTES = 8192;
  private static final int SWEEPS_PER_LIMIT = 10;

  private final Occupancy<ServerConnection> connections;
  private final Map<EventExecutor, StallWatch> watches = new ConcurrentHashMap<>();
  private final ServerTls tls;
  private final Router router;
  private final Limits limits;
  private final BodyRoom room;
  private final EventLoopGroup threads;

  /** A busy thread accepts one connection a turn, and the kernel's queue knows no fairness. */
  private final EventLoopGroup acceptor =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("api-accept", true), Transport.ioHandlers());

  private final Handshakes handshakes;
  private final Channel listening;

  public HttpsListener(
      InetSocketAddress address,
      ServerTls tls,
      List<Endpoint> endpoints,
      Limits limits,
      Function<Throttle.Limits, Throttle> throttles,
      PrometheusRegistry metrics)
      throws IOException {
    QuietTime.prepare();
    this.tls = tls;
    this.router = new Router(endpoints, metrics);
    this.limits = limits;
    room = new BodyRoom(limits.bodiesBytes());
    connections = new Occupancy<>(limits.connections());
    int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);
    threads =
        new MultiThreadIoEventLoopGroup(
            threadCount,
            Priority.brief(new DefaultThreadFactory("api", true)),
            Transport.ioHandlers());
    handshakes = new Handshakes(threadCount, throttles);
    ChannelFuture bound =
        new ServerBootstrap()
            .group(acceptor, threads)
            .channelFactory((ChannelFactory<ServerSocketChannel>) Transport::newServerSocket)
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(
                new AcceptPace(
                    () -> limits.connections().most() - connections.size(), this::awaitWorkers))
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    accept(channel);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    listening = bound.channel();
    if (!bound.isSuccess()) {
      close();
      throw new IOException(
          "cannot listen on " + address + ": " + bound.cause().getMessage(), bound.cause());
    }
    long periodMs = limits.requestMs() / SWEEPS_PER_LIMIT;
    threads.scheduleWithFixedDelay(this::dropOverdue, periodMs, periodMs, TimeUnit.MILLISECONDS);
    Series.gauge(metrics, "latchkey_api_connections", "Open HTTPS connections.", connections::size);
  }

  public int port() {
    return ((InetSocketAddress) listening.localAddress()).getPort();
  }

  /** Twice, since one thread may ask another to close a connection. */
  private void awaitWorkers() {
    for (int round = 0; round < 2; round++) {
      var turns = new ArrayList<Future<?>>();
      threads.forEach(thread -> turns.add(thread.submit(() -> {})));
      turns.forEach(Future::awaitUninterruptibly);
    }
  }

  private void accept(Channel channel) {
    String sender =
        Prefix.senderOf(
            ((InetSocketAddress) channel.remoteAddress()).getAddress().getHostAddress());
    var connection =
        new ServerConnection(
            channel,
            router,
            limits,
            room,
            watches
                .computeIfAbsent(channel.eventLoop(), _ -> new StallWatch())
                .coverUntilClosed(channel),
            () -> handshakes.noteUrgent(sender));
    ServerConnection surplus = connections.add(sender, connection);
    if (surplus != null) {
      surplus.close();
    }
    if (!channel.isOpen()) {
      connections.remove(sender, connection);
      return;
    }

    channel.closeFuture().addListener(closed -> connections.remove(sender, connection));
    channel
        .pipeline()
        .addLast(
            handshakes.new Doorway(channel, sender, steps -> secure(channel, connection, steps)));
  }

  private void secure(Channel channel, ServerConnection connection, Executor steps) {
    var decoding =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_LINE_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES)
            .setHeadersFactory(new FewHeaders(DefaultHttpHeadersFactory.headersFactory()))
            .setTrailersFactory(new FewHeaders(DefaultHttpHeadersFactory.trailersFactory()));
    channel
        .pipeline()
        .addLast(
            tls.context().newHandler(channel.alloc(), steps),
            connection.firstByteWatch(),
            new HttpServerCodec(decoding),
            connection);
  }

  private void dropOverdue() {
    long nowNanos = System.nanoTime();
    connections.all().forEach(connection -> connection.closeIfOverdue(nowNanos));
  }

  @Override
  public void close() {
    acceptor.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    handshakes.close();
  }
}
