package latchkey.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import latchkey.api.Json;
import latchkey.api.Problem;
import latchkey.api.StatusReply;
import latchkey.api.TokenReply;
import latchkey.api.TokenRequest;
import latchkey.client.Transport.Response;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which servers a mint for a device in west is sent to. A server's name starts with its region. */
class MintRoundTest {
  private final Set<String> down = new HashSet<>();
  private final List<String> asked = new CopyOnWriteArrayList<>();
  private Instant now = Instant.EPOCH;
  private final Regions regions = new Regions(Regions.Saved.NOTHING, () -> now);
  private boolean hangs;
  private String homeSays = "";

  @Test
  void aRegionThatIsOnlyCutOffMintsForItselfThoughItIsListedLast() {
    Client client = client("east.0 east.1 central.0 west.0");

    assertThat(client.mint("me", "router").join().standIn()).isNull();
    assertThat(client.mint("me", "router").join().standIn()).isNull();

    assertThat(asked).containsExactly("east.0", "west.0", "west.0");
  }

  @Test
  void aDeadRegionIsStoodInForAndRememberedUntilItIsBack() {
    down.addAll(List.of("west.0", "west.1"));
    assertThat(client("west.0 west.1 east.0").mint("me", "router").join().standIn())
        .isEqualTo("east");
    asked.clear();

    var saved = Json.readReply(Json.write(regions.saved()), Regions.Saved.class);
    Client nextRun = client("west.0 west.1 east.0").knowing(new Regions(saved, () -> now));
    nextRun.mint("me", "router").join();
    assertThat(asked).containsExactly("east.0 to stand in");

    down.clear();
    now = now.plusSeconds(31);
    assertThat(nextRun.mint("me", "router").join().standIn()).isNull();
  }

  @Test
  void aRunThatReachedNoServerLeavesTheNextOnesOrderAlone() {
    down.add("west.0");
    assertThat(client("west.0").status().handle((_, failure) -> failure).join()).isNotNull();
    down.clear();
    asked.clear();

    Client nextRun = client("west.0 west.1").knowing(new Regions(regions.saved(), () -> now));
    nextRun.mint("me", "router").join();

    assertThat(asked).containsExactly("west.0");
  }

  @Test
  void serversThatNeverAnswerAreGivenUpTogether() {
    down.addAll(List.of("west.0", "west.1"));
    hangs = true;

    assertThat(client("west.0 west.1 east.0").mint("me", "router").join().standIn())
        .isEqualTo("east");

    assertThat(asked).containsExactly("west.0", "east.0", "east.0 to stand in");
  }

  @ParameterizedTest
  @CsvSource({"no_store, true", "stale, false", "overloaded, false"})
  void aHomeThatAnswersIsStoodInForOnlyIfItsStoreIsDown(String code, boolean stoodIn) {
    homeSays = code;

    client("east.0 west.0").mint("me", "router").exceptionally(_ -> null).join();

    assertThat(asked.contains("east.0 to stand in")).isEqualTo(stoodIn);
  }

  private Client client(String servers) {
    return new Client(this::answer, Stream.of(servers.split(" ")).map(URI::create).toList())
        .knowing(regions);
  }

  private CompletableFuture<Response> answer(URI server, Transport.Request request) {
    String region = server.toString().replaceAll("\\..*", "");
    byte[] body = request.body();
    boolean standIn = body != null && Json.readReply(body, TokenRequest.class).standIn() != null;
    if (body != null) {
      asked.add(server + (standIn ? " to stand in" : ""));
    }
    if (down.contains(server.toString())) {
      return hangs && body != null
          ? new CompletableFuture<>()
          : failedFuture(new NoAnswerException(server, false, "silence"));
    }
    if (body == null) {
      return reply(200, new StatusReply("current", 1, 0, "ok", region));
    }
    boolean atHome = region.equals("west");
    if (atHome ? homeSays.isEmpty() : standIn) {
      return reply(200, new TokenReply("token", "id", "me", now, "me", atHome ? null : region));
    }
    return reply(
        503,
        new Problem(
            "title",
            503,
            atHome ? homeSays : "no_store",
            "detail",
            null,
            null,
            null,
            atHome ? null : "west"));
  }

  private static CompletableFuture<Response> reply(int status, Object body) {
    return completedFuture(new Response(status, Json.write(body)));
  }
}
