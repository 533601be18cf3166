package latchkey.server.api.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Ticks one thread's {@link Stalls} for as long as it has connections. For that thread alone. */
final class StallWatch {
  private final Stalls stalls = new Stalls(System::nanoTime);
  private @Nullable Future<?> ticks;
  private int open;

  Stalls coverUntilClosed(Channel channel) {
    if (open++ == 0) {
      stalls.resume();
      ticks =
          channel
              .eventLoop()
              .scheduleWithFixedDelay(stalls::tick, Stalls.TICK_MS, Stalls.TICK_MS, MILLISECONDS);
    }
    channel.closeFuture().addListener(_ -> closed());
    return stalls;
  }

  private void closed() {
    if (--open == 0 && ticks != null) {
      ticks.cancel(false);
    }
  }
}
