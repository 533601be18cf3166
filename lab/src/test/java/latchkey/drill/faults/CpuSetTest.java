package latchkey.drill.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class CpuSetTest {
  @Test
  void aConfinedProcessIsSeenOnItsCpusAlone() throws IOException {
    CpuSet one = CpuSet.of(ProcessHandle.current().pid()).orElseThrow().some(1, 1);
    Process process = new ProcessBuilder("cat").start();
    try {
      one.confine(process.pid());
      assertThat(CpuSet.of(process.pid())).contains(one);
    } finally {
      process.destroyForcibly().onExit().join();
    }
    assertThat(CpuSet.of(process.pid())).isEmpty();
  }

  @Test
  void aPinTakesNoCpuTwice() {
    assertThat(new CpuSet(List.of(2, 5, 7)).some(2, 4).numbers()).containsExactly(7, 2, 5);
  }

  @Test
  void moreCpusMustBeBusierToCountAsFull() {
    assertThat(Overloads.areFull(1, 0.2)).isTrue();
    assertThat(Overloads.areFull(1, 0.3)).isFalse();
    assertThat(Overloads.areFull(32, 32 * 0.2)).isFalse();
    assertThat(Overloads.areFull(32, 1)).isTrue();
  }
}
