package latchkey.link;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Gets one connection to a process, on the background thread.
 *
 * <p>Silence may be a cut or a slow peer. A cut wants short attempts, because TCP backs off, and a
 * slow peer wants a long one. So one attempt is kept throughout, and beside it a fresh one replaces
 * the last each second. The time from a heal to a denial begins with a member's dial, so a member
 * makes more attempts between those while none has connected, which costs the peer nothing.
 *
 * <p>Servers are many, so each makes fresh attempts only while a call waits, and ever more seldom
 * while they connect and get no answer. Each of those costs a slow peer another handshake. One of a
 * crowd gives up once no call waits, or the end of a cut would complete thousands at once. So does
 * a member that dials a tunnel.
 */
final class Dial {
  private static final long RETRY_MS = 1000;
  private static final long KNOCK_MS = 250;
  private static final long LONGEST_GAP_MS = 8000;
  private static final long UNWANTED_MS = 2000;

  /** A peer that can be reached answers the first bytes within this time. */
  private static final long FIRST_ANSWER_MS = 300;

  /** A process that is short of CPU takes this long over its own part of a handshake. */
  static final long OWN_PART_MS = 3000;

  private final Credentials credentials;
  private final AddressBook book;
  private final Destination to;
  private final boolean sparing;
  private final Supplier<InetSocketAddress> address;
  private final Runnable onHeard;
  private final Consumer<Identity> onReached;
  private final CompletableFuture<Channel> result = new CompletableFuture<>();

  /** The first is the one that is kept: the last to be heard from, or else the oldest. */
  private final List<Channel> attempts = new ArrayList<>();

  private CompletableFuture<?> finding = CompletableFuture.completedFuture(null);
  private boolean heardLately;
  private long elapsedMs;
  private long gapMs = RETRY_MS;
  private long dueAtMs;
  private volatile boolean awaited = true;
  private long wantedAtMs;
  private boolean hasSent;
  private volatile long underWayUntilNs = inMs(FIRST_ANSWER_MS);

  private Dial(
      Credentials credentials,
      AddressBook book,
      Destination to,
      boolean sparing,
      Supplier<InetSocketAddress> address,
      Runnable onHeard,
      Consumer<Identity> onReached) {
    this.credentials = credentials;
    this.book = book;
    this.to = to;
    this.sparing = sparing || (to.carrier() != null && !isAServers());
    this.address = address;
    this.onHeard = onHeard;
    this.onReached = onReached;
  }

  /** Each attempt asks for the address, since the process may move meanwhile. */
  static Dial start(
      Credentials credentials,
      AddressBook book,
      Destination to,
      boolean sparing,
      Supplier<InetSocketAddress> address,
      Runnable onHeard,
      Consumer<Identity> onReached) {
    var dial = new Dial(credentials, book, to, sparing, address, onHeard, onReached);
    dial.result.whenCompleteAsync((_, _) -> dial.keepOnly(0), Transport.BACKGROUND);
    Transport.BACKGROUND.execute(dial::tick);
    return dial;
  }

  /** A connection that the right process has welcomed. Cancel it to give up. */
  CompletableFuture<Channel> result() {
    return result;
  }

  /** Says whether any call waits for the connection. For any one thread. */
  void setAwaited(boolean now) {
    if (awaited != now && (sparing || isAServers())) {
      awaited = now;
      Transport.BACKGROUND.execute(this::renewIfDue);
    }
  }

  /** For any thread. */
  boolean isUnderWay() {
    return System.nanoTime() - underWayUntilNs < 0;
  }

  private static long inMs(long delayMs) {
    return System.nanoTime() + MILLISECONDS.toNanos(delayMs);
  }

  private boolean isAServers() {
    return credentials.identity().kind() == Identity.Kind.SERVER;
  }

  private void renewIfDue() {
    if ((awaited || dueAtMs == 0) && !heardLately && elapsedMs >= dueAtMs && !result.isDone()) {
      gapMs = isAServers() && hasConnected() ? Math.min(2 * gapMs, LONGEST_GAP_MS) : RETRY_MS;
      dueAtMs = elapsedMs + gapMs;
      keepOnly(1);
      resolveAndAttempt();
    }
  }

  private boolean hasConnected() {
    return !attempts.isEmpty() && attempts.getLast().isActive();
  }

  private void tick() {
    wantedAtMs = awaited || isUnderWay() ? elapsedMs : wantedAtMs;
    if (elapsedMs >= Credentials.HANDSHAKE_MS
        || (sparing && elapsedMs - wantedAtMs >= UNWANTED_MS)) {
      result.completeExceptionally(new IOException("no answer"));
    }
    if (result.isDone()) {
      return;
    }
    if (elapsedMs % RETRY_MS == 0) {
      renewIfDue();
      heardLately = false;
    } else if (!attempts.isEmpty() && attempts.stream().noneMatch(Channel::isActive)) {
      resolveAndAttempt();
    }
    long waitMs = isAServers() ? RETRY_MS : KNOCK_MS;
    Transport.BACKGROUND.schedule(
        () -> {
          elapsedMs += waitMs;
          tick();
        },
        waitMs,
        MILLISECONDS);
  }

  private void keepOnly(int count) {
    while (attempts.size() > count) {
      attempts.removeLast().close();
    }
  }

  private void resolveAndAttempt() {
    if (finding.isDone()) {
      finding = book.find(address.get()).thenAcceptAsync(this::attempt, Transport.BACKGROUND);
    }
  }

  private void attempt(InetSocketAddress target) {
    if (target.isUnresolved()) {
      result.completeExceptionally(new IOException("unknown host " + target.getHostString()));
    }
    if (result.isDone()) {
      return;
    }
    var connecting =
        new Bootstrap()
            .group(Transport.BACKGROUND)
            .channelFactory((ChannelFactory<Channel>) Transport::newSocket)
            .option(ChannelOption.TCP_NODELAY, true)
            .handler(new Progress())
            .connect(target);
    Channel channel = connecting.channel();
    attempts.add(channel);
    connecting.addListener(
        connected -> {
          if (connected.isSuccess()) {
            Transport.dialled(to.firstHop(), channel);
            if (to.carrier() != null) {
              enterTunnel(channel);
            }
            var tls = credentials.dialling(channel, to.lane());
            channel.pipeline().addLast(tls, new Frame.Decoder(), new Welcome(tls));
            underWayUntilNs = hasSent ? underWayUntilNs : inMs(FIRST_ANSWER_MS);
            hasSent = true;
          } else {
            fail(channel, connected.cause());
          }
        });
  }

  /** Nothing is waited for, and only what comes out of the tunnel counts as progress. */
  private void enterTunnel(Channel channel) {
    String progress = channel.pipeline().context(Progress.class).name();
    channel.pipeline().addBefore(progress, null, credentials.dialling(channel, Lane.TUNNEL));
    var target = new Frame(Frame.Type.REQUEST, 0, to.processId().getBytes(UTF_8));
    channel.writeAndFlush(target.encode(channel.alloc()));
  }

  private void fail(Channel channel, Throwable cause) {
    if (attempts.contains(channel)) {
      result.completeExceptionally(cause);
    }
  }

  /** Notes which attempt the peer is working on. */
  private final class Progress extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      if (attempts.remove(context.channel())) {
        attempts.addFirst(context.channel());
        heardLately = true;
        onHeard.run();
        underWayUntilNs = inMs(OWN_PART_MS);
        if (sparing) {
          keepOnly(1);
        }
      }
      context.fireChannelRead(bytes);
    }
  }

  /** Waits for the listener's first frame. */
  private final class Welcome extends SimpleChannelInboundHandler<Frame> {
    private final SslHandler tls;

    Welcome(SslHandler tls) {
      this.tls = tls;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Frame frame)
        throws IOException, GeneralSecurityException {
      Identity reached = Credentials.peer(tls.engine());
      if (!reached.id().equals(to.processId())) {
        throw new IOException(address.get() + " is " + reached.id());
      }
      if (frame.type() != Frame.Type.WELCOME) {
        throw new IOException(frame.text());
      }
      onReached.accept(reached);
      Channel channel = context.channel();
      channel.pipeline().remove(this).remove(Progress.class);
      if (!attempts.remove(channel) || !result.complete(channel)) {
        channel.close();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      fail(context.channel(), cause);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      fail(context.channel(), new IOException("the connection was closed"));
    }
  }
}
