package latchkey.linux;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CpuWaitTest {
  @Test
  void onlyTheWaitsSinceTheLastQuestionCount() {
    var wait = new CpuWait();

    assertThat(wait.isShortBy("900000000 50000000 100000\n")).isFalse();
    assertThat(wait.isShortBy("901000000 350000000 100100\n")).isTrue();
    assertThat(wait.isShortBy("902000000 351000000 100200\n")).isFalse();
    assertThat(wait.isShortBy("902000000 351000000 100200\n")).isFalse();
  }
}
