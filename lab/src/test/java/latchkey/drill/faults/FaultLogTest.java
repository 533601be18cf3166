package latchkey.drill.faults;

import static latchkey.drill.history.FaultSpan.NEVER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import latchkey.drill.history.FaultSpan;
import latchkey.drill.workload.Fault.Action;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultLogTest {
  @TempDir Path dir;

  @Test
  void timesCountFromTheStartOfTheRun() throws IOException {
    String log =
        """
        [{"do": "cut_link", "region": 0, "peer": 2, "one_way": true,
          "begin": 1001, "applied": 1001.5, "undo": 1009, "undone": 1010},
         {"do": "kill", "region": 1, "processes": ["central-server-0"], "begin": 1002, "applied": 1003}]
        """;

    assertThat(read(log))
        .containsExactly(
            new FaultSpan(
                Action.CUT_LINK,
                0,
                2,
                true,
                List.of(),
                1_000_000,
                1_500_000,
                9_000_000,
                10_000_000),
            new FaultSpan(
                Action.KILL,
                1,
                -1,
                false,
                List.of("central-server-0"),
                2_000_000,
                3_000_000,
                NEVER,
                NEVER));
  }

  @Test
  void timesOutOfOrderAreRefused() {
    assertThatThrownBy(
            () -> read("[{\"do\": \"cut_region\", \"region\": 0, \"begin\": 9, \"applied\": 8}]"))
        .hasMessageContaining("[0] must have begin, applied, undo and undone in that order");
  }

  private List<FaultSpan> read(String log) throws IOException {
    return FaultLog.read(Files.writeString(dir.resolve("faults.json"), log), 1_000_000_000);
  }
}
