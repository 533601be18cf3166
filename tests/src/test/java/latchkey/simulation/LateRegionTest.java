package latchkey.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.DEVICE_LOCKED;
import static latchkey.simulation.world.Outcome.MINTED;
import static latchkey.simulation.world.Outcome.NO_LEASE;
import static latchkey.simulation.world.Outcome.NO_STORE;
import static latchkey.simulation.world.Outcome.PERMITTED;
import static latchkey.simulation.world.Outcome.REVOKED;
import static latchkey.simulation.world.Outcome.RULE;
import static latchkey.simulation.world.Outcome.SAVED;
import static latchkey.simulation.world.Population.BACKUP;
import static latchkey.simulation.world.Population.DEPLOY;
import static latchkey.simulation.world.Population.GRANT;
import static latchkey.simulation.world.Population.MONITOR;
import static latchkey.simulation.world.Population.ROUTER;
import static latchkey.simulation.world.Population.SWITCH;
import static latchkey.simulation.world.Region.EAST;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import latchkey.directory.LockOrigins;
import latchkey.directory.NoticedDenials;
import latchkey.feed.Backup;
import latchkey.feed.Mirror;
import latchkey.model.Prefix;
import latchkey.model.estate.Device;
import latchkey.model.estate.Edit;
import latchkey.model.marks.LocalLocks;
import latchkey.model.marks.Mark;
import latchkey.model.marks.Subject;
import latchkey.model.marks.Target;
import latchkey.model.platforms.Platform;
import latchkey.model.policy.Grant;
import latchkey.model.policy.Role;
import latchkey.simulation.world.Client;
import latchkey.simulation.world.Desk;
import latchkey.simulation.world.Member;
import latchkey.simulation.world.Node;
import latchkey.simulation.world.Outcome;
import latchkey.simulation.world.Population;
import latchkey.simulation.world.Recovery;
import latchkey.simulation.world.Region;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.World;
import latchkey.testing.KnownIssue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A region that lacks changes at their deadline refuses whom they may hit, and nobody else. */
class LateRegionTest {
  private static final String COMMAND = "show version";

  /** Why the changes do not arrive. */
  enum Delay {
    A_THIN_LINK,
    A_STALL
  }

  private World world = World.threeRegions(1);
  private Client west = world.region(WEST);
  private final Client east = world.region(EAST);
  private Shell good;

  /** Revokes 4,000 sign-ins that nobody has. */
  static void flood(World world, String principal, int number) {
    var random = new SplittableRandom(number);
    mark(
        world,
        "flood-" + number,
        Stream.generate(() -> new Subject(Subject.Kind.SIGN_IN, principal, "", random.nextLong()))
            .limit(4000));
  }

  /** Even the names of its owners are too large for a thin link. */
  static void floodOfStrangers(World world) {
    var random = new SplittableRandom(1);
    mark(
        world,
        "strangers",
        Stream.generate(() -> new Subject(Subject.Kind.SIGN_IN, "x" + hex(random), "", 1))
            .limit(5000));
  }

  @BeforeEach
  void logIn() {
    good = west.logIn(BACKUP, ROUTER);
    world.directory().get(WEST.number()).kill();
    world.runFor(ofSeconds(15));
  }

  @ParameterizedTest
  @EnumSource
  void aFloodStopsOnlyItsOwnerAndAMarkBehindItHolds(Delay delay) {
    var flooded = west.signIn(MONITOR);
    Shell inDoubt = west.logIn(flooded, ROUTER);
    Shell unspent = west.connect(flooded, ROUTER);
    var signIn = west.signIn(DEPLOY);
    Shell revoked = west.logIn(signIn, ROUTER);
    Shell sibling = west.logIn(signIn, ROUTER);
    assertThat(inDoubt.run(COMMAND)).isEqualTo(PERMITTED);

    cutBehind(
        delay,
        () -> {
          flood(world, MONITOR, 0);
          assertThat(east.revoke(revoked)).isEqualTo(SAVED);
        });

    assertThat(good.run(COMMAND)).isEqualTo(PERMITTED);
    assertThat(unspent.redeem()).isEqualTo(NO_LEASE);
    restartTheRegionFromOneAnother();
    assertThat(revoked.run(COMMAND)).isEqualTo(REVOKED);
    assertThat(sibling.run(COMMAND)).isEqualTo(PERMITTED);
    assertThat(west.logIn(BACKUP, SWITCH).run(COMMAND)).isEqualTo(PERMITTED);
    assertThat(inDoubt.run(COMMAND)).isEqualTo(NO_STORE);
    assertThat(west.tryMint(flooded, ROUTER)).isEqualTo(NO_LEASE);
    assertThat(west.trySignIn(MONITOR)).isEqualTo(NO_LEASE);

    mendEverything();
    assertThat(inDoubt.run(COMMAND)).isEqualTo(PERMITTED);
    assertThat(revoked.run(COMMAND)).isEqualTo(REVOKED);
  }

  @ParameterizedTest
  @EnumSource
  void aLargeEditThatTakesNothingStopsNobodyAndASmallOneBehindItHolds(Delay delay) {
    regroup("site-a", ROUTER);
    world.runFor(ofSeconds(5));
    var narrower = new Role(GRANT.role(), 15, List.of(new Role.Rule(true, "show .*")));

    cutBehind(
        delay,
        () -> {
          regroup("site-b", ROUTER);
          assertThat(east.apply(new Edit.PutRole(narrower))).isEqualTo(SAVED);
        });

    assertThat(good.run(COMMAND)).isEqualTo(PERMITTED);
    assertThat(good.run("configure")).isEqualTo(RULE);
    assertThat(west.logIn(MONITOR, ROUTER).run(COMMAND)).isEqualTo(PERMITTED);
  }

  @ParameterizedTest
  @EnumSource
  void oneThatTakesDevicesOutOfAGrantStopsTheirGroup(Delay delay) {
    regroup("site-a", SWITCH);
    east.apply(new Edit.PutGrant(new Grant("a", List.of("*"), List.of("site-a"), GRANT.role())));
    world.runFor(ofSeconds(5));
    Shell regrouped = west.logIn(BACKUP, SWITCH);
    assertThat(regrouped.run(COMMAND)).isEqualTo(PERMITTED);

    cutBehind(delay, () -> regroup("site-b", SWITCH));

    assertThat(regrouped.run(COMMAND)).isEqualTo(NO_STORE);
    assertThat(good.run(COMMAND)).isEqualTo(PERMITTED);
  }

  @Test
  void aSteadyStreamOfOneJobsMarksStopsNobodyElseAfterAStall() {
    var random = new SplittableRandom(1);
    Supplier<Subject> signIn =
        () -> new Subject(Subject.Kind.SIGN_IN, MONITOR, "", random.nextLong());

    cutBehind(
        Delay.A_STALL,
        () -> {
          for (int batch = 0; batch < 100; batch++) {
            mark(world, "batch-" + batch, Stream.generate(signIn).limit(90));
            world.runFor(ofMillis(250));
          }
        });

    assertThat(good.run(COMMAND)).isEqualTo(PERMITTED);
  }

  @Test
  void norDoesOneOfNewGrants() {
    var random = new SplittableRandom(1);
    Supplier<Edit> grant =
        () ->
            new Edit.PutGrant(
                new Grant(hex(random), List.of(hex(random)), List.of(hex(random)), GRANT.role()));

    cutBehind(
        Delay.A_STALL,
        () -> {
          for (int batch = 0; batch < 30; batch++) {
            east.apply(Stream.generate(grant).limit(100).toArray(Edit[]::new));
          }
        });

    assertThat(good.run(COMMAND)).isEqualTo(PERMITTED);
  }

  @Test
  void noMintOffersASignInsNameThatANoticeHasRetired() {
    Device shared = Population.device(WEST, Platform.EOS);
    var signIn = west.signIn(MONITOR);
    Shell revoked = west.logIn(signIn, shared);

    cutBehind(
        Delay.A_STALL,
        () -> {
          ImagesTest.saveABulkyEdit(world, EAST, 0);
          east.revoke(revoked);
        });

    assertThat(west.tryMint(signIn, shared)).isEqualTo(NO_STORE);
    assertThat(west.logIn(signIn, ROUTER).run(COMMAND)).isEqualTo(PERMITTED);
    assertThat(west.logIn(MONITOR, shared).run(COMMAND)).isEqualTo(PERMITTED);
  }

  @Test
  void aRegionThatIsCutBeforeTheDeadlineDoubtsNobody() {
    Shell shell = west.logIn(MONITOR, ROUTER);
    thinTheLink();
    flood(world, MONITOR, 0);
    world.runFor(ofSeconds(1));

    world.cutOff(WEST);
    world.runFor(ofSeconds(15));

    assertThat(shell.run(COMMAND)).isEqualTo(PERMITTED);
  }

  @Test
  void butOneThatIsCutAtTheDeadlineHasTheMark() {
    Shell shell = west.logIn(MONITOR, ROUTER);
    thinTheLink();
    east.revoke(shell);
    world.runFor(ofSeconds(2));

    world.cutOff(WEST);
    world.runFor(ofSeconds(15));

    assertThat(shell.run(COMMAND)).isEqualTo(REVOKED);
  }

  @Test
  void aSecondCutEarlyInAHealsFloodPutsNobodyInDoubt() {
    Shell shell = west.logIn(MONITOR, ROUTER);
    world.cutOff(WEST);
    IntStream.range(0, 5).forEach(number -> flood(world, MONITOR, number));
    world.runFor(ofSeconds(10));
    thinTheLink();
    world.heal();
    world.runFor(ofSeconds(5));

    world.cutOff(WEST);
    world.runFor(ofSeconds(15));

    assertThat(shell.run(COMMAND)).isEqualTo(PERMITTED);
  }

  @Test
  void norDoesAHealThatFindsTheWitnessStarved() {
    Shell shell = west.logIn(MONITOR, ROUTER);
    world.cutOff(WEST);
    flood(world, MONITOR, 0);
    thinTheLink();
    for (int stall = 0; stall < 12; stall++) {
      world.witness(WEST).forEach(it -> it.process().pause());
      world.runFor(ofMillis(600));
      world.witness(WEST).forEach(it -> it.process().resume());
      world.runFor(ofMillis(900));
    }

    world.heal();
    world.runFor(ofSeconds(3));

    assertThat(shell.run(COMMAND)).isIn(PERMITTED, NO_LEASE);
    assertThat(west.server().broker().knowledge().doubts(MONITOR, ROUTER.name())).isFalse();
  }

  @Test
  void aHealsFloodThatNeverEndsDeniesNobodyElse() {
    Shell revoked = west.logIn(MONITOR, ROUTER);
    world.cutOff(WEST);
    IntStream.range(0, 5).forEach(number -> flood(world, MONITOR, number));
    east.revoke(revoked);
    world.runFor(ofSeconds(10));
    thinTheLink();

    world.heal();

    assertTheGoodShellRunsFor(ofSeconds(10));
    assertThat(revoked.run(COMMAND)).isEqualTo(NO_STORE);
    Shell later = west.logIn(DEPLOY, ROUTER);
    east.revoke(DEPLOY);
    assertTheGoodShellRunsFor(ofSeconds(2));
    assertThat(later.run(COMMAND)).isEqualTo(REVOKED);
    world.cutOff(WEST);
    assertTheGoodShellRunsFor(ofSeconds(15));
  }

  /** The marks take 0.7 s more as a rule, but longer than a request waits in one world of eight. */
  @Test
  void aLoginAndAMintInDoubtWaitForTheMarks() {
    long cameInTime = LongStream.rangeClosed(1, 8).filter(this::waitInDoubt).count();

    assertThat(cameInTime).isGreaterThanOrEqualTo(5);
  }

  /** Gives whether the marks came while the requests could wait. They must then have succeeded. */
  private boolean waitInDoubt(long seed) {
    world = World.threeRegions(seed);
    west = world.region(WEST);
    logIn();
    var signIn = west.signIn(MONITOR);
    Shell shell = west.connect(signIn, ROUTER);
    BooleanSupplier inDoubt =
        () -> west.server().broker().knowledge().doubts(MONITOR, ROUTER.name());
    setRate(30);
    flood(world, MONITOR, 0);
    world.runUntil(inDoubt);
    world.runFor(ofMillis(100));

    assertThat(inDoubt.getAsBoolean()).isTrue();
    var login = shell.redeemAt(west.server());
    var mint = world.history().mint(west.server(), signIn, ROUTER).attempt();
    world.runFor(ofMillis(1400));
    boolean came = !inDoubt.getAsBoolean();

    assertThat(List.of(login.await(), mint.await()))
        .as("seed " + seed)
        .allMatch(it -> it.isYes() || (!came && !it.isDecided()));
    return came;
  }

  @Test
  void noticesThatComeLaterEndTheDoubt() {
    regroup("site-a", SWITCH);
    east.apply(new Edit.PutGrant(new Grant("a", List.of("*"), List.of("site-a"), GRANT.role())));
    world.runFor(ofSeconds(5));
    Shell regrouped = west.logIn(BACKUP, SWITCH);
    world.witness(WEST).forEach(it -> it.machine().setLosesBulk(_ -> true));
    setRate(15);

    regroup("site-b", SWITCH);

    assertTheGoodShellRunsFor(ofSeconds(3));
    assertThat(regrouped.run(COMMAND)).isEqualTo(NO_STORE);
    assertTheGoodShellRunsFor(ofSeconds(20));
    assertThat(regrouped.run(COMMAND)).isEqualTo(PERMITTED);
    assertThat(west.server().view().index()).isLessThan(east.server().view().index());
  }

  @ParameterizedTest
  @EnumSource
  void ifNotEvenTheNamesCanComeEverybodyIsRefused(Delay delay) {
    cutBehind(delay, () -> floodOfStrangers(world));

    assertThat(good.run(COMMAND)).isEqualTo(NO_LEASE);
    world.leaderOf(world.witness(WEST)).restart();
    world.runFor(ofSeconds(15));
    assertThat(good.run(COMMAND)).isEqualTo(NO_LEASE);
    mendEverything();
    assertThat(good.run(COMMAND)).isEqualTo(PERMITTED);
    world.cutOff(WEST);
    world.runFor(ofSeconds(15));
    assertThat(good.run(COMMAND)).isEqualTo(PERMITTED);
  }

  @Test
  void aRestoreLocksTheDevicesThatABackupHasInDoubt() {
    cutWithTheSwitchInDoubt();

    Backup.Contents backup = new Recovery(west.server()).backUp();
    var mirror = new Mirror();
    mirror.jumpTo(backup.view());
    backup.ahead().forEach(mirror::accept);

    assertThat(
            new NoticedDenials(mirror.knowledge(LocalLocks.NONE))
                .addTo(mirror, mirror.index(), new LockOrigins()))
        .contains("lock device:" + SWITCH.name())
        .doesNotContain("lock device:" + ROUTER.name());
  }

  @Test
  void soDoesAWitnessThatMeetsARestoredDirectory() {
    Backup.Contents backup = cutWithTheSwitchInDoubt();
    world.directory().forEach(Member::wipe);
    WEST.others().forEach(this::loseTheWitnessOf);
    world.network().loseWhatWaits();
    world.heal();
    world.runFor(ofSeconds(30));

    new Recovery(west.server()).restoreAlone(backup, world.directory());
    LostDirectoryTest.awaitNewEra(world, backup, List.of(WEST));

    assertThat(west.tryMint(west.signIn(BACKUP), SWITCH)).isEqualTo(DEVICE_LOCKED);
    assertThat(west.tryMint(west.signIn(BACKUP), ROUTER)).isEqualTo(MINTED);
  }

  @KnownIssue
  @Test
  void aFloodsOwnerKeepsItsGoodShells() {
    Shell shell = west.logIn(MONITOR, ROUTER);

    cutBehind(Delay.A_STALL, () -> flood(world, MONITOR, 0));

    assertThat(shell.run(COMMAND)).isEqualTo(PERMITTED);
  }

  @KnownIssue
  @Test
  void aStallThroughMarksOnThousandsOfPrincipalsStopsNobodyElse() {
    cutBehind(Delay.A_STALL, () -> floodOfStrangers(world));

    assertThat(good.run(COMMAND)).isEqualTo(PERMITTED);
  }

  @KnownIssue
  @Test
  void aDeviceThatGotAnotherPlatformInAStallTakesLogins() {
    Device replaced = Population.device(ROUTER.name(), ROUTER.prefix(), WEST, Platform.EOS);

    cutBehind(
        Delay.A_STALL,
        () -> {
          ImagesTest.saveABulkyEdit(world, EAST, 0);
          east.apply(new Edit.PutDevice(replaced));
        });

    assertThat(west.tryMint(west.signIn(BACKUP), replaced)).isEqualTo(MINTED);
  }

  @KnownIssue
  @Test
  void anotherRegionsServerMintsAndLogsInForAnUneditedDevice() {
    var signIn = east.signIn(BACKUP);
    world.witness(WEST).forEach(it -> it.machine().setLosesBulk(_ -> true));
    setRate(250);
    ImagesTest.saveABulkyEdit(world, EAST, 0);
    world.runFor(ofSeconds(5));
    Shell shell = west.connect(signIn, ROUTER);

    assertThat(List.of(east.tryMint(signIn, ROUTER), east.redeem(shell))).allMatch(Outcome::isYes);
  }

  @KnownIssue
  @Test
  void aLoginUnderANameThatANoticeHasRetiredIsRefused() {
    Device shared = Population.device(WEST, Platform.EOS);
    Shell revoked = west.open(west.connectAs(MONITOR, west.signIn(MONITOR), shared));
    Shell unspent = west.connectAs(MONITOR, west.signIn(MONITOR), shared);

    cutBehind(
        Delay.A_STALL,
        () -> {
          ImagesTest.saveABulkyEdit(world, EAST, 0);
          east.revoke(revoked);
        });

    assertThat(unspent.redeem()).isEqualTo(Outcome.BARRED);
  }

  @KnownIssue
  @Test
  void aJobNeedNotWaitForTheImageOfARestoredDirectory() {
    regroup("site-a", ROUTER);
    world.runFor(ofSeconds(5));
    Backup.Contents backup = new Recovery(east.server()).backUp();
    world.directory().forEach(Member::wipe);
    thinTheLink();

    new Recovery(east.server()).restoreAlone(backup, world.directory());
    LostDirectoryTest.awaitNewEra(world, backup, List.of(EAST));
    world.runFor(ofSeconds(12));

    assertThat(west.trySignIn(BACKUP)).isEqualTo(Outcome.SIGNED_IN);
  }

  /** Gives a backup from before the change. */
  private Backup.Contents cutWithTheSwitchInDoubt() {
    regroup("site-a", SWITCH);
    east.apply(new Edit.PutGrant(new Grant("a", List.of("*"), List.of("site-a"), GRANT.role())));
    world.runFor(ofSeconds(5));
    Backup.Contents earlier = new Recovery(west.server()).backUp();
    cutBehind(Delay.A_STALL, () -> regroup("site-b", SWITCH));
    return earlier;
  }

  private void loseTheWitnessOf(Region region) {
    List<Member> witness = world.witness(region);
    world.servers(region).forEach(Node::kill);
    witness.forEach(Member::wipe);
    witness.getFirst().startWithOverride();
    witness.stream().skip(1).forEach(Member::start);
  }

  private static void mark(World world, String id, Stream<Subject> subjects) {
    Target[] targets = subjects.map(Target.One::new).toArray(Target[]::new);
    new Desk(world.region(EAST).server()).mark(id, Mark.Kind.REVOKE, targets).awaitYes();
  }

  private static String hex(SplittableRandom random) {
    return HexFormat.of().toHexDigits(random.nextLong());
  }

  /** With 4,000 others, whose names do not compress. */
  private void regroup(String group, Device own) {
    var random = new SplittableRandom(0);
    Stream<Device> others =
        IntStream.range(0, 4000)
            .mapToObj(
                n ->
                    Population.device(
                        "x" + hex(random) + hex(random),
                        Prefix.ofIpv4((11 << 24) + n),
                        EAST,
                        Platform.EOS));
    Edit[] edits =
        Stream.concat(Stream.of(own), others)
            .map(it -> new Edit.PutDevice(it.withGroups(List.of(group))))
            .toArray(Edit[]::new);
    assertThat(east.apply(edits)).isEqualTo(SAVED);
  }

  private void cutBehind(Delay delay, Runnable changes) {
    if (delay == Delay.A_STALL) {
      world.nodes(WEST).forEach(it -> it.process().pause());
      world.runFor(ofSeconds(3));
    } else {
      thinTheLink();
    }
    changes.run();
    world.runFor(ofSeconds(3));
    world.cutOff(WEST);
    world.nodes(WEST).forEach(it -> it.process().resume());
    world.runFor(ofSeconds(15));
  }

  /** Nothing large arrives within a test. */
  private void thinTheLink() {
    world.witness(WEST).forEach(it -> it.machine().setLosesBulk(_ -> true));
    setRate(1);
  }

  private void setRate(int bytesPerMs) {
    WEST.others()
        .forEach(far -> world.network().setBulkRate(far.number(), WEST.number(), bytesPerMs));
  }

  private void mendEverything() {
    world.witness(WEST).forEach(it -> it.machine().setLosesBulk(_ -> false));
    setRate(0);
    world.heal();
    world.runFor(ofSeconds(20));
  }

  private void restartTheRegionFromOneAnother() {
    for (Member member : world.witness(WEST)) {
      member.kill();
      member.wipe();
      member.start();
      world.runUntil(member::isReady);
    }
    west.server().restart();
    world.runFor(ofSeconds(8));
  }

  private void assertTheGoodShellRunsFor(Duration time) {
    long endMs = world.scheduler().nowMs() + time.toMillis();
    while (world.scheduler().nowMs() < endMs) {
      assertThat(good.run(COMMAND)).isEqualTo(PERMITTED);
      world.runFor(ofMillis(100));
    }
  }
}
