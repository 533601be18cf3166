package latchkey.client;

import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import latchkey.api.StatusReply;
import latchkey.client.Transport.Request;
import latchkey.client.Transport.Response;
import org.jspecify.annotations.Nullable;

/**
 * Asks servers for their status, all at once, to find which are up and what their regions are. A
 * machine that has lost its power answers nothing, so trying them in turn would take a time-out
 * each.
 */
final class RollCall {
  private static final Duration TIMEOUT = Duration.ofMillis(1500);

  /** A request that has had no answer for this long brings on a roll call. */
  private static final long PATIENCE_MS = 500;

  /** A busy client calls the roll no more often than this. */
  private static final long EVERY_NANOS = Duration.ofSeconds(3).toNanos();

  private final Transport transport;
  private final List<URI> servers;
  private final Regions regions;
  private final Map<URI, CompletableFuture<?>> calls = new HashMap<>();
  private @Nullable CompletableFuture<Void> last;
  private long lastNanos;

  RollCall(Transport transport, List<URI> servers, Regions regions) {
    this.transport = transport;
    this.servers = servers;
    this.regions = regions;
  }

  /** It never fails. */
  synchronized CompletableFuture<Void> take() {
    if (last == null || System.nanoTime() - lastNanos > EVERY_NANOS) {
      lastNanos = System.nanoTime();
      last = callNow(servers.stream().filter(it -> !regions.isSilentNow(it)));
    }
    return last;
  }

  /** Asks these, however lately they were silent. It never fails. */
  synchronized CompletableFuture<Void> callNow(Stream<URI> some) {
    return CompletableFuture.allOf(
        some.map(this::callUnderWay).toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> callUnderWay(URI server) {
    CompletableFuture<?> call = calls.get(server);
    if (call == null || call.isDone()) {
      call = call(server);
      calls.put(server, call);
    }
    return call;
  }

  /** Sends a request, and notes whether its server was silent. */
  CompletableFuture<Response> send(URI server, Request request) {
    return transport
        .send(server, request)
        .whenComplete(
            (_, thrown) -> {
              if (thrown != null
                  && Client.unwrap(thrown) instanceof NoAnswerException it
                  && !it.turnedAway()) {
                regions.wasSilent(server);
              } else {
                regions.answered(server);
              }
            });
  }

  /** The same, but it is given up early if its server misses a roll call that another answers. */
  CompletableFuture<Response> sendWhileItLives(URI server, Request request) {
    boolean isALastResort = regions.isSilentNow(server) || servers.size() == 1;
    CompletableFuture<Response> response = send(server, request).copy();
    if (!isALastResort) {
      watch(server, response);
    }
    return response;
  }

  private void watch(URI server, CompletableFuture<Response> response) {
    delayedExecutor(PATIENCE_MS, MILLISECONDS)
        .execute(
            () -> {
              if (!response.isDone()) {
                var _ = take().thenRun(() -> giveUpIfSilent(server, response));
              }
            });
  }

  private void giveUpIfSilent(URI server, CompletableFuture<Response> response) {
    if (regions.isSilentNow(server) && !servers.stream().allMatch(regions::isSilentNow)) {
      response.completeExceptionally(new NoAnswerException(server, true, "it answers nothing"));
    } else {
      watch(server, response);
    }
  }

  private CompletableFuture<?> call(URI server) {
    return send(server, new Request("/v1/status", null, null, TIMEOUT))
        .thenApply(
            response ->
                Optional.ofNullable(Client.read(server, response, StatusReply.class).region()))
        .exceptionally(_ -> Optional.empty())
        .thenAccept(region -> region.ifPresent(it -> regions.learn(server, it)));
  }
}
