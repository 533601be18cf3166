package latchkey.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.PERMITTED;
import static latchkey.simulation.world.Outcome.REVOKED;
import static latchkey.simulation.world.Outcome.SAVED;
import static latchkey.simulation.world.Outcome.SIGN_IN_EXPIRED;
import static latchkey.simulation.world.Population.ALICE;
import static latchkey.simulation.world.Population.BOB;
import static latchkey.simulation.world.Population.ROUTER;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import latchkey.model.Mark;
import latchkey.model.Subject;
import latchkey.simulation.world.Holder;
import latchkey.simulation.world.World;

/** An expired sign-in can revoke itself, and can do nothing else. */
class LogoutTest {
  /** With these settings a mark is dropped within three minutes. */
  static final Map<String, String> NEAR_HORIZON =
      Map.of(
          "staleness_ceiling",
          "10s",
          "sign_in_lifetime",
          "10s",
          "token_lifetime",
          "10s",
          "login_lifetime",
          "10s");

  @InWorlds
  void anExpiredSignInEndsItsOwnLoginsAndNoOthers(long seed) {
    var world = World.threeRegions(seed, Map.of("sign_in_lifetime", "10s"));
    var west = world.region(WEST);
    var alice = new Holder(west.server(), west.signIn(ALICE));
    var shell = west.logIn(alice.signedIn(), ROUTER);
    world.runFor(ofSeconds(15));
    assertThat(shell.run("show version")).isEqualTo(PERMITTED);
    Mark own = Mark.revoke(alice.signedIn().signIn().subject());
    Mark another = Mark.revoke(new Subject(Subject.Kind.SIGN_IN, ALICE, "", 7));

    assertThat(alice.send(another)).isEqualTo(SIGN_IN_EXPIRED);
    assertThat(alice.send(own, another)).isEqualTo(SIGN_IN_EXPIRED);
    assertThat(alice.logOut()).isEqualTo(SAVED);

    world.runFor(ofSeconds(2));
    assertThat(shell.run("show version")).isEqualTo(REVOKED);
    assertThat(alice.logOut()).as("it cannot fill the log").isEqualTo(REVOKED);
  }

  /** Its shells may still be open, and only a mark bars their lines. */
  @InWorlds
  void aSignInFromBeforeTheHorizonStillGetsItsMark(long seed) {
    var world = World.threeRegions(seed, NEAR_HORIZON);
    var west = world.region(WEST);
    var alice = new Holder(west.server(), west.signIn(ALICE));
    west.revoke(BOB);
    world.runFor(ofMinutes(3));
    assertThat(west.server().view().marks().horizon())
        .isGreaterThan(alice.signedIn().signIn().epoch());

    assertThat(alice.logOut()).isEqualTo(SAVED);

    assertThat(west.server().view().marks().names(alice.signedIn().signIn())).isTrue();
  }
}
