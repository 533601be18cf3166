package latchkey.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import latchkey.api.ClusterReply;
import latchkey.api.ClusterReply.Copies;
import latchkey.api.ClusterReply.Node;
import latchkey.api.ClusterReply.Region;
import latchkey.api.LevelReply;
import latchkey.api.Problem;
import latchkey.client.ProblemException;
import latchkey.link.Expiry;
import latchkey.link.Upkeep;
import org.junit.jupiter.api.Test;

class StatusCommandTest {
  @Test
  void aRegionIsConfirmedOrNeverWasOrDidNotSay() {
    var regions =
        List.of(
            new Region("west", "cut", 7L, 90_000L, 14_310_000L, List.of(), 2, null, null),
            new Region("central", "stale", 0L, null, 0L, List.of(), null, null, null),
            new Region("east", "unreachable", null, null, null, List.of(), null, null, null));

    assertThat(
            StatusCommand.describe(
                    new ClusterReply(
                        "west-server-0", regions, new LevelReply(1, 2), null, null, null, null))
                .lines())
        .containsExactly(
            "west: cut, mark index 7, confirmed 1m30s ago, 3h58m to the ceiling, local locks: 2",
            "central: stale, mark index 0, never confirmed",
            "east: unreachable",
            "Feature level 1. Level 2 is due: once every process runs the new release, run 'latchkey upgrade'.",
            "The directory has no majority that this server can reach, so it can save no mark or change, and sign in no code.",
            "Seen from west-server-0.");
  }

  @Test
  void aRegionPastItsCeilingIsNotTakenForANewCluster() {
    var stale = new ProblemException(new Problem("", 503, "stale", "Too long.", null, null));

    assertThat(StatusCommand.whyUnseen(stale)).contains("Too long.").doesNotContain("new cluster");
  }

  @Test
  void aWellClusterShowsReleasesDisksCopiesAndExportsAndHoldsUpNoRestart() {
    var export = new ClusterReply.Export("kafka", 400_000);
    var server =
        new Node(
            "s", "server", "current", 7L, null, null, "0.3.0", null, null, List.of(export), null);
    ClusterReply cluster = cluster(true, member(null, new Copies(0, false)), server);

    assertThat(StatusCommand.describe(cluster))
        .contains(
            "mark index 7  release 0.3.0  slowest sync 4ms  audit copies whole\n",
            "mark index 7  release 0.3.0  export to kafka 6m40s behind\n");
    assertThat(Settling.obstacles(cluster)).isEmpty();
  }

  @Test
  void aFollowerThatIsNoSpareIsShownAndHoldsUpTheNextRestart() {
    Map.of(
            "its disk hangs", member("its disk hangs", new Copies(0, false)),
            "audit copies refilling", member(null, new Copies(0, true)),
            "38 audit records on no other member", member(null, new Copies(38, false)))
        .forEach(
            (words, member) -> {
              assertThat(StatusCommand.describe(cluster(true, member))).contains(words);
              assertThat(Settling.obstacles(cluster(true, member)))
                  .singleElement()
                  .asString()
                  .contains(member.id(), words);
            });
  }

  @Test
  void aDirectoryWhoseMembersAnswerButCommitNothingIsNamed() {
    var member =
        new Node("d", "directory", "follower", 7L, null, null, null, null, null, null, null);
    ClusterReply cluster = cluster(false, member, member, member);

    assertThat(StatusCommand.describe(cluster)).contains("no revocation or other change can be");
    assertThat(Settling.obstacles(cluster)).containsExactly("no revocation can be saved");
  }

  @Test
  void aWarningIsShownAndDoesNotHoldUpTheRestartThatMendsIt() {
    long dayMs = 86_400_000;
    var upkeep = new Upkeep(List.of(), new Expiry("link", 900 * dayMs));
    assertThat(upkeep.warnings(0)).isEmpty();
    List<String> warnings =
        new Upkeep(List.of("a.example", "b.example"), upkeep.expiry())
            .and(new Expiry("API", 20 * dayMs))
            .warnings(0);
    ClusterReply cluster =
        cluster(
            true,
            new Node("s", "server", "current", 7L, null, null, null, null, null, null, warnings));

    assertThat(StatusCommand.describe(cluster))
        .contains(
            "WARNING: 2 names do not resolve, such as a.example",
            "WARNING: its API certificate expires at 1970-01-21T00:00:00Z");
    assertThat(Settling.obstacles(cluster)).isEmpty();
  }

  private static Node member(String trouble, Copies copies) {
    return new Node(
        "store-1", "store", "follower", 7L, null, trouble, "0.3.0", 4L, copies, null, null);
  }

  private static ClusterReply cluster(boolean canSave, Node... nodes) {
    var west =
        new Region("west", "current", 7L, 100L, 14_310_000L, List.of(nodes), null, null, null);
    return new ClusterReply("s", List.of(west), null, null, canSave, null, null);
  }

  @Test
  void aShortageOfRoomForAuditRecordsIsNamed() {
    var shortages =
        List.of(
            new ClusterReply.Shortage("east-store-0-1", "low"),
            new ClusterReply.Shortage("west", "full"));
    assertThat(
            StatusCommand.describe(
                new ClusterReply("west-server-0", List.of(), null, shortages, true, null, null)))
        .contains("east-store-0-1 has little room for audit", "west has no room for audit");
  }
}
