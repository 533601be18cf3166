package latchkey.simulation;

import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.ALREADY_USED;
import static latchkey.simulation.world.Outcome.BARRED;
import static latchkey.simulation.world.Outcome.CONFLICT;
import static latchkey.simulation.world.Outcome.LOCKED;
import static latchkey.simulation.world.Outcome.NO_LOGIN;
import static latchkey.simulation.world.Outcome.PERMITTED;
import static latchkey.simulation.world.Outcome.REVOKED;
import static latchkey.simulation.world.Outcome.SAVED;
import static latchkey.simulation.world.Outcome.UNKNOWN_TOKEN;
import static latchkey.simulation.world.Population.BACKUP;
import static latchkey.simulation.world.Population.DEPLOY;
import static latchkey.simulation.world.Population.ROUTER;
import static latchkey.simulation.world.Population.SWITCH;
import static latchkey.simulation.world.Region.CENTRAL;
import static latchkey.simulation.world.Region.EAST;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import latchkey.model.estate.Device;
import latchkey.model.estate.Edit;
import latchkey.model.layout.Drain;
import latchkey.model.marks.Subject;
import latchkey.model.platforms.Platform;
import latchkey.server.signin.SignIns.SignedIn;
import latchkey.simulation.world.Client;
import latchkey.simulation.world.Close;
import latchkey.simulation.world.Drainage;
import latchkey.simulation.world.History;
import latchkey.simulation.world.Listing;
import latchkey.simulation.world.Member;
import latchkey.simulation.world.Node;
import latchkey.simulation.world.Outcome;
import latchkey.simulation.world.Population;
import latchkey.simulation.world.Region;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.World;
import latchkey.tacacs.Caller;

/** A region's devices get a home in another, and come back. */
class DrainTest {
  private static final String COMMAND = "show version";

  private World world;
  private Maintenance admin;
  private Client west;
  private Client east;

  @InWorlds
  void shellsAndTokensOutlastARegionThatIsSwitchedOffPastTheCeiling(long seed) {
    begin(World.threeRegions(seed, Map.of("staleness_ceiling", "15s")));
    List<Shell> open = List.of(west.logIn(BACKUP, ROUTER), west.logIn(BACKUP, SWITCH));
    Shell revoked = west.logIn(DEPLOY, ROUTER);
    assertThat(west.revoke(revoked)).isEqualTo(SAVED);
    Shell unspent = west.connect(west.signIn(BACKUP), ROUTER);

    admin.move(WEST, EAST);
    switchOff(WEST);

    assertThat(east.redeem(unspent).isYes()).isTrue();
    assertThat(east.redeem(east.reuse(unspent))).isEqualTo(ALREADY_USED);
    world.runFor(ofSeconds(25));
    Shell meanwhile = east.logIn(DEPLOY, ROUTER);
    assertThat(meanwhile.name()).isEqualTo(DEPLOY);
    assertThat(open).map(it -> east.run(it, COMMAND)).containsOnly(PERMITTED);
    assertThat(Listing.tokensOf(BACKUP, east.server())).hasSize(3);

    switchOn(WEST);
    admin.move(WEST, WEST);
    world.cutOff(WEST);
    world.runFor(ofSeconds(10));

    assertThat(List.of(open.getFirst(), open.getLast(), unspent, meanwhile))
        .map(it -> west.run(it, COMMAND))
        .containsOnly(PERMITTED);
    assertThat(west.run(revoked, COMMAND)).isEqualTo(REVOKED);
  }

  @InWorlds
  void tokensThatWereSpentBeforeTheDrainAreAnsweredWhileTheRegionIsOff(long seed) {
    begin(World.threeRegions(seed));
    var signIn = west.signIn(BACKUP);
    List<Shell> spent =
        admin.addManyDevices().stream()
            .limit(30)
            .map(it -> west.open(west.connect(signIn, it)))
            .toList();

    admin.move(WEST, EAST);
    switchOff(WEST);

    for (Shell shell : spent) {
      assertThat(east.redeem(shell).isYes()).isTrue();
      assertThat(east.redeem(east.reuse(shell))).isEqualTo(ALREADY_USED);
    }
  }

  @InWorlds
  void soAreTokensThatHaveExpiredOrBeenForgotten(long seed) {
    begin(World.threeRegions(seed, Map.of("token_lifetime", "20s")));
    Shell forgotten = west.logIn(BACKUP, ROUTER);
    Shell expired = west.connect(west.signIn(BACKUP), SWITCH);
    world.runFor(ofSeconds(70));

    admin.move(WEST, EAST);
    switchOff(WEST);
    world.runFor(ofSeconds(6));

    assertThat(east.redeem(east.reuse(forgotten))).isEqualTo(UNKNOWN_TOKEN);
    assertThat(east.redeem(expired)).isEqualTo(UNKNOWN_TOKEN);
  }

  @InWorlds
  void soAreTokensThatAnEarlierHostGaveBack(long seed) {
    begin(World.threeRegions(seed, Map.of("token_lifetime", "30s")));
    var signIn = west.signIn(BACKUP);
    Shell ownExpired = west.connect(signIn, ROUTER);
    admin.move(WEST, CENTRAL);
    Shell spent = west.connect(signIn, ROUTER);
    Shell unspent = west.connect(signIn, SWITCH);
    Shell expired = west.connect(signIn, SWITCH);
    admin.move(WEST, WEST);
    assertThat(west.redeem(spent).isYes()).isTrue();

    admin.move(WEST, EAST);
    switchOff(WEST);

    for (Shell shell : List.of(spent, unspent)) {
      assertThat(east.redeem(shell).isYes()).isTrue();
      assertThat(east.redeem(east.reuse(shell))).isEqualTo(ALREADY_USED);
    }
    world.runFor(ofSeconds(35));
    assertThat(List.of(ownExpired, expired)).map(east::redeem).containsOnly(UNKNOWN_TOKEN);
  }

  @InWorlds
  void aTokenThatGoesThereAndBackWorksOnce(long seed) {
    begin(World.threeRegions(seed));
    Shell early = west.connect(west.signIn(BACKUP), ROUTER);
    Shell late = west.connect(west.signIn(BACKUP), ROUTER);

    admin.move(WEST, EAST);
    assertThat(west.redeem(early).isYes()).isTrue();
    admin.move(WEST, WEST);

    for (Shell shell : List.of(early, late)) {
      assertThat(east.redeem(shell).isYes()).isTrue();
      assertThat(west.redeem(west.reuse(shell))).isEqualTo(ALREADY_USED);
    }
  }

  /** The host's own token is older in its queue, so the expired one is still there. */
  @InWorlds
  void aTokenThatTheHostRefusedAsExpiredDoesNotWorkByTheSlowerClockAtHome(long seed) {
    begin(World.threeRegions(seed, Map.of("token_lifetime", "60s")));
    admin.storesOf(EAST).forEach(it -> it.machine().setClockError(40_000));
    world.runFor(ofSeconds(10));
    var signIn = west.signIn(BACKUP);
    IntStream.range(0, 20).forEach(_ -> west.logIn(signIn, ROUTER));
    Shell shell = west.connect(signIn, ROUTER);
    for (Platform platform : List.of(Platform.IOS, Platform.NXOS, Platform.EOS, Platform.LINUX)) {
      east.connect(signIn, Population.device(EAST, platform));
    }
    admin.move(WEST, EAST);
    world.runFor(ofSeconds(21));
    assertThat(west.redeem(shell)).isEqualTo(UNKNOWN_TOKEN);

    admin.move(WEST, WEST);

    assertThat(west.redeem(shell)).isEqualTo(UNKNOWN_TOKEN);
  }

  @InWorlds
  void aServerOfADrainedRegionKeepsItsPortsClosedUntilItCanServe(long seed) {
    begin(World.threeRegions(seed, Map.of("snapshot_interval", "1s")));
    admin.move(WEST, EAST);
    world.runFor(ofSeconds(3));
    switchOff(WEST);

    west.server().start();
    world.runFor(ofSeconds(40));
    assertThat(west.server().isReady()).isFalse();

    switchOn(WEST);
    assertThat(west.server().isReady()).isTrue();
  }

  /** The revocation comes first, so no later mark ends the good login. */
  @InWorlds
  void aShellThatALostRegionLetsInGetsNoRightsFromTheNewHomesLogin(long seed) {
    begin(World.threeRegions(seed));
    var thief = west.signIn(BACKUP);
    callLostInACut();
    assertThat(east.revoke(thief.signIn().subject())).isEqualTo(SAVED);
    world.runFor(ofSeconds(1));
    Shell good = east.open(underTheStandingName(east.signIn(BACKUP), "tty0"));
    assertThat(good.run(COMMAND)).isEqualTo(PERMITTED);
    good.close();

    Shell stolen = west.open(west.connect(thief, ROUTER, "tty0"));

    assertThat(east.run(stolen, COMMAND)).isEqualTo(NO_LOGIN);
    world.heal();
    world.runFor(ofSeconds(10));
    assertThat(west.run(stolen, COMMAND)).isEqualTo(NO_LOGIN);
    admin.move(WEST, WEST);
    assertThat(west.run(stolen, COMMAND)).isEqualTo(REVOKED);
  }

  /** The box's new name has moved already, and the cut region still serves its old one. */
  @InWorlds
  void norDoesOneUnderAFormerNameWhileDevicesMove(long seed) {
    begin(World.threeRegions(seed));
    List<Device> many = admin.addManyDevices();
    var thief = west.signIn(BACKUP);
    assertThat(admin.desk().order(WEST, EAST, false).awaitYes()).isEmpty();
    world.runUntil(() -> admin.desk().moving().done() > 0);
    world.cutOff(WEST);
    world.runFor(ofSeconds(10));
    Drain drain = admin.desk().moving();
    Device old =
        many.stream()
            .filter(it -> drain.stepOf(it.name(), world.layout()) > drain.begun())
            .findFirst()
            .orElseThrow();
    String name =
        IntStream.range(0, 1000)
            .mapToObj(it -> "core-" + it)
            .filter(it -> drain.stepOf(it, world.layout()) == 0)
            .findFirst()
            .orElseThrow();
    Device renamed = Population.device(name, old.prefix(), WEST, Platform.IOS);
    assertThat(east.revoke(thief.signIn().subject())).isEqualTo(SAVED);
    assertThat(east.apply(new Edit.RemoveDevice(old.name()), new Edit.PutDevice(renamed)))
        .isEqualTo(SAVED);
    world.runFor(ofSeconds(1));
    east.redeem(east.connect(east.signIn(BACKUP), renamed, "tty0"));

    Shell stolen = west.open(west.connect(thief, old, "tty0"));

    assertThat(east.run(stolen, COMMAND)).isEqualTo(NO_LOGIN);
  }

  @InWorlds
  void aLossLetsNoMarkEndAShellOnAnotherDevice(long seed) {
    begin(World.threeRegions(seed));
    callLostInACut();
    Shell plain = east.open(east.connectAs(BACKUP, east.signIn(BACKUP), SWITCH));

    assertThat(east.revoke(east.logIn(BACKUP, ROUTER))).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));

    assertThat(plain.run(COMMAND)).isEqualTo(PERMITTED);

    Shell onAPort = east.open(underTheStandingName(east.signIn(DEPLOY), "tty0"));
    assertThat(east.revoke(east.logIn(DEPLOY, SWITCH))).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));
    assertThat(onAPort.run(COMMAND)).isEqualTo(PERMITTED);
  }

  @InWorlds
  void aLostRegionsOwnLoginsWorkAgainOnceItIsUndrained(long seed) {
    begin(World.threeRegions(seed));
    List<Shell> open = List.of(west.logIn(BACKUP, ROUTER), west.logIn(BACKUP, SWITCH));
    callLostInACut();
    assertThat(open).map(it -> east.run(it, COMMAND)).containsOnly(NO_LOGIN);

    world.heal();
    world.runFor(ofSeconds(10));
    admin.move(WEST, WEST);

    assertThat(open).map(it -> east.run(it, COMMAND)).containsOnly(PERMITTED);
  }

  /** The host has minted fewer tokens, so its token seems older than the west's last login. */
  @InWorlds
  void aClosedLoginInALostRegionBarsNoTokenThatComesHomeToItsPort(long seed) {
    begin(World.threeRegions(seed));
    var thief = west.signIn(BACKUP);
    IntStream.range(0, 5).forEach(_ -> west.open(west.connect(thief, ROUTER, "tty0")).stop());
    world.runFor(ofSeconds(1));
    callLostInACut();
    assertThat(east.revoke(BACKUP)).isEqualTo(SAVED);
    world.heal();
    world.runFor(ofSeconds(10));
    assertThat(Close.now(east, Subject.principal(BACKUP))).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));
    Shell shell = underTheStandingName(east.signIn(BACKUP), "tty0");

    admin.move(WEST, WEST);

    assertThat(shell.name()).isEqualTo(BACKUP);
    assertThat(west.redeem(shell).isYes()).isTrue();
    assertThat(west.run(shell, COMMAND)).isEqualTo(PERMITTED);
  }

  /** The first round is under the plain name, and the second under a tag. */
  @InWorlds
  void aTokenFromAfterALossEndsNoShellOnAnotherPort(long seed) {
    begin(World.threeRegions(seed));
    callLostInACut();
    var signedIn = east.signIn(BACKUP);
    var spared = new ArrayList<Shell>();

    for (String round : List.of("tty1", "tty2")) {
      Shell revoked = east.open(underTheStandingName(signedIn, round + "0"));
      spared.add(east.open(underTheStandingName(signedIn, round + "1")));
      assertThat(east.revoke(revoked)).isEqualTo(SAVED);
      world.runFor(ofSeconds(2));

      assertThat(east.run(revoked, COMMAND)).isEqualTo(REVOKED);
      assertThat(spared).map(it -> east.run(it, COMMAND)).containsOnly(PERMITTED);
    }
    assertThat(spared).map(it -> it.name().equals(BACKUP)).containsExactly(true, false);

    world.heal();
    world.runFor(ofSeconds(10));
    admin.move(WEST, WEST);
    assertThat(spared).map(it -> west.run(it, COMMAND)).containsOnly(PERMITTED);
  }

  /** Each mark comes after one good login, and between the mint and the login of another. */
  @InWorlds
  void noOtherCredentialsMarkEndsAShellUnderTheNameThatCameWithItsToken(long seed) {
    begin(World.threeRegions(seed));
    var signedIn = west.signIn(BACKUP);
    var other = west.signIn(BACKUP);
    callLostInACut();
    Shell beside = east.logIn(signedIn, ROUTER);
    var good = new ArrayList<>(List.of(east.open(east.connect(signedIn, ROUTER, "tty1"))));
    Shell unseen = west.open(west.connect(signedIn, ROUTER, "tty2"));
    List<Supplier<Outcome>> marks =
        List.of(
            () -> east.revoke(unseen),
            () -> east.revoke(other.signIn().subject()),
            () -> east.revoke(beside));

    for (Supplier<Outcome> mark : marks) {
      Shell minted = east.connect(signedIn, ROUTER, "tty" + (good.size() + 1) + "0");
      assertThat(mark.get()).isEqualTo(SAVED);
      world.runFor(ofSeconds(2));
      good.add(east.open(minted));
      assertThat(good).map(it -> east.run(it, COMMAND)).containsOnly(PERMITTED);
    }
    assertThat(east.run(beside, COMMAND)).isEqualTo(REVOKED);
    assertThat(east.run(unseen, COMMAND)).isEqualTo(NO_LOGIN);

    world.heal();
    world.runFor(ofSeconds(10));
    admin.move(WEST, WEST);
    assertThat(good).map(it -> west.run(it, COMMAND)).containsOnly(PERMITTED);
    assertThat(west.revoke(signedIn.signIn().subject())).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));
    assertThat(good).map(it -> west.run(it, COMMAND)).containsOnly(REVOKED);
  }

  @InWorlds
  void noOtherTokenOfItsSignInWorksUnderThatName(long seed) {
    begin(World.threeRegions(seed));
    var signedIn = west.signIn(BACKUP);
    callLostInACut();
    String name = east.logIn(signedIn, ROUTER).name();

    assertThat(List.of(west, east))
        .map(side -> side.redeem(side.connectAs(name, signedIn, ROUTER)))
        .containsOnly(BARRED);
  }

  /** A later mark on a token that is known to be elsewhere must not hide the first. */
  @InWorlds
  void aShellThatTookItsPortInALostRegionIsDeniedUnderTheHostsLogin(long seed) {
    begin(World.threeRegions(seed));
    var thief = west.signIn(BACKUP);
    callLostInACut();
    Shell elsewhere = east.open(underTheStandingName(east.signIn(BACKUP), "tty2"));
    east.open(underTheStandingName(east.signIn(BACKUP), "tty1")).close();
    Shell unseen = west.open(west.connect(thief, ROUTER, "tty1"));

    assertThat(east.revoke(unseen)).isEqualTo(SAVED);
    assertThat(east.revoke(elsewhere)).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));

    assertThat(east.run(unseen, COMMAND)).isEqualTo(BARRED);
  }

  @InWorlds
  void noTokenWorksOnBothSidesOfALostRegion(long seed) {
    begin(World.threeRegions(seed));
    Shell older = west.connect(west.signIn(BACKUP), ROUTER);
    callLostInACut();
    Shell newer = east.connect(east.signIn(BACKUP), ROUTER);

    assertThat(west.redeem(older).isYes()).isTrue();
    assertThat(east.redeem(newer).isYes()).isTrue();
    assertThat(east.redeem(older).isDecided()).isFalse();
    assertThat(west.redeem(newer).isDecided()).isFalse();

    world.heal();
    world.runFor(ofSeconds(10));
    for (Client side : List.of(west, east)) {
      for (Shell shell : List.of(older, newer)) {
        assertThat(side.redeem(shell).isYes()).isTrue();
        assertThat(side.redeem(side.reuse(shell))).isEqualTo(ALREADY_USED);
      }
    }
  }

  @InWorlds
  void aDrainWhoseSenderDiesInAStepIsFinishedAsLost(long seed) {
    begin(World.threeRegions(seed));
    assertThat(admin.desk().order(WEST, EAST, false).awaitYes()).isEmpty();
    world.runUntil(this::isInAStep);
    switchOff(WEST);
    world.runFor(ofSeconds(10));

    assertThat(admin.desk().order(WEST, CENTRAL, true).await()).isEqualTo(CONFLICT);
    assertThat(admin.desk().order(WEST, EAST, true).awaitYes()).isEmpty();

    world.runFor(ofSeconds(1));
    assertThat(List.of(ROUTER, SWITCH))
        .map(it -> east.logIn(BACKUP, it).run(COMMAND))
        .containsOnly(PERMITTED);
    assertThat(admin.desk().order(WEST, WEST, false).awaitYes())
        .contains("shard 0 of west does not answer");
  }

  @InWorlds
  void devicesGoBackToTheirOwnRegionIfTheirHostIsLost(long seed) {
    begin(World.threeRegions(seed));
    admin.move(WEST, EAST);
    assertThat(admin.desk().order(EAST, CENTRAL, false).await()).isEqualTo(CONFLICT);
    switchOff(EAST);
    world.runFor(ofSeconds(10));

    assertThat(admin.desk().order(EAST, WEST, true).awaitYes()).isEmpty();

    world.runFor(ofSeconds(1));
    assertThat(west.logIn(BACKUP, ROUTER).run(COMMAND)).isEqualTo(PERMITTED);
  }

  @InWorlds
  void aTokenThatAnUndrainBroughtHomeNeedsNoFormerHost(long seed) {
    begin(World.threeRegions(seed));
    admin.move(WEST, EAST);
    Shell spent = west.logIn(BACKUP, ROUTER);
    Shell unspent = west.connect(west.signIn(BACKUP), SWITCH);
    admin.move(WEST, WEST);
    world.cutOff(EAST);
    world.runFor(ofSeconds(10));

    for (Shell shell : List.of(spent, unspent)) {
      assertThat(west.redeem(shell).isYes()).isTrue();
      assertThat(west.redeem(west.reuse(shell))).isEqualTo(ALREADY_USED);
    }
  }

  @InWorlds
  void aLocalLockFollowsTheDevicesOfADrainedRegion(long seed) {
    begin(World.threeRegions(seed));
    Shell shell = west.logIn(BACKUP, ROUTER);
    admin.move(WEST, EAST);
    world.directory().forEach(Node::kill);
    world.runFor(ofSeconds(10));
    assertThat(east.run(shell, COMMAND)).isEqualTo(PERMITTED);

    world
        .history()
        .lockHere(Subject.principal(BACKUP), Population.adminSignIn(), WEST)
        .sendTo(west.server())
        .awaitYes();
    world.runFor(ofSeconds(5));

    assertThat(Region.ALL).map(it -> world.region(it).run(shell, COMMAND)).containsOnly(LOCKED);
  }

  @InWorlds
  void anOrderThatWasHeldUpUndoesNoLaterOne(long seed) {
    begin(World.threeRegions(seed));
    var arrival = east.server().broker().arrivals().of(0, () -> true);
    admin.move(WEST, EAST);
    admin.move(WEST, WEST);

    assertThat(new Drainage(east.server()).order(WEST, EAST, true, arrival).await())
        .isEqualTo(CONFLICT);
  }

  private void begin(World serving) {
    world = serving;
    admin = new Maintenance(world);
    west = world.region(WEST);
    east = world.region(EAST);
  }

  /** On the router by way of the east, as a program does that ignores the token's own name. */
  private Shell underTheStandingName(SignedIn signedIn, String port) {
    History.Mint mint = world.history().mint(east.server(), signedIn, ROUTER);
    var caller = new Caller(mint.attempt().awaitYes().standingUser(), port, Client.JUMP_HOST);
    return world.history().shell(east.server(), mint, world.history().box(ROUTER), caller);
  }

  private boolean isInAStep() {
    Drain moving = new Drainage(west.server()).moving();
    return moving != null && moving.begun() > moving.done();
  }

  private void callLostInACut() {
    world.cutOff(WEST);
    world.runFor(ofSeconds(10));
    assertThat(admin.desk().order(WEST, EAST, true).awaitYes()).isEmpty();
    world.runFor(ofSeconds(1));
  }

  private void switchOff(Region region) {
    world.servers(region).forEach(Node::kill);
    world.groups().stream()
        .flatMap(List::stream)
        .filter(it -> it.region() == region)
        .forEach(Member::cutPower);
  }

  private void switchOn(Region region) {
    world.nodes(region).forEach(Node::start);
    world.awaitServing();
  }
}
