package latchkey.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.AbstractList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import latchkey.api.ChangeReply;
import latchkey.api.Diff;
import latchkey.api.Outcome;
import org.junit.jupiter.api.Test;

class BodiesTest {
  @Test
  void aSavedChangesDiffIsNotWrittenByTheThreadThatKeptItsRecord() {
    Set<Thread> readers = ConcurrentHashMap.newKeySet();
    var warnings =
        new AbstractList<String>() {
          @Override
          public String get(int index) {
            readers.add(Thread.currentThread());
            return "a warning";
          }

          @Override
          public int size() {
            return 1;
          }
        };
    var change = new CompletableFuture<ChangeReply>();
    var reply = Bodies.replyToChange(change);

    change.complete(
        new ChangeReply(Outcome.SAVED, 7L, new Diff(0, 0, 0, 0, List.of(), warnings), null));

    assertThat(new String(reply.join().body(), UTF_8)).contains("a warning");
    assertThat(readers).isNotEmpty().doesNotContain(Thread.currentThread());
  }

  @Test
  void aRevocationsReplyWaitsForNoOtherThread() {
    var change = new CompletableFuture<ChangeReply>();
    var reply = Bodies.replyToChange(change);

    change.complete(new ChangeReply(Outcome.SAVED, 7L, null, null));

    assertThat(reply).isCompleted();
  }
}
