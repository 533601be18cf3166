package latchkey.client;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.net.URI;
import java.security.cert.CertificateException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import latchkey.api.RequestAge;
import latchkey.client.Transport.Request;
import latchkey.client.Transport.Response;
import org.jspecify.annotations.Nullable;

/** One kept connection to a server, with at most one request in flight. */
final class ClientConnection extends SimpleChannelInboundHandler<FullHttpResponse> {
  /** A firewall may forget an idle connection without a word, and a request on it would hang. */
  static final int IDLE_S = 30;

  private final URI server;
  private final Consumer<ClientConnection> onFree;
  private boolean used;
  private @Nullable Channel channel;
  private @Nullable CompletableFuture<Response> pending;

  ClientConnection(URI server, Consumer<ClientConnection> onFree) {
    this.server = server;
    this.onFree = onFree;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    channel = context.channel();
    context.pipeline().addBefore(context.name(), null, new IdleStateHandler(0, 0, IDLE_S));
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent && pending == null) {
      context.close();
    }
  }

  boolean isOpen() {
    return channel().isActive();
  }

  void carry(Request request, CompletableFuture<Response> response) {
    used = true;
    pending = response;
    channel().writeAndFlush(encode(request), channel().voidPromise());
  }

  void closeIfUnused() {
    if (!used) {
      channel().close();
    }
  }

  /** Closes the connection. The request in flight may have arrived. */
  void fail(String why) {
    CompletableFuture<Response> failed = pending;
    pending = null;
    channel().close();
    if (failed != null) {
      failed.completeExceptionally(new NoAnswerException(server, true, why));
    }
  }

  private FullHttpRequest encode(Request request) {
    byte[] body = request.body();
    var http =
        body == null
            ? new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, request.path())
            : new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1,
                HttpMethod.POST,
                request.path(),
                Unpooled.wrappedBuffer(body));
    http.headers().set(HttpHeaderNames.HOST, server.getAuthority());
    if (body != null) {
      http.headers()
          .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
          .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
      request
          .begunNanos()
          .ifPresent(
              begun ->
                  http.headers()
                      .set(RequestAge.HEADER, NANOSECONDS.toMillis(System.nanoTime() - begun)));
    }
    if (request.credential() != null) {
      http.headers().set(HttpHeaderNames.AUTHORIZATION, "Bearer " + request.credential());
    }
    return http;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpResponse http) {
    CompletableFuture<Response> answered = pending;
    if (answered == null || !http.decoderResult().isSuccess()) {
      fail("the reply is not HTTP");
      return;
    }
    pending = null;
    if (HttpUtil.isKeepAlive(http)) {
      onFree.accept(this);
    } else {
      channel().close();
    }
    answered.complete(
        new Response(
            http.status().code(),
            ByteBufUtil.getBytes(http.content()),
            Math.max(0, http.headers().getInt(HttpHeaderNames.RETRY_AFTER, 0))));
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    fail("the connection closed");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    fail(describe(cause));
  }

  private Channel channel() {
    return requireNonNull(channel);
  }

  static String describe(Throwable failure) {
    if (failure.getCause() instanceof CertificateException) {
      return "its certificate is not trusted (" + failure.getMessage() + ")";
    }
    return requireNonNullElse(failure.getMessage(), "the connection closed");
  }
}
