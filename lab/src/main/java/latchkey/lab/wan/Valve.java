package latchkey.lab.wan;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * Does to one connection, from inside the process that dialled it, what the relay does to those
 * between regions. While a direction is cut, its bytes are held, and they go on in order after the
 * heal. So does a close by this process.
 */
public final class Valve extends ChannelDuplexHandler {
  private static final long LOOK_AGAIN_MS = 10;

  /** A sender that has this much held is told to wait, as a full TCP window would tell it. */
  private static final int WINDOW_BYTES = 4 << 20;

  private static final int WINDOW_FLAG = 1;

  private final Held outward;
  private final Held inward;
  private long unsentBytes;

  public Valve(BooleanSupplier outwardCut, BooleanSupplier inwardCut) {
    outward = new Held(outwardCut);
    inward = new Held(inwardCut);
  }

  @Override
  public void write(ChannelHandlerContext context, Object bytes, ChannelPromise written) {
    if (outward.flows()) {
      context.write(bytes, written);
      return;
    }
    int size = ((ByteBuf) bytes).readableBytes();
    countUnsent(context, size);
    outward.pass(
        context,
        () -> {
          context.writeAndFlush(bytes);
          countUnsent(context, -size);
        });
    written.trySuccess();
  }

  @Override
  public void close(ChannelHandlerContext context, ChannelPromise closed) {
    outward.pass(context, () -> context.close(closed));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    inward.pass(context, () -> context.fireChannelRead(bytes));
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    inward.pass(context, context::fireChannelReadComplete);
  }

  private void countUnsent(ChannelHandlerContext context, int bytes) {
    unsentBytes += bytes;
    var buffer = context.channel().unsafe().outboundBuffer();
    if (buffer != null) {
      buffer.setUserDefinedWritability(WINDOW_FLAG, unsentBytes < WINDOW_BYTES);
    }
  }

  /** One direction's events. It is used only on the connection's own thread. */
  private static final class Held {
    private final BooleanSupplier cut;
    private final Queue<Runnable> events = new ArrayDeque<>();

    Held(BooleanSupplier cut) {
      this.cut = cut;
    }

    boolean flows() {
      return events.isEmpty() && !cut.getAsBoolean();
    }

    void pass(ChannelHandlerContext context, Runnable event) {
      if (flows()) {
        event.run();
        return;
      }
      events.add(event);
      if (events.size() == 1) {
        releaseLater(context);
      }
    }

    private void releaseLater(ChannelHandlerContext context) {
      context.executor().schedule(() -> release(context), LOOK_AGAIN_MS, MILLISECONDS);
    }

    private void release(ChannelHandlerContext context) {
      // A connection changes threads once it has been welcomed.
      if (!context.executor().inEventLoop() || cut.getAsBoolean()) {
        releaseLater(context);
        return;
      }
      // An event stays queued while it runs, so that any which it causes come after the rest.
      for (; !events.isEmpty(); events.remove()) {
        events.element().run();
      }
    }
  }
}
