package latchkey.tacacs;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Joins one Netty channel to a {@link Connection}. */
final class TacacsChannel extends ByteToMessageDecoder implements Transport {
  private static final Logger LOG = LoggerFactory.getLogger(TacacsChannel.class);

  private final SocketChannel channel;
  private final InetAddress sender;
  private final Clients clients;
  private final Connection connection;

  TacacsChannel(SocketChannel channel, InetAddress sender, Clients clients) {
    this.channel = channel;
    this.sender = sender;
    this.clients = clients;
    this.connection = new Connection(sender, clients, this);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    var timer = channel.eventLoop().scheduleWithFixedDelay(connection::checkTime, 1, 1, SECONDS);
    channel.closeFuture().addListener(_ -> timer.cancel(false));
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    ByteBuffer bytes = in.nioBuffer();
    connection.receive(bytes);
    in.skipBytes(in.readableBytes() - bytes.remaining());
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      connection.endOfInput();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      LOG.error("Closing the TACACS+ connection from {}", sender.getHostAddress(), cause);
    }
    close();
  }

  @Override
  public void send(byte[] bytes) {
    if (channel.isWritable()) {
      channel.writeAndFlush(Unpooled.wrappedBuffer(bytes));
    } else if (channel.isActive()) {
      clients.complain(sender, "it does not read its replies");
      close();
    }
  }

  @Override
  public void close() {
    channel.close();
  }

  @Override
  public void execute(Runnable task) {
    channel.eventLoop().execute(task);
  }

  @Override
  public long monotonicMs() {
    return NANOSECONDS.toMillis(System.nanoTime());
  }
}
