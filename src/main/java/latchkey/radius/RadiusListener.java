package latchkey.radius;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetSocketAddress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Joins a Netty UDP socket to a {@link Responder}. */
public final class RadiusListener extends SimpleChannelInboundHandler<DatagramPacket> {
  private static final Logger LOG = LoggerFactory.getLogger(RadiusListener.class);

  /** The kernel lowers this to net.core.rmem_max. */
  private static final int RECEIVE_BUFFER_BYTES = 4 << 20;

  private static final int DATAGRAMS_PER_READ = 64;

  private final Responder responder;

  private RadiusListener(Responder responder) {
    this.responder = responder;
  }

  /** Starts to listen. The bootstrap brings the threads and the kind of channel. */
  public static ChannelFuture bind(
      Bootstrap bootstrap, InetSocketAddress address, Responder responder) {
    return bootstrap
        .option(ChannelOption.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
        .option(
            ChannelOption.RECVBUF_ALLOCATOR,
            new FixedRecvByteBufAllocator(Packet.MAX_BYTES).maxMessagesPerRead(DATAGRAMS_PER_READ))
        .handler(new RadiusListener(responder))
        .bind(address);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, DatagramPacket datagram) {
    InetSocketAddress sender = datagram.sender();
    responder.receive(
        sender,
        datagram.content().nioBuffer(),
        reply -> context.writeAndFlush(new DatagramPacket(Unpooled.wrappedBuffer(reply), sender)));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.error("Dropped a RADIUS datagram", cause);
  }
}
