package latchkey.simulation;

import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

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
