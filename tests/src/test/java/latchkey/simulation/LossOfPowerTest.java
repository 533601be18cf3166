package latchkey.simulation;

import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.ACCEPTED;
import static latchkey.simulation.world.Outcome.PERMITTED;
import static latchkey.simulation.world.Population.BACKUP;
import static latchkey.simulation.world.Population.ROUTER;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import latchkey.simulation.world.Client;
import latchkey.simulation.world.Member;
import latchkey.simulation.world.Node;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.World;
import latchkey.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** A whole region loses power, and comes back. */
class LossOfPowerTest {
  private static final String COMMAND = "show version";

  private final World world = World.threeRegions(1);
  private final Client west = world.region(WEST);

  @Test
  void itsShellsWorkWithinTenSeconds() {
    Shell shell = west.logIn(BACKUP, ROUTER);

    returnFromALossOfPower();

    assertThat(west.run(shell, COMMAND)).isEqualTo(PERMITTED);
  }

  /** Its servers refuse until the shard leads, since a closed port would refuse nothing. */
  @KnownIssue
  @Test
  void soTheyDoIfItsMembersAreShortOfCpu() {
    Shell shell = west.logIn(BACKUP, ROUTER);
    members().forEach(it -> it.machine().setCpuShare(0.002));

    returnFromALossOfPower();

    assertThat(west.run(shell, COMMAND)).isEqualTo(PERMITTED);
  }

  /** A shard cannot tell that from a restore to before the token was spent. */
  @KnownIssue
  @Test
  void anUnspentTokenOutlastsIt() {
    Shell shell = west.connect(west.signIn(BACKUP), ROUTER);

    returnFromALossOfPower();

    assertThat(shell.redeem()).isEqualTo(ACCEPTED);
  }

  private void returnFromALossOfPower() {
    members().forEach(Member::cutPower);
    world.servers(WEST).forEach(Node::kill);
    world.runFor(ofSeconds(5));
    world.nodes(WEST).forEach(Node::start);
    world.runFor(ofSeconds(10));
  }

  private List<Member> members() {
    return world.nodes(WEST).stream()
        .filter(Member.class::isInstance)
        .map(Member.class::cast)
        .toList();
  }
}
