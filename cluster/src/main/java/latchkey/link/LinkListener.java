package latchkey.link;

import static java.util.Objects.requireNonNullElse;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.ServerChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLHandshakeException;
import latchkey.linux.Priority;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts other processes of the cluster, and hands each lane's requests to its service. */
public final class LinkListener implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LinkListener.class);

  /** Of servers' live connections. Two busy servers have ten. */
  static final int MOST_CARRIED_BY_THE_LOOP = 12;

  private record Route(NettyLoop loop, Service service, Predicate<Identity> admits) {}

  private final Credentials credentials;
  private final IntSupplier committedLevel;
  private final Map<Lane, Route> routes = new ConcurrentHashMap<>();
  private final ChannelGroup channels = new DefaultChannelGroup(Transport.BACKGROUND, true);
  private final ChannelGroup carriedByTheLoop = new DefaultChannelGroup(Transport.BACKGROUND);
  private volatile @Nullable Supplier<Tunnel> tunnels;

  /** A process that does not support the {@code committedLevel} is turned away, and told why. */
  public LinkListener(Credentials credentials, IntSupplier committedLevel) {
    this.committedLevel = committedLevel;
    this.credentials = credentials;
  }

  /** Serves the lanes of requests. The service decides what each identity may ask for. */
  public void serve(NettyLoop loop, Service service) {
    var route = new Route(loop, service, _ -> true);
    routes.put(Lane.LIVE, route);
    routes.put(Lane.BULK, route);
    routes.put(Lane.NOTICES, route);
  }

  /** Serves the consensus lane, to these members alone. */
  public void serveGroup(NettyLoop loop, Set<String> members, Service service) {
    routes.put(Lane.CONSENSUS, new Route(loop, service, caller -> members.contains(caller.id())));
  }

  /** Serves the lane of entries, to the callers that {@code admits} accepts when they dial. */
  public void serveEntries(NettyLoop loop, Predicate<Identity> admits, Service service) {
    routes.put(Lane.ENTRIES, new Route(loop, service, admits));
  }

  /** Serves the audit lane. The service decides what each identity may ask for. */
  public void serveAudit(NettyLoop loop, Service service) {
    routes.put(Lane.AUDIT, new Route(loop, service, _ -> true));
  }

  /** The same for the lane of records. */
  public void serveRecords(NettyLoop loop, Service service) {
    routes.put(Lane.RECORDS, new Route(loop, service, _ -> true));
  }

  /** Serves the tunnel lane, from processes of other regions to the members that have addresses. */
  public void carry(AddressBook book, Function<String, @Nullable InetSocketAddress> members) {
    tunnels = () -> new Tunnel(book, members);
  }

  /** Starts to listen, and returns the address. A lane is refused until it is served. */
  public InetSocketAddress bind(InetSocketAddress address) throws IOException {
    var bound =
        new ServerBootstrap()
            .group(Transport.BACKGROUND)
            .channelFactory((ChannelFactory<ServerChannel>) Transport::newServerSocket)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channels.add(channel);
                    var tls = credentials.accepting(channel);
                    channel.pipeline().addLast(tls, new Admission(tls.engine()));
                  }
                })
            .bind(new InetSocketAddress(address.getHostString(), address.getPort()))
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen on " + address + ": " + bound.cause().getMessage(), bound.cause());
    }
    channels.add(bound.channel());
    return (InetSocketAddress) bound.channel().localAddress();
  }

  @Override
  public void close() {
    channels.close().awaitUninterruptibly(1000);
  }

  /**
   * Many servers each send a little at a time, and their reads and writes would be a third of a
   * leader's work. So a second thread carries all but the first few, whose requests it would only
   * delay. Call it on the background thread.
   */
  private EventLoop carrierOf(Channel channel, Identity caller, Lane lane, NettyLoop loop) {
    if (lane != Lane.LIVE || caller.kind() != Identity.Kind.SERVER) {
      return loop.carrier(lane);
    }
    if (carriedByTheLoop.size() >= MOST_CARRIED_BY_THE_LOOP) {
      return SecondCarrier.THREAD;
    }
    carriedByTheLoop.add(channel);
    return loop.carrier(lane);
  }

  /** It starts when it is first needed. */
  private static final class SecondCarrier {
    static final EventLoop THREAD = Transport.newEventLoop("link-live");

    static {
      THREAD.execute(Priority::runBriefly);
    }
  }

  /** Once the handshake is done, moves the connection to its lane's thread and welcomes it. */
  private final class Admission extends ChannelInboundHandlerAdapter {
    private final SSLEngine engine;

    Admission(SSLEngine engine) {
      this.engine = engine;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event)
        throws IOException, GeneralSecurityException {
      if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
        admit(context.channel(), Credentials.peer(engine), Protocol.agreedBy(engine).lane());
      }
    }

    private void admit(Channel channel, Identity caller, Lane lane) {
      Supplier<Tunnel> carried = lane == Lane.TUNNEL ? tunnels : null;
      if (carried != null && !caller.region().equals(credentials.identity().region())) {
        channel.pipeline().remove(this).addLast(new Frame.Decoder(), carried.get());
        return;
      }
      Route route = routes.get(lane);
      if (route == null || !route.admits().test(caller)) {
        refuse(channel, "the " + lane + " lane is not open to " + caller.id());
        return;
      }
      int level = committedLevel.getAsInt();
      if (caller.level() < level) {
        refuse(
            channel,
            "the cluster has committed feature level %d, which %s does not support. Upgrade it"
                .formatted(level, caller.id()));
        return;
      }
      Transport.move(
          channel,
          carrierOf(channel, caller, lane, route.loop()),
          () -> {
            if (!channel.isActive()) {
              return; // It closed on the way, and its handlers are gone.
            }
            var writer = new FrameWriter(channel);
            var requests = new Requests(caller, route.loop(), route.service(), writer);
            channel.pipeline().remove(this).addLast(new Frame.Decoder());
            LongFrames.watch(channel.pipeline(), requests::tellOfProgress);
            channel.pipeline().addLast(requests);
            writer.write(new Frame(Frame.Type.WELCOME, 0, new byte[0]));
          });
    }

    private static void refuse(Channel channel, String why) {
      channel
          .writeAndFlush(Frame.failure(0, why).encode(channel.alloc()))
          .addListener(ChannelFutureListener.CLOSE);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object beforeWelcome) {
      ReferenceCountUtil.release(beforeWelcome);
      context.close();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (cause.getCause() instanceof SSLHandshakeException refused) {
        // BoringSSL's own words say nothing when the fault is the certificate's.
        Throwable why = requireNonNullElse(refused.getCause(), refused);
        LOG.warn("Refused {}: {}", context.channel().remoteAddress(), why.getMessage());
      }
      context.close();
    }
  }
}
