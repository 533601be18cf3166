package latchkey.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import latchkey.api.Json;
import latchkey.api.Problem;
import latchkey.api.StatusReply;
import latchkey.api.TokenReply;
import latchkey.api.TokenRequest;
import latchkey.client.Transport.Response;
import latchkey.testing.KnownIssue;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The cases that the Python client must pass too. The device is in west, which is cut off. */
class FailoverCasesTest {
  record Mint(Map<String, String> troubles, String from) {}

  record Case(String name, List<URI> servers, List<Mint> mints) {}

  private final Map<String, String> troubles = new ConcurrentHashMap<>();

  static Case[] cases() throws IOException {
    return Json.readReply(Files.readAllBytes(Path.of("clients/failover-cases.json")), Case[].class);
  }

  @ParameterizedTest
  @MethodSource("cases")
  void eachTokenComesFromTheRightServer(Case given) {
    var client = new Client(this::answer, given.servers());
    for (Mint mint : given.mints()) {
      troubles.clear();
      troubles.putAll(mint.troubles());

      String minter =
          client.mint("me", "router").thenApply(TokenReply::id).exceptionally(_ -> "nobody").join();

      assertThat(minter).as(given.name()).isEqualTo(mint.from());
    }
  }

  /** It looks like the balancer of the cases, until it gets round to a handshake. */
  @Test
  @KnownIssue
  void aHomeThatIsBusyForLongerIsWaitedForToo() {
    var turnedAway = new AtomicInteger();
    var client =
        new Client(
            (server, request) -> {
              if (troubles.containsKey(server.toString()) && turnedAway.incrementAndGet() > 5) {
                troubles.clear();
              }
              return answer(server, request);
            },
            List.of(URI.create("east.0"), URI.create("west.0")));
    client.mint("me", "router").join();
    troubles.put("west.0", "turns_away");

    assertThat(client.mint("me", "router").join().id()).isEqualTo("west.0");
  }

  private CompletableFuture<Response> answer(URI server, Transport.Request request) {
    String name = server.toString();
    String trouble = troubles.getOrDefault(name, "");
    troubles.remove(name, "turns_away_once");
    return switch (trouble) {
      case "silence" -> failedFuture(new NoAnswerException(server, false, "silence"));
      case "turns_away", "turns_away_once" ->
          failedFuture(new NoAnswerException(server, false, "closed", true));
      case "proxy_404" -> completedFuture(new Response(404, new byte[] {'<'}));
      default -> completedFuture(replyOf(name, trouble, request.body()));
    };
  }

  private static Response replyOf(String name, String trouble, byte @Nullable [] body) {
    String region = name.substring(0, name.indexOf('.'));
    if (body == null) {
      return new Response(200, Json.write(new StatusReply("current", 1, 0, "ok", region)));
    }
    if (!trouble.isEmpty()) {
      return refusal(trouble, null);
    }
    boolean atHome = region.equals("west");
    if (!atHome && Json.readReply(body, TokenRequest.class).standIn() == null) {
      return refusal("no_store", "west");
    }
    String id = atHome ? name : name + " stands in";
    return new Response(200, Json.write(new TokenReply("token", id, "me", Instant.EPOCH, "me")));
  }

  private static Response refusal(String code, @Nullable String deviceRegion) {
    return new Response(
        503, Json.write(new Problem("", 503, code, "", null, null, null, deviceRegion)));
  }
}
