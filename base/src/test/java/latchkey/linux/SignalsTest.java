package latchkey.linux;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.junit.jupiter.api.Test;

class SignalsTest {
  private static final int SIGUSR2 = 12;
  private static final long IGNORE = 1;

  private final Linux linux = new Linux();
  private final MemorySegment action = Arena.ofAuto().allocate(ValueLayout.JAVA_LONG, 4);

  @Test
  void aHandlerThatALibrarySetsIsReplacedByTheOneBefore() {
    long before = handler();

    Signals.keepingUsr2(
        () -> {
          action.set(ValueLayout.JAVA_LONG, 0, IGNORE);
          linux.call(Call.RT_SIGACTION, SIGUSR2, action.address(), 0, Long.BYTES, 0);
          assertThat(handler()).isEqualTo(IGNORE);
        });

    assertThat(handler()).isEqualTo(before).isNotEqualTo(IGNORE);
  }

  private long handler() {
    linux.call(Call.RT_SIGACTION, SIGUSR2, 0, action.address(), Long.BYTES, 0);
    return action.get(ValueLayout.JAVA_LONG, 0);
  }
}
