package latchkey.simulation.world;

import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Population.BACKUP;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import latchkey.model.estate.Device;
import latchkey.model.platforms.Platform;
import latchkey.server.login.Mints.MintedToken;
import latchkey.server.signin.SignIns.SignedIn;
import latchkey.simulation.Invariant;
import latchkey.simulation.check.Checker;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Of two mints that overlap on a Linux switch, the checker wants one to have the plain name. */
class SpareNameLiesTest {
  private static final Device HOST = Population.device(WEST, Platform.LINUX);

  private final World world = World.threeRegions(1);
  private final Checker checker = new Checker(world);
  private final Server server = world.region(WEST).server();
  private final SignedIn first = world.region(WEST).signIn(BACKUP);

  SpareNameLiesTest() {
    world.history().box(HOST);
  }

  @Test
  void oneSpareNameIsRight() {
    SignedIn second = world.region(WEST).signIn(BACKUP);
    world.history().mint(server, first, HOST);
    world.history().mint(server, second, HOST);
    world.runFor(ofSeconds(1));

    checker.checkHistory();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoDoNotExcuseEachOther(boolean ofOneSignIn) {
    SignedIn second = ofOneSignIn ? first : world.region(WEST).signIn(BACKUP);
    mintClaimingASpareName(first);
    mintClaimingASpareName(second);
    world.runFor(ofSeconds(1));

    assertThatThrownBy(checker::checkHistory)
        .hasMessageContaining(Invariant.A_MINT_OFFERS_ITS_PLATFORMS_NAME.name());
  }

  private void mintClaimingASpareName(SignedIn by) {
    String spare = BACKUP + "+spare";
    Attempt<MintedToken> lie =
        server.ask(
            broker ->
                broker
                    .mints()
                    .mint(by.credential(), HOST.name(), "desk")
                    .thenApply(
                        it ->
                            new MintedToken(
                                it.token(), it.id(), spare, it.expiresAtMs(), spare, "")),
            _ -> Outcome.MINTED);
    world.history().mints.add(new History.Mint(by.signIn(), HOST, lie));
  }
}
