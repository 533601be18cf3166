package latchkey.server.api.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.function.IntSupplier;

/**
 * Keeps the accepting thread from running far ahead of the threads that count connections and close
 * the surplus, since each accepted one holds a descriptor meanwhile.
 */
final class AcceptPace extends ChannelInboundHandlerAdapter {
  /** Well within the descriptors that a server keeps back from its ports. */
  static final int MOST_SURPLUS = 128;

  private final IntSupplier freePlaces;
  private final Runnable awaitWorkers;
  private int unsettled;

  AcceptPace(IntSupplier freePlaces, Runnable awaitWorkers) {
    this.freePlaces = freePlaces;
    this.awaitWorkers = awaitWorkers;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object connection) {
    context.fireChannelRead(connection);
    if (++unsettled >= Math.max(0, freePlaces.getAsInt()) + MOST_SURPLUS) {
      awaitWorkers.run();
      unsettled = 0;
    }
  }
}
