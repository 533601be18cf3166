package latchkey.linux;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CapacityTest {
  @ParameterizedTest
  @ValueSource(ints = {1024, 4096, 10_000, 65_536, 75_536})
  void bothPortsTogetherLeaveDescriptorsOver(int openFiles) {
    Capacity capacity = Capacity.of(openFiles, 4L << 30);

    assertThat(openFiles - capacity.https() - capacity.tacacs()).isGreaterThanOrEqualTo(256);
  }

  @ParameterizedTest
  @CsvSource({"1024, 231", "4096, 922", "20000, 4500", "65536, 14746", "80000, 16384"})
  void oneAddressHasTheShareOfTheReleaseBeforeAndUnderHalfOfAll(int openFiles, int share) {
    Capacity capacity = Capacity.of(openFiles, 4L << 30);

    assertThat(capacity.tacacsOfOne()).isEqualTo(share).isLessThan(capacity.tacacs() / 2);
  }

  @Test
  void aSmallHeapHoldsFewerHttpsConnections() {
    assertThat(Capacity.of(1 << 20, 4L << 30)).isEqualTo(new Capacity(10_000, 65_536, 16_384));
    assertThat(Capacity.of(1 << 20, 256 << 20).https()).isEqualTo(2048);
  }
}
