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
    for (boolean httpsFirst : new boolean[] {true, false}) {
      var capacity = new Capacity(openFiles, 4L << 30);
      int early = httpsFirst ? fill(capacity.https()) : 0;
      int tacacs = fill(capacity.tacacs());
      int https = httpsFirst ? early : fill(capacity.https());

      assertThat(openFiles - https - tacacs).isGreaterThanOrEqualTo(256);
      assertThat(https).isGreaterThanOrEqualTo(openFiles / 20).isEqualTo(capacity.https().most());
      assertThat(tacacs).isGreaterThanOrEqualTo(openFiles / 2).isEqualTo(capacity.tacacs().most());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {10_240, 20_000, 65_536})
  void devicesHaveNineTenthsOfTheLimitOnceTheApiLetsGo(int openFiles) {
    var capacity = new Capacity(openFiles, 4L << 30);
    capacity.https().add(100 - fill(capacity.https()));

    assertThat(capacity.tacacs().most()).isGreaterThanOrEqualTo(openFiles / 10 * 9);
  }

  private static int fill(Quota quota) {
    int most = quota.most();
    quota.add(most);
    return most;
  }

  @ParameterizedTest
  @CsvSource({"1024, 231", "4096, 922", "20000, 4500", "65536, 14746", "80000, 16384"})
  void oneAddressHasTheShareOfTheReleaseBeforeAndUnderHalfOfAll(int openFiles, int share) {
    Capacity capacity = new Capacity(openFiles, 4L << 30);
    fill(capacity.https());

    assertThat(capacity.tacacsOfOne()).isEqualTo(share).isLessThan(capacity.tacacs().most() / 2);
  }

  @Test
  void aSmallHeapHoldsFewerHttpsConnections() {
    assertThat(new Capacity(1 << 20, 4L << 30).https().most()).isEqualTo(10_000);
    assertThat(new Capacity(1 << 20, 4L << 30).tacacs().most()).isEqualTo(65_536);
    assertThat(new Capacity(1 << 20, 4L << 30).tacacsOfOne()).isEqualTo(16_384);
    assertThat(new Capacity(1 << 20, 256 << 20).https().most()).isEqualTo(2048);
  }
}
