package latchkey.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.OnCall.REPAIR;
import static latchkey.simulation.world.OnCall.ROUTINE;
import static latchkey.simulation.world.Outcome.ACCEPTED;
import static latchkey.simulation.world.Outcome.BAD_CREDENTIALS;
import static latchkey.simulation.world.Outcome.BARRED;
import static latchkey.simulation.world.Outcome.DONE;
import static latchkey.simulation.world.Outcome.INVALID;
import static latchkey.simulation.world.Outcome.LOCKED;
import static latchkey.simulation.world.Outcome.NOT_ADMIN;
import static latchkey.simulation.world.Outcome.NOT_CUT;
import static latchkey.simulation.world.Outcome.NO_LOGIN;
import static latchkey.simulation.world.Outcome.OTHER_REGION;
import static latchkey.simulation.world.Outcome.PERMITTED;
import static latchkey.simulation.world.Outcome.REVOKED;
import static latchkey.simulation.world.Outcome.RULE;
import static latchkey.simulation.world.Outcome.SAVED;
import static latchkey.simulation.world.Outcome.SIGNED_IN;
import static latchkey.simulation.world.Outcome.STALE;
import static latchkey.simulation.world.Outcome.THROTTLED;
import static latchkey.simulation.world.Population.ALICE;
import static latchkey.simulation.world.Population.BACKUP;
import static latchkey.simulation.world.Population.BOB;
import static latchkey.simulation.world.Population.ROUTER;
import static latchkey.simulation.world.Region.EAST;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import latchkey.lab.SoftSshKey;
import latchkey.model.Standing;
import latchkey.model.estate.Device;
import latchkey.model.estate.Edit;
import latchkey.model.marks.Subject;
import latchkey.model.platforms.Platform;
import latchkey.server.signin.SignIns.SignedIn;
import latchkey.simulation.world.Client;
import latchkey.simulation.world.History;
import latchkey.simulation.world.Member;
import latchkey.simulation.world.Node;
import latchkey.simulation.world.OnCall;
import latchkey.simulation.world.Outcome;
import latchkey.simulation.world.Population;
import latchkey.simulation.world.Server;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.World;
import latchkey.tacacs.Caller;
import org.junit.jupiter.api.Test;

/** The sign-in by SSH key inside a cut, and its extension past the ceiling. */
class EmergencyTest {
  private static final String CAROL = "carol";

  private final OnCall onCall = new OnCall();
  private World world;
  private Client west;
  private Server first;
  private Server second;

  @InWorlds
  void eachKindOfSignInHasItsOwnGrantsOnEveryPlatformAndInOneRegion(long seed) {
    begin(seed, "4h");
    SignedIn ordinary = west.signIn(ALICE);
    cut();
    SignedIn emergency = onCall.signIn(first, ALICE).awaitYes();

    for (Platform platform : Platform.FIRST_SIX) {
      Device device = Population.device(WEST, platform);
      Shell usual = west.logIn(ordinary, device);
      Shell shell = onCall.logIn(first, emergency, device);

      assertThat(shell.execAt(second).await()).as("%s", platform).isEqualTo(PERMITTED);
      if (platform.mayAskAboutCommands()) {
        assertThat(List.of(shell.run(REPAIR), usual.run(ROUTINE))).containsOnly(PERMITTED);
        assertThat(List.of(shell.run(ROUTINE), usual.run(REPAIR))).containsOnly(RULE);
      }
    }
    assertThat(west.tryMint(emergency, Population.device(EAST, Platform.IOS)))
        .isEqualTo(OTHER_REGION);
    assertThat(world.region(EAST).tryMint(emergency, ROUTER)).isEqualTo(NOT_CUT);
    assertThat(
            world
                .history()
                .lockHere(Subject.principal(BOB), emergency.signIn(), WEST)
                .sendTo(first)
                .await())
        .isEqualTo(NOT_ADMIN);
  }

  @Test
  void neitherKindOfTokenWorksUnderTheOthersName() {
    begin(1, "4h");
    SignedIn ordinary = west.signIn(ALICE);
    cut();
    SignedIn emergency = onCall.signIn(first, ALICE).awaitYes();

    for (Platform platform : Platform.FIRST_SIX) {
      Device device = Population.device(WEST, platform);
      String name = onCall.logIn(first, emergency, device).name();

      assertThat(west.connectAs(name, ordinary, device).redeem()).isEqualTo(BARRED);
      assertThat(west.connectAs(ALICE, emergency, device).redeem()).isEqualTo(BARRED);
      assertThat(west.connectAs(ALICE, emergency, device).login().redeemOverRadiusAt(first).await())
          .isEqualTo(
              List.of(Platform.JUNOS, Platform.LINUX).contains(platform) ? ACCEPTED : BARRED);
    }
  }

  @Test
  void aSignatureNeedsItsKeyItsUserItsServerItsMinuteAndThePassword() {
    begin(1, "4h");
    cut();
    OnCall.Proof proof = onCall.prove(first, ALICE).awaitYes();
    OnCall.Proof old = onCall.prove(first, ALICE).awaitYes();
    var bobs = new OnCall.Proof(BOB, proof.challenge(), proof.signature(), first, 0);
    OnCall.Proof strangers = onCall.prove(first, ALICE, new SoftSshKey("another")).awaitYes();

    assertThat(
            Stream.of(
                onCall.send(second, proof),
                onCall.send(first, bobs),
                onCall.send(first, strangers),
                onCall.signIn(first, "dave")))
        .allMatch(it -> it.await() == BAD_CREDENTIALS);
    assertThat(Stream.of(onCall.send(first, proof), onCall.send(first, proof)).toList())
        .extracting(it -> it.await())
        .containsExactlyInAnyOrder(SIGNED_IN, BAD_CREDENTIALS);
    assertThat(tryPassword("")).isEqualTo(BAD_CREDENTIALS);
    world.runFor(ofSeconds(60));
    assertThat(onCall.send(first, old).await()).isEqualTo(BAD_CREDENTIALS);
  }

  @Test
  void aStolenKeyGuessesSlowlyFromAnyNumberOfAddressesAndAStrangerShutsNobodyOut() {
    begin(1, "4h");
    cut();
    OnCall.Proof strangers = onCall.prove(first, ALICE, new SoftSshKey("another")).awaitYes();
    assertThat(
            Stream.generate(() -> onCall.send(first, strangers, "", "outside").await()).limit(25))
        .contains(THROTTLED);
    assertThat(tryPassword(Population.PASSWORD)).isEqualTo(SIGNED_IN);

    assertThat(Stream.generate(() -> tryPassword("a guess")).limit(25)).contains(THROTTLED);
  }

  @InWorlds
  void theHealEndsItAndNoLaterCutBringsItBack(long seed) {
    begin(seed, "4h");
    assertThat(onCall.prove(first, ALICE).await()).isEqualTo(NOT_CUT);
    cut();
    SignedIn emergency = onCall.signIn(first, ALICE).awaitYes();
    Shell shell = onCall.logIn(first, emergency, ROUTER);
    Shell unspent = west.connect(emergency, ROUTER);
    OnCall.Proof late = onCall.prove(first, BOB).awaitYes();

    heal();
    assertThat(onCall.send(first, late).await()).isEqualTo(NOT_CUT);
    assertThat(List.of(shell.run(REPAIR), west.tryMint(emergency, ROUTER))).containsOnly(NOT_CUT);

    cut();
    assertThat(List.of(shell.run(REPAIR), west.tryMint(emergency, ROUTER), unspent.redeem()))
        .containsOnly(NOT_CUT);
  }

  @InWorlds
  void marksLocalLocksAndARemovedKeyBindIt(long seed) {
    begin(seed, "4h");
    west.lock(Subject.principal(BOB));
    west.apply(new Edit.PutPrincipal(OnCall.recordOf(CAROL).withEmergencyKeys(List.of())));
    world.runFor(ofSeconds(2));
    cut();
    SignedIn emergency = onCall.signIn(first, ALICE).awaitYes();
    Shell shell = onCall.logIn(first, emergency, ROUTER);

    lockHere(ALICE);

    assertThat(onCall.signIn(first, CAROL).await()).isEqualTo(BAD_CREDENTIALS);
    assertThat(
            List.of(
                onCall.signIn(first, BOB).await(),
                onCall.signIn(second, ALICE).await(),
                west.tryMint(emergency, ROUTER),
                shell.run(REPAIR)))
        .containsOnly(LOCKED);
  }

  /** The west has no majority, but hears the east's witness. */
  @InWorlds
  void aRevocationThatReachesTheCutEndsItsShells(long seed) {
    begin(seed, "4h");
    cut();
    SignedIn emergency = onCall.signIn(first, ALICE).awaitYes();
    Shell shell = onCall.logIn(first, emergency, ROUTER);
    world.runUntil(() -> world.region(EAST).revoke(ALICE) == SAVED);

    world.directory().forEach(Node::kill);
    heal();

    assertThat(first.status().standing()).isEqualTo(Standing.CUT);
    assertThat(List.of(shell.run(REPAIR), west.tryMint(emergency, ROUTER))).containsOnly(REVOKED);
  }

  @InWorlds
  void twoPeopleExtendEmergencyGrantsAloneForTheShorterTimeThroughALossOfPower(long seed) {
    begin(seed, "30s");
    Shell usual = west.logIn(BACKUP, ROUTER);
    SignedIn job = west.signIn(BACKUP);
    cutPastTheCeiling();
    first.audit().remember("extend", "extension_ended");
    assertThat(onCall.signIn(first, CAROL).await()).isEqualTo(STALE);
    SignedIn alice = onCall.signIn(first, ALICE).awaitYes();
    assertThat(onCall.extend(first, alice, ofMinutes(9)).await()).isEqualTo(DONE);
    assertThat(onCall.extend(second, onCall.signIn(second, ALICE).awaitYes(), ofMinutes(2)).await())
        .isEqualTo(DONE);
    assertThat(west.tryMint(alice, ROUTER)).isEqualTo(STALE);

    SignedIn bob = onCall.signIn(first, BOB).awaitYes();
    assertThat(onCall.extend(first, bob, ofMinutes(9), "once").await()).isEqualTo(SAVED);
    loseThePower();

    SignedIn carol = onCall.signIn(second, CAROL).awaitYes();
    Shell shell = onCall.logIn(second, carol, Population.device(WEST, Platform.LINUX));
    assertThat(List.of(shell.exec(), shell.runAt(first, REPAIR).await())).containsOnly(PERMITTED);
    assertThat(List.of(usual.run(ROUTINE), west.tryMint(job, ROUTER))).containsOnly(STALE);
    assertThat(onCall.extend(first, carol, ofMinutes(9)).await()).isEqualTo(NOT_ADMIN);
    onCall.extend(first, alice, ofMinutes(9)).awaitYes();
    onCall.extend(first, bob, ofMinutes(9), "once").awaitYes();

    world.runFor(ofMinutes(2));
    assertThat(List.of(shell.run(REPAIR), west.tryMint(carol, ROUTER))).containsOnly(STALE);
    assertThat(first.audit().kept)
        .extracting(it -> it.getOrDefault("state", it.get("outcome")))
        .containsSubsequence("waiting", "extended", "expired");
  }

  @InWorlds
  void anExtensionAndARequestForOneEndAtTheHeal(long seed) {
    begin(seed, "30s");
    cutPastTheCeiling();
    SignedIn alice = onCall.signIn(first, ALICE).awaitYes();
    onCall.extend(first, alice, ofMinutes(60)).awaitYes();
    onCall.extend(first, onCall.signIn(first, BOB).awaitYes(), ofMinutes(60)).awaitYes();
    onCall.extend(first, alice, ofMinutes(60)).awaitYes();

    heal();
    cutPastTheCeiling();

    assertThat(onCall.extend(first, alice, ofMinutes(60)).await()).isEqualTo(NOT_CUT);
    SignedIn bob = onCall.signIn(first, BOB).awaitYes();
    assertThat(onCall.extend(first, bob, ofMinutes(60)).await()).isEqualTo(DONE);
    assertThat(west.tryMint(bob, ROUTER)).isEqualTo(STALE);
  }

  @Test
  void aRequestCountsNeitherAfterItsAuthorsLockNorAfterFifteenMinutes() {
    begin(1, "30s");
    cutPastTheCeiling();
    SignedIn alice = onCall.signIn(first, ALICE).awaitYes();
    SignedIn bob = onCall.signIn(first, BOB).awaitYes();
    onCall.extend(first, bob, ofMinutes(60)).awaitYes();

    world.runFor(ofMinutes(15));
    assertThat(onCall.extend(first, alice, ofMinutes(60)).await()).isEqualTo(DONE);
    lockHere(ALICE);
    assertThat(onCall.extend(first, bob, ofMinutes(60)).await()).isEqualTo(DONE);
  }

  @Test
  void aStoreThatHasLostItsStateSignsNobodyInAndKeepsNoExtension() {
    begin(1, "30s");
    cutPastTheCeiling();
    SignedIn alice = onCall.signIn(first, ALICE).awaitYes();
    onCall.extend(first, alice, ofMinutes(60)).awaitYes();
    onCall.extend(first, onCall.signIn(first, BOB).awaitYes(), ofMinutes(60)).awaitYes();

    LostDirectoryTest.rebuildEmpty(world.witness(WEST));
    world.runFor(ofSeconds(20));

    assertThat(
            List.of(
                onCall.prove(first, ALICE).await(),
                west.tryMint(alice, ROUTER),
                onCall.extend(first, alice, ofMinutes(1)).await()))
        .noneMatch(Outcome::isYes);
  }

  @InWorlds
  void aHostServesTheDevicesThatWereDrainedToIt(long seed) {
    begin(seed, "4h");
    new Maintenance(world).move(EAST, WEST);
    cut();
    SignedIn emergency = onCall.signIn(first, ALICE).awaitYes();

    Shell shell = onCall.logIn(first, emergency, Population.device(EAST, Platform.IOS));

    assertThat(shell.run(REPAIR)).isEqualTo(PERMITTED);
  }

  @Test
  void belowItsLevelNobodySignsInAndItsNamesAreDenied() {
    world = World.foundedAt(6, 1);
    Server server = world.servers(WEST).getFirst();
    SignedIn job = world.region(WEST).signIn(BACKUP);
    cut();
    History.Mint mint = world.history().mint(server, job, ROUTER);
    mint.attempt().awaitYes();
    var caller = new Caller("backup+aaaaaadt", "tty1", Client.JUMP_HOST);
    Shell shell = world.history().shell(server, mint, world.history().box(ROUTER), caller);

    assertThat(onCall.prove(server, ALICE).await()).isEqualTo(INVALID);
    assertThat(List.of(shell.redeem(), shell.run(ROUTINE))).containsExactly(BARRED, NO_LOGIN);
  }

  private void begin(long seed, String ceiling) {
    world = World.threeRegions(seed, Map.of("staleness_ceiling", ceiling));
    west = world.region(WEST);
    first = world.servers(WEST).getFirst();
    second = world.servers(WEST).getLast();
    assertThat(west.apply(OnCall.edits().toArray(Edit[]::new))).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));
  }

  private void cut() {
    world.cutOff(WEST);
    world.runFor(ofSeconds(5));
  }

  private void cutPastTheCeiling() {
    world.cutOff(WEST);
    world.runFor(ofSeconds(35));
  }

  private void heal() {
    world.heal();
    world.runFor(ofSeconds(10));
  }

  private void loseThePower() {
    for (Node node : world.nodes(WEST)) {
      if (node instanceof Member member) {
        member.cutPower();
      } else {
        node.kill();
      }
    }
    world.runFor(ofSeconds(5));
    world.nodes(WEST).forEach(Node::start);
    world.runFor(ofSeconds(15));
  }

  private void lockHere(String name) {
    world
        .history()
        .lockHere(Subject.principal(name), Population.adminSignIn(), WEST)
        .sendTo(first)
        .awaitYes();
    world.runFor(ofSeconds(2));
  }

  private Outcome tryPassword(String password) {
    String source = "desk-" + world.history().nextNumber();
    return onCall.send(first, onCall.prove(first, ALICE).awaitYes(), password, source).await();
  }
}
