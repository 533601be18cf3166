package latchkey.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeapTrimTest {
  private long liveMb = 60;
  private long heapMb = 60;
  private final List<Long> collectedAtMb = new ArrayList<>();
  private final HeapTrim trim =
      new HeapTrim(
          () -> heapMb << 20,
          () -> {
            collectedAtMb.add(heapMb);
            heapMb = liveMb;
          });

  @Test
  void garbageIsCollectedOnceItIsAThirdOfTheData() {
    for (int mb = 0; mb < 50; mb++) {
      heapMb++;
      trim.check();
    }

    assertThat(collectedAtMb).containsExactly(81L, 81L);
  }

  @Test
  void dataThatGrowsIsCollectedEverMoreSeldom() {
    for (int mb = 0; mb < 100; mb++) {
      heapMb = ++liveMb;
      trim.check();
    }

    assertThat(collectedAtMb).containsExactly(81L, 109L, 146L);
  }
}
