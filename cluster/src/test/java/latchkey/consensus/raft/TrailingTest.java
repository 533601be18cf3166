package latchkey.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import latchkey.consensus.Position;
import latchkey.runtime.Loop;
import org.junit.jupiter.api.Test;

class TrailingTest {
  private final List<String> sent = new ArrayList<>();
  private final List<Runnable> timers = new ArrayList<>();
  private final Trailing trailing = new Trailing(new Timers(), 3);

  @Test
  void theFollowerThatAnsweredSecondGetsItsEntriesTogetherAndInOrder() {
    entry(1);
    trailing.acknowledged("a", new Position(1, 1));
    trailing.acknowledged("b", new Position(1, 1));
    entry(2);
    entry(3);
    assertThat(sent).containsExactly("a1", "b1", "a2", "a3");

    assertThat(timers).hasSize(1);
    timers.removeFirst().run();
    assertThat(sent).endsWith("b2", "b3");
  }

  @Test
  void theyChangePlacesWhenThePromptOneStalls() {
    trailing.acknowledged("a", new Position(1, 1));
    entry(2);
    timers.removeFirst().run();
    entry(3);
    trailing.acknowledged("b", new Position(1, 2));
    entry(4);

    assertThat(sent).containsExactly("a2", "b2", "a3", "b3", "b4");
  }

  @Test
  void noOtherMessageWaitsOrOvertakesAnEntry() {
    trailing.acknowledged("a", new Position(1, 1));
    entry(2);
    trailing.send("b", false, () -> sent.add("heartbeat"));

    assertThat(sent).containsExactly("a2", "b2", "heartbeat");
  }

  private void entry(int index) {
    for (String follower : List.of("a", "b")) {
      trailing.send(follower, true, () -> sent.add(follower + index));
    }
  }

  private final class Timers implements Loop {
    @Override
    public long monotonicMs() {
      return 0;
    }

    @Override
    public long wallMs() {
      return 0;
    }

    @Override
    public Timer schedule(long delayMs, Runnable task) {
      timers.add(task);
      return () -> timers.remove(task);
    }

    @Override
    public void execute(Runnable task) {
      task.run();
    }
  }
}
