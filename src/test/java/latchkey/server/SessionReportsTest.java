package latchkey.server;

import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.DONE;
import static latchkey.simulation.world.Outcome.PERMITTED;
import static latchkey.simulation.world.Population.BACKUP;
import static latchkey.simulation.world.Population.SWITCH;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import latchkey.simulation.world.Client;
import latchkey.simulation.world.Listing;
import latchkey.simulation.world.Node;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.World;
import org.junit.jupiter.api.Test;

class SessionReportsTest {
  private final World world = World.threeRegions(1);
  private final Client west = world.server(WEST, 0);
  private final Shell shell = west.logIn(BACKUP, SWITCH);

  @Test
  void aStopThatComesWhileItsShardIsDownReachesItLater() {
    assertThat(isListed()).isTrue();
    world.homeOf(SWITCH).forEach(Node::kill);
    assertThat(shell.stop()).isEqualTo(DONE);
    world.runFor(ofSeconds(60));

    world.homeOf(SWITCH).forEach(Node::start);
    world.awaitServing();

    assertThat(isListed()).isFalse();
  }

  @Test
  void aCommandAfterAStopListsItsLineAgainThoughTheServerHasKeptItsYes() {
    assertThat(shell.stop()).isEqualTo(DONE);
    assertThat(isListed()).isFalse();

    assertThat(shell.run("show")).isEqualTo(PERMITTED);
    assertThat(isListed()).isTrue();
  }

  @Test
  void soDoesOneAfterAStopThatWentToAnotherServer() {
    assertThat(shell.stopAt(world.server(WEST, 1).server()).await()).isEqualTo(DONE);
    world.runFor(ofSeconds(15));
    assertThat(isListed()).isFalse();

    assertThat(shell.run("show")).isEqualTo(PERMITTED);
    assertThat(isListed()).isTrue();
  }

  private boolean isListed() {
    world.runFor(ofSeconds(2));
    return !Listing.tokensOf(BACKUP, west.server()).isEmpty();
  }
}
