package latchkey.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.ACCEPTED;
import static latchkey.simulation.world.Outcome.BARRED;
import static latchkey.simulation.world.Outcome.LOCKED;
import static latchkey.simulation.world.Outcome.MINTED;
import static latchkey.simulation.world.Outcome.NO_LEASE;
import static latchkey.simulation.world.Outcome.NO_ROLE;
import static latchkey.simulation.world.Outcome.NO_STORE;
import static latchkey.simulation.world.Outcome.PERMITTED;
import static latchkey.simulation.world.Outcome.REVOKED;
import static latchkey.simulation.world.Outcome.SAVED;
import static latchkey.simulation.world.Outcome.SIGNED_IN;
import static latchkey.simulation.world.Population.BACKUP;
import static latchkey.simulation.world.Population.DEPLOY;
import static latchkey.simulation.world.Population.GRANT;
import static latchkey.simulation.world.Population.MONITOR;
import static latchkey.simulation.world.Population.ROUTER;
import static latchkey.simulation.world.Population.SWITCH;
import static latchkey.simulation.world.Region.EAST;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import latchkey.model.Prefix;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.Standing;
import latchkey.model.estate.Device;
import latchkey.model.estate.Edit;
import latchkey.model.marks.Subject;
import latchkey.model.platforms.Platform;
import latchkey.model.policy.Grant;
import latchkey.model.policy.Need;
import latchkey.model.policy.Role;
import latchkey.simulation.machine.Machine;
import latchkey.simulation.world.Client;
import latchkey.simulation.world.Member;
import latchkey.simulation.world.PlainUser;
import latchkey.simulation.world.Population;
import latchkey.simulation.world.Server;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.World;
import latchkey.tacacs.Caller;
import latchkey.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** P6, P9 and P10 for a server that is slow to build its views, as after a large change. */
class SlowViewsTest {
  private static final String COMMAND = "show version";
  private static final Device LINUX = Population.device(WEST, Platform.LINUX);

  private World world;
  private Client west;
  private Client east;
  private Server server;

  @InWorlds
  void anImportAndAFloodCostNoLeaseAndNoGoodRequest(long seed) {
    begin(seed);
    var signIn = west.signIn(DEPLOY);
    Shell good = west.logIn(signIn, ROUTER);
    stopItsViews();
    server.afterEachStep(it -> assertThat(it.status().standing()).isEqualTo(Standing.CURRENT));

    importDevices();
    IntStream.range(0, 3).forEach(number -> LateRegionTest.flood(world, DEPLOY, number));
    world.runFor(ofSeconds(10));

    assertThat(good.run(COMMAND)).isEqualTo(PERMITTED);
    assertThat(west.logIn(signIn, SWITCH).run(COMMAND)).isEqualTo(PERMITTED);
    var lookUp = west.logIn(DEPLOY, LINUX).execAt(server);
    assertThat(lookUp.await()).isEqualTo(PERMITTED);
    assertThat(lookUp.endedMs() - lookUp.beganMs()).isLessThan(100);
    assertThat(west.revoke(BACKUP)).isEqualTo(SAVED);
    catchUp();
    assertThat(good.run(COMMAND)).isEqualTo(PERMITTED);
  }

  @InWorlds
  void aMarkBehindAnImportHoldsAtOnceAndEndsNothingElse(long seed) {
    begin(seed);
    var signIn = west.signIn(BACKUP);
    Shell revoked = west.logIn(signIn, ROUTER);
    Shell good = west.logIn(signIn, ROUTER);
    Shell unspent = west.connect(signIn, ROUTER);
    var other = west.signIn(BACKUP);
    stopItsViews();
    importDevices();

    assertThat(east.revoke(revoked)).isEqualTo(SAVED);
    assertThat(east.revoke(unspent)).isEqualTo(SAVED);
    assertThat(east.revoke(other.signIn().subject())).isEqualTo(SAVED);
    world.runFor(ofMillis(500));

    assertThat(revoked.run(COMMAND)).isEqualTo(REVOKED);
    assertThat(unspent.redeem()).isEqualTo(REVOKED);
    assertThat(west.tryMint(other, ROUTER)).isEqualTo(REVOKED);
    assertThat(good.run(COMMAND)).isEqualTo(PERMITTED);
    catchUp();
  }

  @InWorlds
  void aWitnessThatIsSlowToBuildAnImportGoesOnWithLeasesLoginsAndMarks(long seed) {
    begin(seed);
    var signIn = west.signIn(DEPLOY);
    Shell revoked = west.logIn(BACKUP, ROUTER);
    world.witness(WEST).forEach(it -> it.machine().setSlowBuilds(Machine.HUNG));
    server.afterEachStep(it -> assertThat(it.status().standing()).isEqualTo(Standing.CURRENT));

    importDevices();
    assertThat(east.revoke(BACKUP)).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));

    assertThat(revoked.run(COMMAND)).isEqualTo(REVOKED);
    assertThat(west.logIn(signIn, SWITCH).run(COMMAND)).isEqualTo(PERMITTED);
    world.witness(WEST).forEach(it -> it.machine().setSlowBuilds(0));
    catchUp();
  }

  @InWorlds
  void aWitnessThatIsBrieflyLateCostsAServerThatIsFetchingNoLease(long seed) {
    begin(seed);
    List<Member> sources = world.witness(WEST).stream().filter(it -> !it.leads()).toList();
    sources.forEach(it -> it.machine().setSlowBuilds(Machine.HUNG));

    assertALateWitnessCostsNoLease();

    sources.forEach(it -> it.machine().setSlowBuilds(0));
    catchUp();
  }

  @InWorlds
  void norOneThatIsBuilding(long seed) {
    begin(seed);
    stopItsViews();

    assertALateWitnessCostsNoLease();

    catchUp();
  }

  @InWorlds
  void butNoLeaseRestsOnNoticesThatTheViewIsTooOldFor(long seed) {
    begin(seed);
    Shell revoked = west.logIn(BACKUP, ROUTER);
    assertThat(revoked.run(COMMAND)).isEqualTo(PERMITTED);
    stopItsViews();
    importDevices();
    world.runFor(ofSeconds(1));

    world.witness(WEST).forEach(it -> it.machine().setSlowBuilds(Machine.HUNG));
    addALargeDevice();
    assertThat(east.revoke(BACKUP)).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));

    assertThat(world.server(WEST, 1).run(revoked, COMMAND)).isEqualTo(REVOKED);
    assertThat(revoked.run(COMMAND)).isEqualTo(NO_LEASE);
    server.machine().setSlowBuilds(0);
    world.runFor(ofSeconds(1));
    assertThat(revoked.run(COMMAND)).isEqualTo(REVOKED);
  }

  @InWorlds
  void itsStatusNeverSaysCurrentWithoutAChangeThatIsDue(long seed) {
    begin(seed);
    long lock = east.lock(Subject.principal(BACKUP));
    world.runFor(ofSeconds(1));
    stopItsViews();

    assertThat(east.unlock(Subject.principal(BACKUP), lock)).isEqualTo(SAVED);
    assertThat(server.broker().statusOfItsView().standing()).isEqualTo(Standing.CURRENT);
    world.runFor(ofSeconds(2));

    assertThat(server.broker().statusOfItsView().standing()).isEqualTo(Standing.UNSURE);
    assertThat(west.logIn(MONITOR, ROUTER).run(COMMAND)).isEqualTo(PERMITTED);
    catchUp();
    assertThat(server.broker().statusOfItsView()).isEqualTo(server.status());
  }

  @Test
  void norDoesAHealThatNeedsAnImage() {
    begin(1);
    Shell good = west.logIn(MONITOR, ROUTER);
    Shell revoked = west.logIn(BACKUP, ROUTER);
    world.cutOff(WEST);
    assertThat(east.revoke(revoked)).isEqualTo(SAVED);
    for (int number = 0; number < 90; number++) {
      Device large = Population.device("large-" + number, EAST, Platform.EOS, 100_000);
      assertThat(east.apply(new Edit.PutDevice(large))).isEqualTo(SAVED);
    }
    stopItsViews();
    // The line is now freshly cached.
    assertThat(revoked.run(COMMAND)).isEqualTo(PERMITTED);

    world.heal();
    world.runFor(ofSeconds(10));

    assertThat(revoked.run(COMMAND)).isEqualTo(REVOKED);
    world.runFor(ofSeconds(5));
    assertThat(good.run(COMMAND)).isEqualTo(PERMITTED);
    catchUp();
  }

  @Test
  void anAdminWhoseOtherSignInHasEndedIsNotTurnedAwayUnread() {
    begin(1);
    stopItsViews();
    assertThat(east.revoke(new Subject(Subject.Kind.SIGN_IN, "admin", "", 77))).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));

    String credential = Population.adminSignIn().credential(Population.KEYRING);

    assertThat(server.broker().bearers().authenticate(credential, Need.REVOKE)).isNotNull();
    assertThat(west.revoke(BACKUP)).isEqualTo(SAVED);
    assertThat(refusalOf(credential)).isEqualTo(Refusal.NO_LEASE);
  }

  @InWorlds
  void aMarkOnADeviceHoldsToo(long seed) {
    begin(seed);
    Shell shell = west.logIn(BACKUP, ROUTER);
    Shell elsewhere = west.logIn(BACKUP, SWITCH);
    stopItsViews();

    assertThat(east.revoke(Subject.device(ROUTER.name()))).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));

    assertThat(shell.run(COMMAND)).isEqualTo(REVOKED);
    assertThat(elsewhere.run(COMMAND)).isEqualTo(PERMITTED);
  }

  @Test
  void aShardThatLacksTheMarkDecidesNothingForItsOwner() {
    begin(1);
    Device far = Population.device(EAST, Platform.IOS);
    var signIn = west.signIn(BACKUP);
    Shell shell = west.logIn(signIn, far);
    Shell unspent = west.connect(signIn, far);
    assertThat(shell.run(COMMAND)).isEqualTo(PERMITTED);
    stopItsViews();
    keepChangesFromTheEast();

    assertThat(west.revoke(signIn.signIn().subject())).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));

    assertThat(shell.run(COMMAND)).isEqualTo(NO_STORE);
    assertThat(west.tryMint(signIn, far)).isEqualTo(NO_STORE);
    assertThat(unspent.redeem()).isIn(NO_STORE, NO_LEASE);
  }

  @InWorlds
  void aLostRightHoldsUpOnlyThoseWhoHadItAndOnlyOnceItIsDue(long seed) {
    begin(seed);
    assertThat(east.apply(grantTo(BACKUP, MONITOR))).isEqualTo(SAVED);
    world.runFor(ofSeconds(1));
    Shell losing = west.logIn(BACKUP, ROUTER);
    Shell keeping = west.logIn(MONITOR, ROUTER);
    stopItsViews();

    assertThat(east.apply(grantTo(MONITOR))).isEqualTo(SAVED);
    world.runFor(ofMillis(400));
    assertThat(losing.run(COMMAND)).isEqualTo(PERMITTED);
    world.runFor(ofMillis(1600));

    assertThat(losing.run(COMMAND)).isEqualTo(NO_STORE);
    assertThat(keeping.run(COMMAND)).isEqualTo(PERMITTED);
    var waiting = losing.runAt(server, COMMAND);
    world.runFor(ofMillis(500));
    server.machine().setSlowBuilds(0);
    assertThat(waiting.await()).isEqualTo(NO_ROLE);
  }

  @KnownIssue
  @Test
  void anEditThatOnlyWidensARoleHoldsUpNobody() {
    begin(1);
    Shell good = west.logIn(BACKUP, ROUTER);
    stopItsViews();

    var wider = new Role(GRANT.role(), 15, List.of(new Role.Rule(true, ".*")));
    assertThat(east.apply(new Edit.PutRole(wider))).isEqualTo(SAVED);
    world.runFor(ofSeconds(4));

    assertThat(good.run(COMMAND)).isEqualTo(PERMITTED);
  }

  @InWorlds
  void whatNoShardJudgesWaitsForTheView(long seed) {
    begin(seed);
    Shell onLinux = west.open(west.connectAs(BACKUP, west.signIn(BACKUP), LINUX));
    Shell justOffered = west.connect(west.signIn(BACKUP), LINUX);
    var ended = west.signIn(MONITOR);
    stopItsViews();

    east.lock(Subject.principal(BACKUP));
    assertThat(east.revoke(Population.keyOf(DEPLOY).subject())).isEqualTo(SAVED);
    assertThat(east.revoke(ended.signIn().subject())).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));

    assertThat(onLinux.exec()).isEqualTo(NO_LEASE);
    assertThat(justOffered.exec()).isEqualTo(NO_LEASE);
    assertThat(west.trySignIn(DEPLOY)).isEqualTo(NO_LEASE);
    assertThat(refusalOf(ended.credential())).isEqualTo(Refusal.NO_LEASE);
    assertThat(west.trySignIn(MONITOR)).isEqualTo(SIGNED_IN);
    catchUp();
    assertThat(onLinux.exec()).isEqualTo(LOCKED);
    assertThat(refusalOf(ended.credential())).isEqualTo(Refusal.REVOKED);
  }

  @Test
  void soDoesALookUpUnderANameThatAMarkMayHaveRetired() {
    begin(1);
    Shell old = west.open(west.connectAs(BACKUP, west.signIn(BACKUP), LINUX));
    stopItsViews();

    assertThat(east.revoke(BACKUP)).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));

    assertThat(old.exec()).isEqualTo(NO_LEASE);
    catchUp();
    assertThat(old.exec()).isEqualTo(BARRED);
  }

  @Test
  void soDoesAPlainNameThatAMarkMayHaveRetired() {
    begin(1);
    giveAnUpstream();
    var user = new PlainUser(world.history().box(ROUTER), new Caller(BACKUP, "tty1", "desk"));
    assertThat(user.logInAt(west)).isEqualTo(ACCEPTED);
    stopItsViews();

    assertThat(east.revoke(BACKUP)).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));

    assertThat(user.runAt(west)).isEqualTo(NO_LEASE);
    catchUp();
    assertThat(user.runAt(west)).isEqualTo(BARRED);
  }

  @Test
  void aMintForADeviceThatIsStillToBeBuiltIsToldToTryAgain() {
    begin(1);
    var signIn = west.signIn(BACKUP);
    stopItsViews();
    Device added = Population.device("added", Prefix.parse("11.0.0.1"), WEST, Platform.IOS);

    assertThat(east.apply(new Edit.PutDevice(added))).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));

    assertThat(west.tryMint(signIn, added)).isEqualTo(NO_LEASE);
    catchUp();
    assertThat(west.tryMint(signIn, added)).isEqualTo(MINTED);
  }

  @Test
  void aChangeThatMayBearOnEverybodyCostsTheLease() {
    begin(1);
    stopItsViews();

    giveAnUpstream();

    assertThat(server.status().standing()).isEqualTo(Standing.UNSURE);
    catchUp();
  }

  @InWorlds
  void aServerThatStartsFromOldSnapshotsServesOnlyFromAWholeView(long seed) {
    begin(seed);
    world.runFor(world.settings().snapshotInterval().plusSeconds(1));
    var old = new TreeMap<>(server.snapshots().files);
    assertThat(east.revoke(BACKUP)).isEqualTo(SAVED);
    world.runFor(ofSeconds(1));
    server.kill();
    server.snapshots().files.clear();
    server.snapshots().files.putAll(old);
    stopItsViews();

    server.start();
    world.runFor(ofSeconds(4));

    assertThat(server.view().index()).isPositive();
    assertThat(server.status().standing()).isEqualTo(Standing.UNSURE);
    catchUp();
  }

  @Test
  void whatWasNotYetDueIsDueOnceTheMachineMayHaveBeenSuspended() {
    begin(1);
    Shell losing = west.logIn(BACKUP, ROUTER);
    stopItsViews();
    assertThat(east.apply(grantTo(MONITOR))).isEqualTo(SAVED);
    world.runUntil(() -> !server.broker().knowledge().unbuilt().isEmpty());

    server.machine().setClockError(ofSeconds(60).toMillis());
    assertThat(server.status().standing()).isEqualTo(Standing.UNSURE);
    world.runUntil(() -> server.status().standing() == Standing.CURRENT);

    assertThat(losing.run(COMMAND)).isEqualTo(NO_STORE);
  }

  @Test
  void theWitnessesLeaderSendsNoBulk() {
    LongStream.rangeClosed(1, 4)
        .forEach(
            seed -> {
              begin(seed);
              Machine leader = world.leaderOf(world.witness(WEST)).machine();
              long before = world.network().bytesSent(leader, server.machine());

              importDevices();
              world.runFor(ofSeconds(2));

              assertThat(server.view().index()).isEqualTo(east.server().view().index());
              assertThat(world.network().bytesSent(leader, server.machine()) - before)
                  .isLessThan(20_000);
            });
  }

  private void begin(long seed) {
    world = World.threeRegions(seed);
    west = world.region(WEST);
    east = world.region(EAST);
    server = west.server();
  }

  private void stopItsViews() {
    server.machine().setSlowBuilds(Machine.HUNG);
  }

  /** A mark comes first as a notice, which a view that lacks the import cannot take. */
  private void assertALateWitnessCostsNoLease() {
    Shell revoked = west.logIn(BACKUP, ROUTER);
    Shell good = west.logIn(MONITOR, ROUTER);
    server.afterEachStep(it -> assertThat(it.status().standing()).isEqualTo(Standing.CURRENT));
    importDevices();
    world.runFor(ofSeconds(1));

    Machine leader = world.leaderOf(world.witness(WEST)).machine();
    leader.setSlowBuilds(Machine.HUNG);
    addALargeDevice();
    assertThat(east.revoke(BACKUP)).isEqualTo(SAVED);
    world.runFor(ofMillis(600));
    leader.setSlowBuilds(0);
    world.runFor(ofMillis(1400));

    assertThat(revoked.run(COMMAND)).isEqualTo(REVOKED);
    world.runFor(ofSeconds(2));
    assertThat(good.run(COMMAND)).isEqualTo(PERMITTED);
  }

  /** Shows that the view was behind until now. */
  private void catchUp() {
    long index = east.server().view().index();
    assertThat(server.view().index()).isLessThan(index);
    server.machine().setSlowBuilds(0);
    world.runFor(ofSeconds(2));
    assertThat(server.view().index()).isGreaterThanOrEqualTo(index);
    assertThat(server.status().standing()).isEqualTo(Standing.CURRENT);
  }

  /** Its store still answers servers, and takes its region for cut off. */
  private void keepChangesFromTheEast() {
    for (Member member : world.witness(EAST)) {
      member
          .machine()
          .isolate(
              it -> !it.id().contains("server") && !it.id().startsWith("east-store"), true, true);
    }
    world.servers(EAST).forEach(Server::kill);
    world.runFor(ofSeconds(3));
  }

  private void giveAnUpstream() {
    assertThat(east.apply(PlainUser.upstreamFor(ROUTER))).isEqualTo(SAVED);
    world.runFor(ofSeconds(2));
  }

  /** A witness that is late with this asks for notices. */
  private void addALargeDevice() {
    Device large = Population.device("large", EAST, Platform.EOS, 200_000);
    assertThat(east.apply(new Edit.PutDevice(large))).isEqualTo(SAVED);
  }

  private void importDevices() {
    Edit[] devices =
        IntStream.range(0, 4000)
            .mapToObj(
                number ->
                    Population.device(
                        "x".repeat(120) + number,
                        Prefix.ofIpv4((11 << 24) + number),
                        WEST,
                        Platform.EOS))
            .map(Edit.PutDevice::new)
            .toArray(Edit[]::new);
    assertThat(east.apply(devices)).isEqualTo(SAVED);
  }

  private Refusal refusalOf(String credential) {
    var judged = server.broker().bearers().judge(credential);
    world.runUntil(judged::isDone);
    return judged.handle((_, failure) -> failure == null ? null : Refused.reasonOf(failure)).join();
  }

  private static Edit grantTo(String... principals) {
    return new Edit.PutGrant(
        new Grant(
            GRANT.name(),
            List.of(),
            GRANT.deviceGroups(),
            GRANT.role(),
            List.of(principals),
            List.of(),
            List.of(),
            GRANT.conditions(),
            Optional.empty(),
            Optional.empty()));
  }
}
