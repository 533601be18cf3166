package latchkey.simulation;

import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.ACCEPTED;
import static latchkey.simulation.world.Outcome.ALREADY_USED;
import static latchkey.simulation.world.Outcome.PERMITTED;
import static latchkey.simulation.world.Outcome.SAVED;
import static latchkey.simulation.world.Outcome.UNKNOWN_TOKEN;
import static latchkey.simulation.world.Population.BACKUP;
import static latchkey.simulation.world.Population.DEPLOY;
import static latchkey.simulation.world.Population.ROUTER;
import static latchkey.simulation.world.Region.CENTRAL;
import static latchkey.simulation.world.Region.EAST;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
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

/** Each fault hits each side in each phase of a step, of a drain and of an undrain. */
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
    /** From before the move. */
    RESTORE,
    /** From within the phase, so that the shard takes up its part of the step again. */
    RESTORE_IN_THE_STEP,
    WIPE
  }

  enum Side {
    SENDER,
    RECEIVER
  }

  static Stream<Arguments> cases() {
    var all = new ArrayList<Arguments>();
    for (Region to : List.of(EAST, WEST)) {
      for (Phase phase : Phase.values()) {
        for (Fault fault : Fault.values()) {
          Stream.of(Side.values()).forEach(side -> all.add(Arguments.of(to, phase, fault, side)));
        }
      }
    }
    return all.stream();
  }

  /** The west's devices move, so a move to the west is an undrain. */
  @ParameterizedTest
  @MethodSource("cases")
  void shellsKeepAHomeAndTokensKeepTheirOneAnswer(Region to, Phase phase, Fault fault, Side side) {
    var world = World.threeRegions(1, Map.of("token_lifetime", "10m"));
    var admin = new Maintenance(world);
    Client central = world.region(CENTRAL);
    if (to == WEST) {
      admin.move(WEST, EAST);
    }
    Region hit = (side == Side.RECEIVER) == (to == EAST) ? EAST : WEST;
    List<Member> stores = admin.storesOf(hit);
    Shell spent = central.connect(central.signIn(BACKUP), ROUTER);
    Shell unspent = central.connect(central.signIn(BACKUP), ROUTER);
    Shell revoked = central.logIn(DEPLOY, ROUTER);
    stores.forEach(Member::backUp);
    Shell open = central.logIn(BACKUP, ROUTER);
    assertThat(central.revoke(revoked)).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));
    reach(phase, to, admin, open);
    if (fault == Fault.RESTORE_IN_THE_STEP) {
      stores.forEach(Member::backUp);
    }
    if (phase.compareTo(Phase.RELEASED) >= 0 || fault == Fault.RESTORE_IN_THE_STEP) {
      assertThat(central.redeem(spent)).isEqualTo(ACCEPTED);
    } else {
      spent.redeemAt(central.server());
    }

    List<Shell> shells = List.of(open, spent, unspent);
    switch (fault) {
      case CUT -> world.cutOff(hit);
      case KILL -> stores.forEach(Node::kill);
      case RESTORE, RESTORE_IN_THE_STEP -> admin.restore(stores);
      case WIPE -> admin.wipe(hit);
    }
    world.directory().forEach(Node::start);
    Region.ALL.forEach(it -> shells.forEach(shell -> shell.redeemAt(world.region(it).server())));
    world.runFor(ofSeconds(fault == Fault.CUT ? PAST_THE_CACHE_S : 5));
    if (fault == Fault.CUT) {
      assertThat(Region.ALL).map(it -> world.region(it).run(open, COMMAND)).contains(PERMITTED);
    }
    assertThat(Region.ALL).noneMatch(it -> world.region(it).run(revoked, COMMAND).isYes());
    world.heal();
    stores.forEach(Node::start);
    admin.finish();
    world.runFor(ofSeconds(5));

    assertThat(Region.ALL).noneMatch(it -> world.region(it).run(revoked, COMMAND).isYes());
    for (Shell shell : shells) {
      Outcome last = central.redeem(shell);
      List<Outcome> answers =
          shell.login().copies.stream().map(Attempt::outcome).filter(Outcome::isDecided).toList();
      boolean copied =
          side == Side.RECEIVER
              || fault == Fault.RESTORE_IN_THE_STEP
              || phase.compareTo(Phase.ARRIVED) >= 0;
      boolean onADisk =
          fault == Fault.CUT
              || fault == Fault.KILL
              || (shell == open && copied)
              || (shell == spent && side == Side.SENDER && phase.compareTo(Phase.RELEASED) >= 0);
      if (onADisk || last == ACCEPTED) {
        assertThat(answers).containsOnly(ACCEPTED);
      }
      assertThat(central.redeem(central.reuse(shell))).isIn(ALREADY_USED, UNKNOWN_TOKEN);
      if (fault == Fault.CUT || fault == Fault.KILL) {
        assertThat(shell.run(COMMAND)).isEqualTo(PERMITTED);
      }
    }
  }

  private static void reach(Phase phase, Region to, Maintenance admin, Shell open) {
    World world = admin.world();
    admin.begin(WEST, to);
    switch (phase) {
      case ORDERED -> {}
      case BEGUN -> world.runUntil(() -> admin.isUnderWay(ROUTER, to == EAST ? WEST : EAST));
      case ARRIVED, RELEASED -> {
        world.runUntil(() -> admin.isUnderWay(ROUTER, to));
        open.runAt(world.server(to, 1).server(), COMMAND).awaitYes();
      }
      case DONE -> admin.finish();
    }
    if (phase == Phase.RELEASED) {
      world.directory().forEach(Node::kill);
      world.runFor(ofSeconds(5));
      assertThat(admin.isUnderWay(ROUTER, to)).isTrue();
    }
  }
}
