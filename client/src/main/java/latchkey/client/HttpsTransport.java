package latchkey.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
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
    // Netty takes no spaces at a line's end, which a pasted certificate may have.
    String pem = Files.readString(authorityPem, ISO_8859_1).replaceAll("(?m)[ \\t]++$", "");
    try (InputStream authority = new ByteArrayInputStream(pem.getBytes(ISO_8859_1))) {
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
