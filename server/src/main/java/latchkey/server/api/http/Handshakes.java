package latchkey.server.api.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;
import latchkey.api.Urgency;
import latchkey.runtime.Throttle;
import org.jspecify.annotations.Nullable;

/**
 * Does the public-key work of TLS on threads of its own, and only as fast as the server has room
 * for it (P14).
 *
 * <p>A handshake comes before its path is known. So some are kept for clients that say they are
 * {@linkplain Urgency urgent}, and for addresses that have lately asked for an urgent path.
 */
final class Handshakes implements AutoCloseable {
  private static final int MAX_WAITING = 4096;
  private static final int LEAST_PER_S = 5;
  private static final long PATIENCE_MS = 5000;

  /** A client that is turned away dials again, so a wait is what slows it down. */
  private static final long BRIEF_MS = 2000;

  private static final int MAX_HELLO_BYTES = 32 << 10;

  /** Reserved handshakes start at this rate, and after this wait they join the others. */
  private static final int RESERVED_PER_S = 10;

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

  /**
   * One connection's only handler until its turn comes, so that one which waits or is turned away
   * costs little. Afterwards it runs the TLS handler's slow steps.
   */
  final class Doorway extends ChannelInboundHandlerAdapter implements Executor {
    private final Channel channel;
    private final String sender;
    private final Consumer<Doorway> addHandlers;
    private final ByteBuf hello = Unpooled.buffer(0, MAX_HELLO_BYTES);
    private boolean hinted;

    /** The throttle that has let this connection in, until its first step has taken that turn. */
    private @Nullable Throttle turn;

    private int steps;

    Doorway(Channel channel, String sender, Consumer<Doorway> addHandlers) {
      this.channel = channel;
      this.sender = sender;
      this.addHandlers = addHandlers;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      boolean first = !hello.isReadable();
      try {
        hello.writeBytes((ByteBuf) message);
      } finally {
        ReferenceCountUtil.release(message);
      }
      if (first) {
        // The client's hello lists its protocols in the clear.
        hinted = ByteBufUtil.indexOf(Unpooled.wrappedBuffer(HINT), hello) >= 0;
        awaitTurn(throttle -> channel.eventLoop().execute(() -> letIn(throttle)));
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      channel.close();
    }

    private void letIn(Throttle throttle) {
      turn = throttle;
      if (channel.isActive()) {
        addHandlers.accept(this);
        channel.pipeline().remove(this).fireChannelRead(hello).fireChannelReadComplete();
      }
      if (turn != null) {
        turn = null;
        throttle.leave();
      }
    }

    @Override
    public void execute(Runnable step) {
      Throttle own = turn;
      turn = null;
      if (steps++ % MOST_STEPS != 0) {
        threads.execute(() -> runUnlessGone(step));
      } else if (own != null) {
        runAndLeave(step, own);
      } else {
        awaitTurn(throttle -> runAndLeave(step, throttle));
      }
    }

    private void awaitTurn(Consumer<Throttle> then) {
      Runnable asOrdinary = () -> enter(ordinary, sender, then, this::turnAway);
      if (hinted || wasUrgent(sender)) {
        enter(reserved, hinted ? Urgency.PROTOCOL + sender : sender, then, asOrdinary);
      } else {
        asOrdinary.run();
      }
    }

    private void enter(Throttle throttle, String as, Consumer<Throttle> then, Runnable otherwise) {
      throttle
          .enter(as)
          .thenAccept(
              admitted -> {
                if (admitted) {
                  then.accept(throttle);
                } else {
                  otherwise.run();
                }
              });
    }

    private void runAndLeave(Runnable step, Throttle throttle) {
      threads.execute(
          () -> {
            try {
              runUnlessGone(step);
            } finally {
              throttle.leave();
            }
          });
    }

    /** Past any TLS handler, which would wait for its step so as to say goodbye. */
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
