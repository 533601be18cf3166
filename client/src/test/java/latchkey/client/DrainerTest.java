package latchkey.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import latchkey.api.DrainReply;
import latchkey.api.DrainRequest;
import latchkey.api.Json;
import org.junit.jupiter.api.Test;

class DrainerTest {
  @Test
  void aServerThatKnowsOfNoDrainDoesNotEndAnUndrain() throws InterruptedException {
    var begun = new DrainReply("west", "west", false, 3, 40, 9, List.of());
    var old = new DrainReply("west", "west", false, 0, 0, 0, List.of());
    var done = new DrainReply("west", "west", false, 40, 40, 9, List.of());
    Transport servers =
        (_, request) -> {
          DrainReply seen = request.path().endsWith("&version=9") ? done : old;
          return completedFuture(
              new Transport.Response(200, Json.write(request.body() == null ? seen : begun)));
        };
    var client = new Client(servers, List.of(URI.create("https://localhost")));
    var drainer = new Drainer(client, "sign-in", new DrainRequest("west", "west", false), _ -> {});

    assertThat(drainer.run(Duration.ofMinutes(1))).isEqualTo(done);
  }
}
