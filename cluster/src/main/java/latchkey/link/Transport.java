package latchkey.link;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;

/** Netty's sockets on this machine: epoll where it is available, and NIO elsewhere. */
public final class Transport {
  /** Dials, accepts and carries the bulk lane, so that none of these delays a process's loop. */
  static final EventLoop BACKGROUND = newEventLoop("link-background");

  /**
   * How long a loop runs tasks before it looks at its sockets and timers again. At Netty's own
   * second, a stream of requests would keep a lease or a heartbeat unread for that long.
   */
  private static final long TASKS_MS = 5;

  private static volatile BiConsumer<String, Channel> tap = (_, _) -> {};

  private Transport() {}

  /**
   * For a lab. Each connection that this process dials from now on is first shown to the tap, with
   * the id of the process that it leads to, so that the tap can put a handler below TLS.
   */
  public static void tapDials(BiConsumer<String, Channel> newTap) {
    tap = newTap;
  }

  static void dialled(String processId, Channel channel) {
    tap.accept(processId, channel);
  }

  public static IoHandlerFactory ioHandlers() {
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  public static SocketChannel newSocket() {
    return Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
  }

  public static ServerSocketChannel newServerSocket() {
    return Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
  }

  static EventLoop newEventLoop(String name) {
    return new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory(name, true), ioHandlers()) {
      @Override
      protected IoEventLoop newChild(Executor executor, IoHandlerFactory io, Object... unused) {
        return new SingleThreadIoEventLoop(
            this, executor, io, Integer.MAX_VALUE, RejectedExecutionHandlers.reject(), TASKS_MS);
      }
    }.next();
  }

  /** Hands a quiet connection to another thread, and goes on there unless it has closed. */
  static void move(Channel channel, EventLoop to, Runnable then) {
    channel
        .deregister()
        .addListener(
            _ ->
                to.register(channel)
                    .addListener(
                        moved -> {
                          if (moved.isSuccess()) {
                            then.run();
                          }
                        }));
  }
}
