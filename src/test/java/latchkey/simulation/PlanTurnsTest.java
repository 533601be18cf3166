package latchkey.simulation;

import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Region.EAST;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import latchkey.server.Arrival;
import latchkey.simulation.world.Population;
import latchkey.simulation.world.Server;
import latchkey.simulation.world.World;

/** How long a large change holds other changes back. */
class PlanTurnsTest {
  @InWorlds
  void aTurnHoldsOtherPlansBackUntilItsWorkIsDone(long seed) {
    var world = World.threeRegions(seed);
    Server other = world.region(EAST).server();
    var work = new CompletableFuture<Void>();
    beginATurn(world, work);
    assertThat(holdsBack(other)).isTrue();

    work.complete(null);
    world.runFor(ofSeconds(1));

    assertThat(holdsBack(other)).isFalse();
    assertThat(other.view().staged()).isEmpty();
  }

  @InWorlds
  void itLapsesIfItsServerDies(long seed) {
    var world = World.threeRegions(seed);
    Server other = world.region(EAST).server();
    beginATurn(world, new CompletableFuture<>());
    world.region(WEST).server().kill();
    world.runFor(ofSeconds(3));
    var waiting = other.broker().planTurns().await(arrivalAt(other));
    world.runFor(ofSeconds(1));
    assertThat(waiting).isNotDone();

    world.runFor(ofSeconds(2));

    assertThat(waiting).isDone();
    assertThat(holdsBack(other)).isFalse();
  }

  private static void beginATurn(World world, CompletableFuture<Void> work) {
    var turns = world.region(WEST).server().broker().planTurns();
    var _ = turns.inATurn(Population.adminSignIn(), () -> work);
    world.runFor(ofSeconds(2));
  }

  private static boolean holdsBack(Server server) {
    return server.broker().planTurns().holdBack(arrivalAt(server));
  }

  private static Arrival arrivalAt(Server server) {
    return server.broker().arrivals().of(0, () -> false);
  }
}
