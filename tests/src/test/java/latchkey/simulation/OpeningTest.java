package latchkey.simulation;

import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Region.EAST;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import latchkey.simulation.world.Member;
import latchkey.simulation.world.Node;
import latchkey.simulation.world.Server;
import latchkey.simulation.world.World;

/** A new server opens its ports when it can serve, or has nothing better to wait for (P14). */
class OpeningTest {
  @InWorlds
  void itWaitsForAWitnessThatIsOnlySlow(long seed) {
    var world = World.threeRegions(seed);
    Server server = world.servers(WEST).getFirst();
    world.cutOff(WEST);
    world.witness(WEST).forEach(member -> member.machine().setLinkDelay(70));
    world.runFor(ofSeconds(10));

    server.restart();
    world.runFor(ofSeconds(12));

    assertThat(server.broker().whenOpen()).isNotDone();
    world.witness(WEST).forEach(member -> member.machine().setLinkDelay(0));
    world.runUntil(server::isReady);
    assertThat(server.broker().status().standing().serves()).isTrue();
  }

  /** On a lab it is the first handshakes that take this long. */
  @InWorlds
  void itFirstReachesAShardThatWouldTakeAllOfACommandsTime(long seed) {
    World world = withASecondShard(seed);
    Server server = world.servers(EAST).getFirst();
    server.restart();
    world.runUntil(server::isReady);
    world.shard(EAST, 1).forEach(member -> member.process().pause());

    var connected = server.broker().connectToItsShards();
    world.scheduler().runFor(1800);

    assertThat(connected).isNotDone();
    world.shard(EAST, 1).forEach(member -> member.process().resume());
    world.scheduler().runFor(1300);
    assertThat(connected).isCompleted();
  }

  @InWorlds
  void butOpensWithoutOneThatIsDown(long seed) {
    World world = withASecondShard(seed);
    world.shard(EAST, 1).forEach(Node::kill);

    var connected = world.servers(EAST).getFirst().broker().connectToItsShards();
    world.scheduler().runFor(3200);

    assertThat(connected).isCompleted();
  }

  @InWorlds
  void andWaitsNoLongerThanItsShardsTake(long seed) {
    World world = withASecondShard(seed);
    Server server = world.servers(EAST).getFirst();
    server.restart();
    world.runUntil(server::isReady);

    var connected = server.broker().connectToItsShards();
    world.scheduler().runFor(300);

    assertThat(connected).isCompleted();
  }

  private static World withASecondShard(long seed) {
    return LongStream.range(100 * seed, 100 * seed + 100)
        .mapToObj(World::threeRegions)
        .filter(it -> it.layout().regions().get(EAST.number()).shards() > 1)
        .findFirst()
        .orElseThrow();
  }

  @InWorlds
  void itOpensToRefuseIfItsWitnessIsDown(long seed) {
    var world = World.threeRegions(seed);
    Server server = world.servers(WEST).getFirst();
    world.runUntil(() -> !server.snapshots().files.isEmpty());
    world.witness(WEST).subList(0, 2).forEach(Node::kill);
    world.runFor(ofSeconds(1));

    server.restart();
    world.runFor(ofSeconds(6));

    assertThat(server.broker().whenOpen()).isDone();
    assertThat(server.broker().whenItKnowsItsDevices()).isDone();
  }

  @InWorlds
  void andIfItsMembersAnswerButCannotElectALeader(long seed) {
    var world = World.threeRegions(seed);
    Server server = world.servers(WEST).getFirst();
    world.witness(WEST).forEach(Member::cutPower);
    world.witness(WEST).subList(0, 2).forEach(Node::start);
    world.runFor(ofSeconds(1));

    server.restart();
    world.runFor(ofSeconds(6));

    assertThat(server.broker().whenOpen()).isDone();
  }

  @InWorlds
  void itsDevicePortsStayClosedWhileItCouldOnlyBeSilent(long seed) {
    var world = World.threeRegions(seed);
    Server server = world.servers(WEST).getFirst();
    server.kill();
    server.snapshots().files.clear();
    world.witness(WEST).forEach(Node::kill);

    server.start();
    world.runFor(ofSeconds(60));

    assertThat(server.broker().whenOpen()).isDone();
    assertThat(server.broker().whenItKnowsItsDevices()).isNotDone();
    world.witness(WEST).forEach(Node::start);
    world.runUntil(() -> server.broker().whenItKnowsItsDevices().isDone());
  }
}
