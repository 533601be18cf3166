package latchkey.client;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.SimpleChannelPool;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * HTTP/1.1 over TLS, with kept connections. Each carries one request at a time, and another is
 * opened when all are busy. Futures complete on this transport's threads: do not block those.
 */
public final class HttpsTransport implements Transport, AutoCloseable {
  private static final int CONNECT_TIMEOUT_MS = 3_000;
  private static final int MAX_RESPONSE_BYTES = 16 << 20;

  private final SslContext tls;
  private final EventLoopGroup threads;
  private final Map<URI, SimpleChannelPool> pools = new ConcurrentHashMap<>();

  /** Trusts only servers whose certificate this authority signed for the name that is dialled. */
  public HttpsTransport(Path authorityPem, int threadCount) throws IOException {
    try (InputStream authority = Files.newInputStream(authorityPem)) {
      tls =
          SslContextBuilder.forClient()
              .trustManager(authority)
              .endpointIdentificationAlgorithm("HTTPS")
              .build();
    } catch (IllegalArgumentException e) {
      throw new IOException(authorityPem + " holds no PEM certificate", e);
    }
    threads =
        new MultiThreadIoEventLoopGroup(
            threadCount, new DefaultThreadFactory("api-client", true), NioIoHandler.newFactory());
  }

  @Override
  public CompletableFuture<Response> send(URI server, Request request) {
    var response = new CompletableFuture<Response>();
    SimpleChannelPool pool = pools.computeIfAbsent(server, this::poolFor);
    Future<Channel> acquired = pool.acquire();
    acquired.addListener(
        done -> {
          if (done.isSuccess()) {
            Channel channel = acquired.getNow();
            ClientConnection.of(channel).exchange(request, response, () -> pool.release(channel));
          } else {
            response.completeExceptionally(
                new NoAnswerException(server, false, ClientConnection.describe(done.cause())));
          }
        });
    return response;
  }

  private SimpleChannelPool poolFor(URI server) {
    int port = server.getPort() < 0 ? 443 : server.getPort();
    var bootstrap =
        new Bootstrap()
            .group(threads)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
            .remoteAddress(server.getHost(), port);
    return new SimpleChannelPool(
        bootstrap,
        new AbstractChannelPoolHandler() {
          @Override
          public void channelCreated(Channel channel) {
            SslHandler handshake = tls.newHandler(channel.alloc(), server.getHost(), port);
            handshake.setHandshakeTimeoutMillis(2 * CONNECT_TIMEOUT_MS);
            channel
                .pipeline()
                .addLast(
                    handshake,
                    new HttpClientCodec(),
                    new HttpObjectAggregator(MAX_RESPONSE_BYTES),
                    new ClientConnection(server, channel, handshake));
          }
        });
  }

  @Override
  public void close() {
    threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
