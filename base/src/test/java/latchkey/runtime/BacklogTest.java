package latchkey.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BacklogTest {
  private final Backlog backlog = new Backlog();

  @Test
  void aPauseThatIsSoonWorkedOffCountsForNothing() {
    backlog.note(0, 1000);
    backlog.note(3000, 4000);
    backlog.note(900, 4100);
    assertThat(backlog.ms(4100)).isZero();
  }

  @Test
  void aThreadWhoseTurnsAreLongIsNotTakenForIdle() {
    backlog.note(300, 1000);
    backlog.note(900, 1800);
    assertThat(backlog.ms(2600)).isEqualTo(900);
  }

  @Test
  void aQueueThatStandsCountsUntilItIsEmptyOrIdle() {
    backlog.note(80, 1000);
    backlog.note(120, 1200);
    assertThat(backlog.ms(1300)).isEqualTo(120);
    assertThat(backlog.ms(1900)).isZero();

    backlog.note(1, 1400);
    assertThat(backlog.ms(1400)).isZero();
  }
}
