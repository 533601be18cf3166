package latchkey.simulation;

import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.SAVED;
import static latchkey.simulation.world.Outcome.SIGNED_IN;
import static latchkey.simulation.world.Population.ALICE;
import static latchkey.simulation.world.Population.BOB;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Supplier;
import latchkey.simulation.machine.Machine;
import latchkey.simulation.world.Client;
import latchkey.simulation.world.Member;
import latchkey.simulation.world.Outcome;
import latchkey.simulation.world.Region;
import latchkey.simulation.world.World;

/** How many times a mark or a code crosses between regions. */
class RoundTripsTest {
  private static final long ROUND_TRIP_MS = 300;

  @InWorlds
  void aMarkOrACodeTakesThreeFromAnotherRegion(long seed) {
    World world = farApart(seed);
    Client far = world.region(world.leaderOf(world.directory()).region().others().getFirst());
    far.revoke(BOB); // finds the leader

    assertThat(roundTrips(world, SAVED, () -> far.revoke(BOB))).isEqualTo(3);
    assertThat(roundTrips(world, SIGNED_IN, () -> far.trySignIn(ALICE))).isEqualTo(3);
  }

  @InWorlds
  void aCodeTakesTwoFromTheLeadersRegionAndAMarkThree(long seed) {
    World world = farApart(seed);
    Client near = world.region(world.leaderOf(world.directory()).region());

    assertThat(roundTrips(world, SAVED, () -> near.revoke(BOB))).isEqualTo(3);
    assertThat(roundTrips(world, SIGNED_IN, () -> near.trySignIn(ALICE))).isEqualTo(2);
  }

  @InWorlds
  void aMarkIsSavedThoughItsRegionsOwnMemberAppliesNothing(long seed) {
    var world = World.threeRegions(seed);
    Region far = world.leaderOf(world.directory()).region().others().getFirst();
    Member own = world.directory().get(far.number());
    own.machine().setSlowSyncs(Machine.HUNG);
    long before = own.highestMarkIndex();

    assertThat(world.region(far).revoke(BOB)).isEqualTo(SAVED);

    assertThat(world.directory()).filteredOn(it -> it.highestMarkIndex() > before).hasSize(2);
  }

  private static World farApart(long seed) {
    var world = World.threeRegions(seed);
    long extraMs = (ROUND_TRIP_MS - world.network().wanRoundTripMs()) / 2;
    for (Region from : Region.ALL) {
      from.others()
          .forEach(to -> world.network().setExtraDelay(from.number(), to.number(), extraMs));
    }
    world.runFor(ofSeconds(3));
    return world;
  }

  private static long roundTrips(World world, Outcome expected, Supplier<Outcome> request) {
    long beganMs = world.scheduler().nowMs();
    assertThat(request.get()).isEqualTo(expected);
    return (world.scheduler().nowMs() - beganMs) / ROUND_TRIP_MS;
  }
}
