package latchkey.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import latchkey.api.ClusterReply;
import latchkey.api.ClusterReply.Region;
import latchkey.api.LevelReply;
import org.junit.jupiter.api.Test;

class StatusCommandTest {
  @Test
  void aRegionIsConfirmedOrNeverWasOrDidNotSay() {
    var regions =
        List.of(
            new Region("west", "cut", 7L, 90_000L, 14_310_000L, List.of()),
            new Region("central", "stale", 0L, null, 0L, List.of()),
            new Region("east", "unreachable", null, null, null, List.of()));

    assertThat(
            StatusCommand.describe(
                    new ClusterReply("west-server-0", regions, new LevelReply(1, 2), null))
                .lines())
        .containsExactly(
            "west: cut, mark index 7, confirmed 1m30s ago, 3h58m to the ceiling",
            "central: stale, mark index 0, never confirmed",
            "east: unreachable",
            "Feature level 1. Level 2 is due: once every process runs the new release, run 'latchkey upgrade'.",
            "The directory has no majority that this server can reach, so it can save no mark or change, and sign in no code.",
            "Seen from west-server-0.");
  }

  @Test
  void aShortageOfRoomForAuditRecordsIsNamed() {
    var shortages =
        List.of(
            new ClusterReply.Shortage("east-store-0-1", "low"),
            new ClusterReply.Shortage("west", "full"));
    assertThat(
            StatusCommand.describe(new ClusterReply("west-server-0", List.of(), null, shortages)))
        .contains("east-store-0-1 has little room for audit", "west has no room for audit");
  }
}
