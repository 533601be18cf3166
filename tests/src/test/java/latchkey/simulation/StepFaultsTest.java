package latchkey.simulation;

import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.ACCEPTED;
import static latchkey.simulation.world.Outcome.ALREADY_USED;
import static latchkey.simulation.world.Outcome.PERMITTED;
import static latchkey.simulation.world.Outcome.UNKNOWN_TOKEN;
import static latchkey.simulation.world.Population.BACKUP;
import static latchkey.simulation.world.Population.ROUTER;
import static latchkey.simulation.world.Region.CENTRAL;
import static latchkey.simulation.world.Region.EAST;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import latchkey.simulation.world.Attempt;
import latchkey.simulation.world.Client;
import latchkey.simulation.world.Member;
import latchkey.simulation.world.Node;
import latchkey.simulation.world.Outcome;
import latchkey.simulation.world.Region;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.World;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Each fault hits each side in each phase of a drain's step. */
class StepFaultsTest {
  private static final String COMMAND = "show version";
  private static final int PAST_THE_CACHE_S = 25;

  enum Phase {
    ORDERED,
    BEGUN,
    ARRIVED,
    RELEASED,
    DONE
  }

  enum Fault {
    CUT,
    KILL,
    RESTORE,
    WIPE
  }

  static Stream<Arguments> cases() {
    return Stream.of(Phase.values())
        .flatMap(
            phase ->
                Stream.of(Fault.values())
                    .flatMap(
                        fault ->
                            Stream.of(WEST, EAST).map(side -> Arguments.of(phase, fault, side))));
  }

  @ParameterizedTest
  @MethodSource("cases")
  void shellsKeepAHomeAndTokensKeepTheirOneAnswer(Phase phase, Fault fault, Region side) {
    var world = World.threeRegions(1, Map.of("token_lifetime", "10m"));
    var admin = new Maintenance(world);
    Client central = world.region(CENTRAL);
    List<Member> stores = admin.storesOf(side);
    Shell spent = central.connect(central.signIn(BACKUP), ROUTER);
    Shell unspent = central.connect(central.signIn(BACKUP), ROUTER);
    stores.forEach(Member::backUp);
    Shell open = central.logIn(BACKUP, ROUTER);
    reach(phase, admin, open);
    if (phase == Phase.RELEASED || phase == Phase.DONE) {
      assertThat(central.redeem(spent)).isEqualTo(ACCEPTED);
    } else {
      spent.redeemAt(central.server());
    }

    List<Shell> shells = List.of(open, spent, unspent);
    switch (fault) {
      case CUT -> world.cutOff(side);
      case KILL -> stores.forEach(Node::kill);
      case RESTORE -> admin.restore(stores);
      case WIPE -> admin.wipe(side);
    }
    world.directory().forEach(Node::start);
    Region.ALL.forEach(it -> shells.forEach(shell -> shell.redeemAt(world.region(it).server())));
    world.runFor(ofSeconds(fault == Fault.CUT ? PAST_THE_CACHE_S : 5));
    if (fault == Fault.CUT) {
      assertThat(Region.ALL).map(it -> world.region(it).run(open, COMMAND)).contains(PERMITTED);
    }
    world.heal();
    stores.forEach(Node::start);
    admin.finish();
    world.runFor(ofSeconds(5));

    for (Shell shell : shells) {
      Outcome last = central.redeem(shell);
      List<Outcome> answers =
          shell.login().copies.stream().map(Attempt::outcome).filter(Outcome::isDecided).toList();
      boolean copied = side == EAST || phase.compareTo(Phase.ARRIVED) >= 0;
      boolean onADisk =
          fault == Fault.CUT
              || fault == Fault.KILL
              || (shell == open && copied)
              || (shell == spent && side == WEST && phase.compareTo(Phase.RELEASED) >= 0);
      if (onADisk || last == ACCEPTED) {
        assertThat(answers).containsOnly(ACCEPTED);
      }
      assertThat(central.redeem(central.reuse(shell))).isIn(ALREADY_USED, UNKNOWN_TOKEN);
      if (fault == Fault.CUT || fault == Fault.KILL) {
        assertThat(shell.run(COMMAND)).isEqualTo(PERMITTED);
      }
    }
  }

  private static void reach(Phase phase, Maintenance admin, Shell open) {
    World world = admin.world();
    switch (phase) {
      case ORDERED -> admin.begin(WEST, EAST);
      case BEGUN -> {
        admin.begin(WEST, EAST);
        world.runUntil(() -> admin.isUnderWay(ROUTER, WEST));
      }
      case ARRIVED -> admin.moveUntilItHasArrived(open);
      case RELEASED -> {
        admin.moveUntilItHasArrived(open);
        world.directory().forEach(Node::kill);
        world.runFor(ofSeconds(5));
      }
      case DONE -> admin.move(WEST, EAST);
    }
  }
}
