package latchkey.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.net.URI;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One request's way round the servers. Its tries come one after another. */
interface Round {
  /** One try, which has been sent. */
  record Try(URI server, CompletableFuture<Transport.Response> response) {}

  /** Empty once there is nobody left to ask. {@code last} is how the try before this one failed. */
  CompletableFuture<Optional<Try>> next(@Nullable RuntimeException last);

  /** Each server once. */
  static Round inTurn(
      List<URI> servers, Function<URI, CompletableFuture<Transport.Response>> send) {
    var left = new ArrayDeque<>(servers);
    return _ ->
        completedFuture(Optional.ofNullable(left.poll()).map(it -> new Try(it, send.apply(it))));
  }
}
