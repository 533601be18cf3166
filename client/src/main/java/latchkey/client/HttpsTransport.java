package latchkey.client;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;
import latchkey.api.Urgency;

/**
 * HTTP/1.1 over TLS, with kept connections. Futures complete on this transport's threads: do not
 * block those.
 */
public final class HttpsTransport implements Transport, AutoCloseable {
  /** Urgent requests have connections of their own, so they wait behind no others. */
  private record Route(URI server, boolean urgent) {}

  private final SslContext tls;
  private final EventLoopGroup threads;
  private final Map<Route, Pool> pools = new ConcurrentHashMap<>();
  private volatile boolean allUrgent;

  /** Trusts only servers whose certificate this authority signed for the name that is dialled. */
  public HttpsTransport(Path authorityPem, int threadCount) throws IOException {
    try (InputStream authority = Files.newInputStream(authorityPem)) {
      tls =
          SslContextBuilder.forClient()
              .sslProvider(SslProvider.JDK)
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

  /** Loads TLS on another thread, while a short-lived caller reads its settings. */
  public static void warmUp() {
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              try {
                SSLContext context = SSLContext.getInstance("TLS");
                context.init(null, new TrustManager[0], null);
                SSLEngine engine = context.createSSLEngine();
                engine.setUseClientMode(true);
                engine.wrap(
                    ByteBuffer.allocate(0),
                    ByteBuffer.allocate(engine.getSession().getPacketBufferSize()));
              } catch (GeneralSecurityException | SSLException _) {
                // The real connection meets the same failure, and reports it.
              }
            });
  }

  @Override
  public CompletableFuture<Response> send(URI server, Request request) {
    var route = new Route(server, allUrgent || Urgency.PATHS.contains(request.path()));
    return pools
        .computeIfAbsent(route, _ -> new Pool(server, route.urgent(), tls, threads.next()))
        .send(request);
  }

  /** For a caller whose other requests, such as its sign-in, only lead up to a revocation. */
  public void treatAllAsUrgent() {
    allUrgent = true;
  }

  @Override
  public void close() {
    threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
