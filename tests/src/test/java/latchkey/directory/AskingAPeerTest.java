package latchkey.directory;

import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.SAVED;
import static latchkey.simulation.world.Population.BOB;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.concurrent.CompletableFuture;
import latchkey.consensus.Surroundings;
import latchkey.link.Identity;
import latchkey.link.Link;
import latchkey.simulation.machine.Machine;
import latchkey.simulation.world.Member;
import latchkey.simulation.world.World;
import latchkey.wire.Level;
import org.junit.jupiter.api.Test;

/** A witness that reaches one member must be able to fetch whatever that member tells it of. */
class AskingAPeerTest {
  private final World world = World.threeRegions(1);
  private final Member leader = world.leaderOf(world.directory());
  private final Member follower =
      world.directory().stream().filter(member -> member != leader).findFirst().orElseThrow();

  @Test
  void aMemberThatIsStuckBehindItsPeersPassesOnNoAnswer() {
    assertThat(ask().resultNow().applied().index()).isEqualTo(follower.status().markIndex());

    follower.machine().setSlowSyncs(Machine.HUNG);
    assertThat(world.region(leader.region()).revoke(BOB)).isEqualTo(SAVED);
    world.runFor(ofSeconds(1));

    assertThat(ask()).isCompletedExceptionally();
  }

  private CompletableFuture<PeerApplied> ask() {
    Identity store = world.witness(WEST).getFirst().machine().identity();
    Link link = (_, _, call, _) -> follower.process().service().handle(store, call);
    var around =
        new Surroundings(
            store, world.layout(), world.settings(), follower.process(), link, new Random(1));
    around.level().follow(() -> Level.NEWEST);
    var answer = new DirectoryClient(around).appliedByAPeerOf(follower.machine().id());
    world.runFor(ofSeconds(1));
    return answer;
  }
}
