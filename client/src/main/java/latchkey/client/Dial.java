package latchkey.client;

import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * One try to get a connection by any of a name's addresses, on one thread. The next is dialled when
 * one fails or is slow. A slow one goes on meanwhile, since its server may just be busy.
 */
final class Dial {
  private static final long HEAD_START_MS = 1_500;

  /** {@code reached} is whether the address took the connection. */
  record Failure(Throwable cause, boolean reached) {
    boolean turnedAway() {
      return reached && cause instanceof IOException && !(cause instanceof SSLException);
    }

    /** A busy server is worth another try, and a bad certificate says more than a closed port. */
    private int weight() {
      return turnedAway() ? 2 : reached ? 1 : 0;
    }
  }

  private final CompletableFuture<Optional<Failure>> end = new CompletableFuture<>();
  private final ScheduledExecutorService loop;
  private final Queue<InetAddress> left;
  private final Function<InetAddress, CompletableFuture<Optional<Failure>>> attempt;
  private int underWay;
  private @Nullable Failure weightiest;

  private Dial(
      ScheduledExecutorService loop,
      List<InetAddress> addresses,
      Function<InetAddress, CompletableFuture<Optional<Failure>>> attempt) {
    this.loop = loop;
    this.attempt = attempt;
    left = new ArrayDeque<>(addresses);
  }

  /** Ends with no failure at the first attempt that has none. */
  static CompletableFuture<Optional<Failure>> any(
      ScheduledExecutorService loop,
      List<InetAddress> addresses,
      Function<InetAddress, CompletableFuture<Optional<Failure>>> attempt) {
    var dial = new Dial(loop, addresses, attempt);
    dial.next();
    return dial.end;
  }

  private void next() {
    if (end.isDone() || left.isEmpty()) {
      return;
    }
    underWay++;
    InetAddress address = left.remove();
    var headStart = loop.schedule(this::next, HEAD_START_MS, TimeUnit.MILLISECONDS);
    var _ =
        attempt
            .apply(address)
            .thenAccept(
                failure -> {
                  headStart.cancel(false);
                  failure.ifPresentOrElse(this::failed, () -> end.complete(failure));
                });
  }

  private void failed(Failure failure) {
    underWay--;
    if (weightiest == null || failure.weight() > weightiest.weight()) {
      weightiest = failure;
    }
    next();
    if (underWay == 0) {
      end.complete(Optional.of(weightiest));
    }
  }
}
