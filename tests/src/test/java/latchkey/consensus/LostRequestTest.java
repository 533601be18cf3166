package latchkey.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import latchkey.directory.DirectoryClient;
import latchkey.link.Identity;
import latchkey.link.Link;
import latchkey.simulation.world.Member;
import latchkey.simulation.world.World;
import latchkey.wire.Level;
import org.junit.jupiter.api.Test;

/** A request that never reaches a healthy leader costs a moment, and no answer (P12). */
class LostRequestTest {
  private final World world = World.threeRegions(1);
  private final Member leader = world.leaderOf(world.directory());
  private final List<byte[]> asked = new ArrayList<>();

  @Test
  void aRequestThatAPromptLeaderPassesOverIsSentAgain() {
    CompletableFuture<?> reply = askLosing(1);
    world.runFor(Duration.ofMillis(1500));

    assertThat(reply).isCompleted();
    assertThat(asked).hasSize(2);
  }

  @Test
  void itIsSentAgainOnlyOnce() {
    askLosing(Integer.MAX_VALUE);
    world.runFor(Duration.ofSeconds(3));

    assertThat(asked).hasSize(2);
  }

  private CompletableFuture<?> askLosing(int requests) {
    Identity server = world.servers().getFirst().machine().identity();
    Link losing =
        (to, _, call, _) -> {
          boolean isRequest = Call.CODEC.decode(call) instanceof Call.Ask;
          if (isRequest) {
            asked.add(call);
          }
          return !to.equals(leader.machine().id()) || (isRequest && asked.size() <= requests)
              ? new CompletableFuture<>()
              : leader.process().service().handle(server, call);
        };
    var around =
        new Surroundings(
            server, world.layout(), world.settings(), leader.process(), losing, new Random(1));
    around.level().follow(() -> Level.NEWEST);
    return new DirectoryClient(around).checkMajority();
  }
}
