package latchkey.client;

import static java.util.Objects.requireNonNullElse;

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
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.ScheduledFuture;
import java.net.URI;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import latchkey.client.Transport.Request;
import latchkey.client.Transport.Response;
import org.jspecify.annotations.Nullable;

/** One kept connection to a server, with at most one request in flight. */
final class ClientConnection extends SimpleChannelInboundHandler<FullHttpResponse> {
  private record Pending(
      CompletableFuture<Response> response, Runnable release, ScheduledFuture<?> deadline) {}

  private final URI server;
  private final Channel channel;
  private final SslHandler tls;
  private @Nullable Pending pending;
  private boolean sent;

  ClientConnection(URI server, Channel channel, SslHandler tls) {
    this.server = server;
    this.channel = channel;
    this.tls = tls;
  }

  static ClientConnection of(Channel channel) {
    return channel.pipeline().get(ClientConnection.class);
  }

  /** Sends the request, and runs {@code release} if the connection can carry another. */
  void exchange(Request request, CompletableFuture<Response> response, Runnable release) {
    channel.eventLoop().execute(() -> begin(request, response, release));
  }

  private void begin(Request request, CompletableFuture<Response> response, Runnable release) {
    long timeoutMs = request.timeout().toMillis();
    Runnable giveUp = () -> fail("no answer in " + timeoutMs + " ms");
    sent = false;
    pending =
        new Pending(
            response,
            release,
            channel.eventLoop().schedule(giveUp, timeoutMs, TimeUnit.MILLISECONDS));
    // Nothing is written before the handshake ends, so a failure until then is surely harmless.
    tls.handshakeFuture()
        .addListener(
            handshake -> {
              if (!handshake.isSuccess()) {
                fail(describe(handshake.cause()));
              } else if (!channel.isActive()) {
                fail("the connection closed");
              } else {
                sent = true;
                channel.writeAndFlush(encode(request), channel.voidPromise());
              }
            });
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
    }
    if (request.credential() != null) {
      http.headers().set(HttpHeaderNames.AUTHORIZATION, "Bearer " + request.credential());
    }
    return http;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpResponse http) {
    Pending answered = take();
    if (answered == null || !http.decoderResult().isSuccess() || !HttpUtil.isKeepAlive(http)) {
      channel.close();
    } else {
      answered.release().run();
    }
    if (answered != null) {
      answered
          .response()
          .complete(new Response(http.status().code(), ByteBufUtil.getBytes(http.content())));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    fail("the connection closed");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    fail(describe(cause));
  }

  private void fail(String why) {
    Pending failed = take();
    channel.close();
    if (failed != null) {
      failed.response().completeExceptionally(new NoAnswerException(server, sent, why));
    }
  }

  private @Nullable Pending take() {
    Pending taken = pending;
    pending = null;
    if (taken != null) {
      taken.deadline().cancel(false);
    }
    return taken;
  }

  static String describe(Throwable failure) {
    return requireNonNullElse(failure.getMessage(), "the connection closed");
  }
}
