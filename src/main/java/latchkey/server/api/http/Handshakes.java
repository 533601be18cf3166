package latchkey.server.api.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import latchkey.api.Urgency;
import latchkey.runtime.Throttle;

/**
 * Does the public-key work of TLS on threads of its own, and only as fast as the server has room
 * for it (P14).
 *
 * <p>A handshake comes before its path is known. So some are kept for clients that say they are
 * {@linkplain Urgency urgent}, and for addresses that have lately asked for an urgent path.
 */
final class Handshakes implements AutoCloseable {
  private static final int MAX_WAITING = 4096;
  private static final int LEAST_PER_S = 20;
  private static final long PATIENCE_MS = 5000;
  private static final long BRIEF_MS = 250;

  /** Reserved handshakes start at this rate, and after this wait they join the others. */
  private static final int RESERVED_PER_S = 30;

  private static final long RESERVED_WAIT_MS = 200;
  private static final int MAX_URGENT_SENDERS = 256;

  /** More steps than one handshake has are another handshake. */
  private static final int MOST_STEPS = 4;

  private static final byte[] HINT = Urgency.PROTOCOL.getBytes(US_ASCII);

  private final ExecutorService threads;
  private final Throttle ordinary;
  private final Throttle reserved;
  private final SequencedSet<String> urgentSenders = new LinkedHashSet<>();

  Handshakes(int threadCount, Function<Throttle.Limits, Throttle> throttles) {
    threads =
        Executors.newFixedThreadPool(threadCount, new DefaultThreadFactory("api-handshake", true));
    ordinary =
        throttles.apply(
            new Throttle.Limits(2 * threadCount, MAX_WAITING, LEAST_PER_S, PATIENCE_MS, BRIEF_MS));
    reserved =
        throttles.apply(
            new Throttle.Limits(
                threadCount, MAX_WAITING, RESERVED_PER_S, RESERVED_WAIT_MS, RESERVED_WAIT_MS));
  }

  synchronized void noteUrgent(String sender) {
    urgentSenders.addLast(sender);
    if (urgentSenders.size() > MAX_URGENT_SENDERS) {
      urgentSenders.removeFirst();
    }
  }

  private synchronized boolean wasUrgent(String sender) {
    return urgentSenders.contains(sender);
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  /** One connection's. It goes before the TLS handler, and runs that handler's slow steps. */
  final class Shaker extends ChannelInboundHandlerAdapter implements Executor {
    private final Channel channel;
    private final String sender;
    private final AtomicInteger steps = new AtomicInteger();
    private volatile boolean hinted;

    Shaker(Channel channel, String sender) {
      this.channel = channel;
      this.sender = sender;
    }

    /** The client's hello lists its protocols in the clear. */
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      hinted = ByteBufUtil.indexOf(Unpooled.wrappedBuffer(HINT), (ByteBuf) bytes) >= 0;
      context.fireChannelRead(bytes);
      if (!context.isRemoved()) {
        context.pipeline().remove(this);
      }
    }

    @Override
    public void execute(Runnable step) {
      if (steps.getAndIncrement() % MOST_STEPS != 0) {
        threads.execute(() -> runUnlessGone(step));
      } else if (hinted || wasUrgent(sender)) {
        String as = hinted ? Urgency.PROTOCOL + sender : sender;
        runIn(reserved, as, step, () -> runIn(ordinary, sender, step, this::turnAway));
      } else {
        runIn(ordinary, sender, step, this::turnAway);
      }
    }

    private void runIn(Throttle throttle, String as, Runnable step, Runnable otherwise) {
      Runnable runAndLeave =
          () -> {
            try {
              runUnlessGone(step);
            } finally {
              throttle.leave();
            }
          };
      throttle
          .enter(as)
          .thenAccept(
              admitted -> {
                if (admitted) {
                  threads.execute(runAndLeave);
                } else {
                  otherwise.run();
                }
              });
    }

    /** Past the TLS handler, which would wait for its step so as to say goodbye. */
    private void turnAway() {
      ChannelHandlerContext first = channel.pipeline().firstContext();
      if (first != null) {
        first.close();
      }
    }

    /** Work for a client that has given up would only make the next one give up too. */
    private void runUnlessGone(Runnable step) {
      if (channel.isActive()) {
        step.run();
      }
    }
  }
}
