package latchkey.server.api.http;

import static java.util.Objects.requireNonNull;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import latchkey.link.CertifiedKey;
import latchkey.link.Transport;
import latchkey.runtime.Series;

/**
 * Serves endpoints over HTTP/1.1 and TLS. The public-key work of handshakes runs on threads of its
 * own, so a crowd that connects does not delay those who are connected.
 */
public final class HttpsListener implements AutoCloseable {
  private static final int MAX_LINE_BYTES = 2048;
  private static final int MAX_HEADER_BYTES = 8192;
  private static final int SWEEPS_PER_LIMIT = 10;

  private final Set<ServerConnection> connections = ConcurrentHashMap.newKeySet();
  private final Map<EventExecutor, Stalls> stalls = new ConcurrentHashMap<>();
  private final ServerTls tls;
  private final Router router;
  private final Limits limits;
  private final EventLoopGroup threads;
  private final ExecutorService handshakes;
  private final Channel listening;

  public HttpsListener(
      InetSocketAddress address,
      CertifiedKey certificate,
      List<Endpoint> endpoints,
      Limits limits,
      PrometheusRegistry metrics)
      throws IOException {
    this.tls = new ServerTls(certificate);
    this.router = new Router(endpoints, metrics);
    this.limits = limits;
    int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);
    threads =
        new MultiThreadIoEventLoopGroup(
            threadCount, new DefaultThreadFactory("api", true), Transport.ioHandlers());
    threads.forEach(this::watchForStalls);
    // The limit on connections bounds this pool's queue: each has one task at a time.
    handshakes =
        Executors.newFixedThreadPool(threadCount, new DefaultThreadFactory("api-handshake", true));
    ChannelFuture bound =
        new ServerBootstrap()
            .group(threads)
            .channelFactory((ChannelFactory<ServerSocketChannel>) Transport::newServerSocket)
            .option(ChannelOption.SO_REUSEADDR, true)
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

  private void watchForStalls(EventExecutor thread) {
    var watch = new Stalls(System::nanoTime);
    stalls.put(thread, watch);
    thread.scheduleWithFixedDelay(watch::tick, 0, Stalls.TICK_MS, TimeUnit.MILLISECONDS);
  }

  private void accept(Channel channel) {
    if (connections.size() >= limits.connections()) {
      channel.close();
      return;
    }
    var connection =
        new ServerConnection(
            channel, router, limits, requireNonNull(stalls.get(channel.eventLoop())));
    connections.add(connection);
    channel.closeFuture().addListener(closed -> connections.remove(connection));
    var decoding =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_LINE_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES);
    channel
        .pipeline()
        .addLast(
            new SslHandler(tls.newEngine(), step -> shakeHands(channel, step)),
            connection.firstByteWatch(),
            new HttpServerCodec(decoding),
            connection);
  }

  /** Work for a client that has given up would only make the next one give up too. */
  private void shakeHands(Channel channel, Runnable step) {
    handshakes.execute(
        () -> {
          if (channel.isActive()) {
            step.run();
          }
        });
  }

  private void dropOverdue() {
    long nowNanos = System.nanoTime();
    connections.forEach(connection -> connection.closeIfOverdue(nowNanos));
  }

  @Override
  public void close() {
    threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    handshakes.shutdownNow();
  }
}
