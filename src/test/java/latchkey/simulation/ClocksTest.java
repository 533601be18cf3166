package latchkey.simulation;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.ACCEPTED;
import static latchkey.simulation.world.Outcome.MINTED;
import static latchkey.simulation.world.Outcome.PERMITTED;
import static latchkey.simulation.world.Outcome.STALE;
import static latchkey.simulation.world.Outcome.UNKNOWN_TOKEN;
import static latchkey.simulation.world.Population.ALICE;
import static latchkey.simulation.world.Population.BOB;
import static latchkey.simulation.world.Population.ROUTER;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import latchkey.simulation.world.Member;
import latchkey.simulation.world.Node;
import latchkey.simulation.world.World;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One machine's clock may jump either way: it revives nothing, expires nothing, locks nobody out.
 */
class ClocksTest {
  @ParameterizedTest
  @ValueSource(longs = {-48, 48})
  void aJumpAtEachLeaderAndAServerExpiresNothingEarlyAndNothingLate(long hours) {
    var world = World.threeRegions(1);
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    var shell = west.logIn(alice, ROUTER);
    var inTime = west.connect(alice, ROUTER);
    var tooLate = west.connect(alice, ROUTER);

    world.groups().forEach(group -> jump(world.leaderOf(group), hours));
    jump(west.server(), hours);

    world.runFor(ofSeconds(55));
    assertThat(shell.run("show version")).isEqualTo(PERMITTED);
    assertThat(inTime.redeem()).isEqualTo(ACCEPTED);
    assertThat(west.tryMint(alice, ROUTER)).isEqualTo(MINTED);
    assertThat(west.logIn(BOB, ROUTER).run("show version")).isEqualTo(PERMITTED);
    world.runFor(ofSeconds(6));
    assertThat(tooLate.redeem()).isEqualTo(UNKNOWN_TOKEN);
  }

  @ParameterizedTest
  @ValueSource(longs = {-48, 48})
  void aJumpInAWitnessThatIsOneMemberShortDoesNotMoveTheCeiling(long hours) {
    var world = World.threeRegions(1, Map.of("staleness_ceiling", "120s"));
    var shell = world.region(WEST).logIn(ALICE, ROUTER);
    world.runFor(ofSeconds(1));
    Member leader = world.leaderOf(world.witness(WEST));
    world.witness(WEST).stream().filter(member -> member != leader).limit(1).forEach(Node::kill);

    world.cutOff(WEST);
    jump(leader, hours);

    world.runFor(ofSeconds(115));
    assertThat(shell.run("show version")).isEqualTo(PERMITTED);
    world.runFor(ofSeconds(6));
    assertThat(shell.run("show version")).isEqualTo(STALE);
  }

  @ParameterizedTest
  @ValueSource(longs = {-48, 48})
  void aGroupThatStartsColdWithOneWrongClockKeepsTime(long hours) {
    var world = World.threeRegions(1);
    var west = world.region(WEST);
    var alice = west.signIn(ALICE);
    var inTime = west.connect(alice, ROUTER);
    var tooLate = west.connect(alice, ROUTER);

    world.homeOf(ROUTER).forEach(Member::cutPower);
    jump(world.homeOf(ROUTER).getFirst(), hours);
    world.homeOf(ROUTER).forEach(Member::start);

    world.runFor(ofSeconds(55));
    assertThat(inTime.redeem()).isEqualTo(ACCEPTED);
    world.runFor(ofSeconds(6));
    assertThat(tooLate.redeem()).isEqualTo(UNKNOWN_TOKEN);
  }

  @ParameterizedTest
  @ValueSource(longs = {-48, 48})
  void twoMembersThatRestartWithoutTheThirdKeepTimeThoughOneClockIsWrong(long hours) {
    var world = World.threeRegions(1, Map.of("staleness_ceiling", "60s"));
    var shell = world.region(WEST).logIn(ALICE, ROUTER);
    List<Member> witness = world.witness(WEST);
    world.cutOff(WEST);

    witness.forEach(Member::kill);
    jump(witness.getFirst(), hours);
    witness.subList(0, 2).forEach(Member::start);

    world.runFor(ofSeconds(55));
    assertThat(shell.run("show version")).isEqualTo(PERMITTED);
    world.runFor(ofSeconds(6));
    assertThat(shell.run("show version")).isEqualTo(STALE);
  }

  private static void jump(Node node, long hours) {
    node.machine().setClockError(ofHours(hours).toMillis());
  }
}
