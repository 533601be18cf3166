package latchkey.consensus.floor;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The other members of a group.
 *
 * @param ask puts a fresh question to one of them. It ends on the floor's loop, in bounded time.
 */
public record Peers(List<String> ids, Function<String, CompletableFuture<Answer>> ask) {
  /** Asks them all at once, and passes on the answers that came. */
  void poll(Consumer<Map<String, Answer>> then) {
    var answers = new TreeMap<String, Answer>();
    int[] open = {ids.size()};
    for (String id : ids) {
      ask.apply(id)
          .whenComplete(
              (answer, failure) -> {
                if (failure == null) {
                  answers.put(id, answer);
                }
                if (--open[0] == 0) {
                  then.accept(answers);
                }
              });
    }
  }
}
