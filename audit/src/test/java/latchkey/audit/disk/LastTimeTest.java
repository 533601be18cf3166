package latchkey.audit.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LastTimeTest {
  private static final long THEN_MS = 1_800_000_000_000L;

  @TempDir Path folder;
  private long groupTimeMs;
  private long monotonicMs = 77;

  @Test
  void aClockThatWasSetBackDatesNothingBeforeTheLastGroupTime() throws IOException {
    groupTimeMs = THEN_MS;
    start().save();
    groupTimeMs = 0;
    start().save();

    LastTime restarted = start();
    monotonicMs += 3000;

    assertThat(restarted.correct(1000)).isEqualTo(THEN_MS + 3000);
    assertThat(restarted.correct(THEN_MS + 9000)).isEqualTo(THEN_MS + 9000);
  }

  @Test
  void itCountsOnlyWhileTheGroupTimeIsUnknown() throws IOException {
    groupTimeMs = THEN_MS;
    start().save();

    groupTimeMs = THEN_MS - 60_000;

    assertThat(start().correct(groupTimeMs)).isEqualTo(groupTimeMs);
  }

  @Test
  void aFirstStartGoesByItsClock() throws IOException {
    assertThat(start().correct(THEN_MS)).isEqualTo(THEN_MS);
  }

  private LastTime start() throws IOException {
    return new LastTime(folder, () -> groupTimeMs, () -> monotonicMs);
  }
}
