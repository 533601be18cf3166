package latchkey.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import latchkey.api.LevelReply;
import latchkey.wire.Level;
import org.junit.jupiter.api.Test;

class UpgradeCommandTest {
  @Test
  void aServerOfAnEarlierReleaseCannotReportSuccess() {
    assertThatIllegalStateException()
        .isThrownBy(() -> UpgradeCommand.describe(new LevelReply(2, 2)))
        .withMessageContaining("supports only level 2");
    assertThat(UpgradeCommand.describe(new LevelReply(Level.NEWEST, Level.NEWEST)))
        .endsWith("is committed.");
  }
}
