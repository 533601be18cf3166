package latchkey.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RoundTest {
  @Test
  void aServerThatIsFoundSilentDuringARoundGoesLast() {
    List<URI> servers = Stream.of("a", "b", "c").map(URI::create).toList();
    var regions = new Regions(Regions.Saved.NOTHING, () -> Instant.EPOCH);
    Round round = Round.inTurn(servers, regions, _ -> new CompletableFuture<>());
    round.next(null).join();

    regions.wasSilent(servers.get(1));

    assertThat(round.next(null).join().orElseThrow().server()).hasToString("c");
    assertThat(round.next(null).join().orElseThrow().server()).hasToString("b");
  }
}
