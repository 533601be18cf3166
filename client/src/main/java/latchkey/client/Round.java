package latchkey.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.net.URI;
import java.util.ArrayList;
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

  /** Each server once. One that is found silent meanwhile goes last. */
  static Round inTurn(
      List<URI> servers,
      Regions regions,
      Function<URI, CompletableFuture<Transport.Response>> send) {
    var left = new ArrayList<>(servers);
    return _ ->
        completedFuture(
            regions.silentLast(left).stream()
                .findFirst()
                .filter(left::remove)
                .map(it -> new Try(it, send.apply(it))));
  }
}
