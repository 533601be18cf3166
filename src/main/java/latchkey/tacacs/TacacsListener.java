package latchkey.tacacs;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.SocketChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;

/** Accepts TCP connections with Netty, one channel each. */
public final class TacacsListener {
  /** The kernel lowers this to net.core.somaxconn. */
  private static final int BACKLOG = 65_535;

  /** A device that lets this many bytes of replies pile up behind a full socket is dropped. */
  private static final int MAX_UNSENT_BYTES = 256 * 1024;

  private TacacsListener() {}

  /** Starts to listen. The bootstrap brings the threads and the kind of channel. */
  public static ChannelFuture bind(
      ServerBootstrap bootstrap, InetSocketAddress address, Clients clients, int maxConnections) {
    var admission = new Admission(clients, maxConnections);
    return bootstrap
        .option(ChannelOption.SO_BACKLOG, BACKLOG)
        .option(ChannelOption.SO_REUSEADDR, true)
        .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
        .childOption(
            ChannelOption.WRITE_BUFFER_WATER_MARK,
            new WriteBufferWaterMark(MAX_UNSENT_BYTES, MAX_UNSENT_BYTES))
        .childHandler(
            new ChannelInitializer<SocketChannel>() {
              @Override
              protected void initChannel(SocketChannel channel) {
                InetAddress sender = channel.remoteAddress().getAddress();
                if (admission.admit(sender)) {
                  channel.closeFuture().addListener(_ -> admission.release(sender));
                  channel.pipeline().addLast(new TacacsChannel(channel, sender, clients));
                } else {
                  channel.close();
                }
              }
            })
        .bind(address);
  }
}
