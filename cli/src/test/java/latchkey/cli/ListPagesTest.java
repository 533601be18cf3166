package latchkey.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.net.URI;
import java.util.List;
import java.util.Map;
import latchkey.api.Json;
import latchkey.api.ListReply;
import latchkey.client.Client;
import latchkey.client.Transport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class ListPagesTest {
  @Test
  void aCutThatOnlyALaterPageShowsIsToldOnce() {
    var states = List.of("current", "cut", "cut").iterator();
    Transport pages =
        (_, _) -> {
          String state = states.next();
          String next = states.hasNext() ? "more" : null;
          var page = new ListReply(List.of(), next, 7, state, null, null, null);
          return completedFuture(new Transport.Response(200, Json.write(page)));
        };
    var client = new Client(pages, List.of(URI.create("server")));
    var told = new ByteArrayOutputStream();
    PrintStream before = System.err;

    System.setErr(new PrintStream(told, true, UTF_8));
    try {
      new ListPages(client, "credential", new Output()).read("devices", Map.of(), 10, _ -> true);
    } finally {
      System.setErr(before);
    }

    assertThat(told.toString(UTF_8)).containsOnlyOnce("is cut, so changes after index 7");
  }
}
