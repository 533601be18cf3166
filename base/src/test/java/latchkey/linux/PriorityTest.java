package latchkey.linux;

import static java.util.concurrent.CompletableFuture.supplyAsync;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class PriorityTest {
  private static final Executor LOWERED =
      work -> Priority.lowered(Thread.ofPlatform().factory()).newThread(work).start();

  @Test
  void aLoweredThreadThatAnotherStartsYieldsNoMoreThanItsStarter() {
    int first = supplyAsync(PriorityTest::nice, LOWERED).join();
    int second = supplyAsync(() -> supplyAsync(PriorityTest::nice, LOWERED).join(), LOWERED).join();

    assertThat(first).isEqualTo(Math.min(19, nice() + 10));
    assertThat(second).isEqualTo(first);
  }

  private static int nice() {
    return 20 - new Linux().call(Call.GETPRIORITY, 0, 0, 0);
  }
}
