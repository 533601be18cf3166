package latchkey.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LineSpecTest {
  @Test
  void aLineIsKeptOnceInEachRegionWheneverItWasListed() {
    assertThat(listedAs("17-1000000-barred-3f").whereKept())
        .isEqualTo(listedAs("99-1000000").whereKept())
        .isNotEqualTo(listedAs("17-1000002-barred-3f").whereKept());
  }

  private static LineSpec listedAs(String seen) {
    return new LineSpec("box", "alice", "tacacs", null, null, null, null, seen);
  }
}
