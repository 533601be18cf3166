package latchkey.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A carrier's end of the tunnel lane. The dialler's one frame names a member, and all bytes after
 * it pass to and from that member as they are. They are a TLS session between those two.
 */
final class Tunnel extends SimpleChannelInboundHandler<Object> {
  /** Ample for the first flight of a handshake, which the dialler sends without waiting. */
  private static final int MOST_EARLY_BYTES = 16 << 10;

  private static final int CONNECT_MS = 1000;
  private static final long RETRY_MS = 250;
  private static final long MOST_ATTEMPTS = Credentials.HANDSHAKE_MS / RETRY_MS;

  private final AddressBook book;
  private final Function<String, @Nullable InetSocketAddress> members;
  private final ByteBuf early = Unpooled.buffer(0, MOST_EARLY_BYTES);

  Tunnel(AddressBook book, Function<String, @Nullable InetSocketAddress> members) {
    this.book = book;
    this.members = members;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Object message) {
    if (!(message instanceof Frame frame)) {
      early.writeBytes((ByteBuf) message);
      return;
    }
    InetSocketAddress address = members.apply(frame.text());
    if (address == null) {
      context.close();
    } else {
      context.pipeline().remove(Frame.Decoder.class);
      connect(context.channel(), address, 1);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }

  /** A member that is down is waited for. A refusal would only bring another handshake at once. */
  private void connect(Channel near, InetSocketAddress address, int attempt) {
    if (!near.isActive() || attempt > MOST_ATTEMPTS) {
      near.close();
      return;
    }
    book.find(address)
        .thenComposeAsync(found -> join(near, found), near.eventLoop())
        .thenAccept(
            joined -> {
              if (!joined) {
                near.eventLoop()
                    .schedule(() -> connect(near, address, attempt + 1), RETRY_MS, MILLISECONDS);
              }
            });
  }

  private CompletableFuture<Boolean> join(Channel near, InetSocketAddress address) {
    if (address.isUnresolved()) {
      return CompletableFuture.completedFuture(false);
    }
    var joined = new CompletableFuture<Boolean>();
    var connecting =
        new Bootstrap()
            .group(near.eventLoop())
            .channelFactory((ChannelFactory<Channel>) Transport::newSocket)
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.SO_KEEPALIVE, true)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MS)
            .handler(new Pipe(near))
            .connect(address);
    connecting.addListener(
        connected -> {
          Channel far = connecting.channel();
          if (connected.isSuccess() && near.isActive()) {
            near.pipeline().replace(this, null, new Pipe(far));
            far.writeAndFlush(early);
          } else {
            far.close();
          }
          joined.complete(connected.isSuccess());
        });
    return joined;
  }

  /** Writes what one channel reads to the other, which is read only as fast as this one writes. */
  private static final class Pipe extends ChannelInboundHandlerAdapter {
    private final Channel other;

    Pipe(Channel other) {
      this.other = other;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      other.writeAndFlush(bytes);
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      other.config().setAutoRead(context.channel().isWritable());
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      other.close();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
