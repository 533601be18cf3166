package latchkey.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.ACCEPTED;
import static latchkey.simulation.world.Outcome.SAVED;
import static latchkey.simulation.world.Population.ALICE;
import static latchkey.simulation.world.Population.BACKUP;
import static latchkey.simulation.world.Population.ROUTER;
import static latchkey.simulation.world.Population.SWITCH;
import static latchkey.simulation.world.Region.CENTRAL;
import static latchkey.simulation.world.Region.EAST;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import latchkey.consensus.Done;
import latchkey.directory.AuditedDenials;
import latchkey.directory.DirectoryClient;
import latchkey.directory.SampleDenials;
import latchkey.directory.UnreadAudit;
import latchkey.lab.SoftSshKey;
import latchkey.model.Prefix;
import latchkey.model.credentials.SshKey;
import latchkey.model.credentials.SsoIdentity;
import latchkey.model.estate.Device;
import latchkey.model.estate.Edit;
import latchkey.model.estate.LostVeto;
import latchkey.model.estate.Principal;
import latchkey.model.estate.Upstream;
import latchkey.model.marks.Mark;
import latchkey.model.marks.Subject;
import latchkey.model.names.LoginName;
import latchkey.model.platforms.Line;
import latchkey.model.platforms.LineKind;
import latchkey.model.platforms.Platform;
import latchkey.model.policy.AdminRight;
import latchkey.model.policy.Grant;
import latchkey.model.policy.Role;
import latchkey.simulation.world.Client;
import latchkey.simulation.world.Close;
import latchkey.simulation.world.Holder;
import latchkey.simulation.world.Invitee;
import latchkey.simulation.world.Member;
import latchkey.simulation.world.Node;
import latchkey.simulation.world.Population;
import latchkey.simulation.world.Recovery;
import latchkey.simulation.world.Region;
import latchkey.simulation.world.Server;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.SignOn;
import latchkey.simulation.world.World;
import latchkey.store.StoreClient;
import latchkey.store.StoreCommand;
import latchkey.store.logins.SessionRecord;
import latchkey.tacacs.Caller;
import latchkey.wire.Bytes;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** As {@link SampleScenarios}, for states that follow a loss, an upstream or a late change. */
class RareShapeScenarios {
  private static final long TIMEOUT_MS = 10_000;

  private static final Role VETO = new Role("never", 0, List.of(Role.Rule.veto("reload")));
  private static final Grant VETO_GRANT = new Grant("never", List.of("noc"), List.of("*"), "never");

  private final World world =
      World.threeRegions(1, Map.of("token_lifetime", "10s", "login_lifetime", "30s"));
  private final Client west = world.region(WEST);

  @AfterEach
  void settle() {
    world.runFor(ofSeconds(10));
  }

  @Test
  void anOverrideTakesWhatTheAuditLogDenies() {
    // The directory dates its index every ten minutes.
    world.runFor(ofMinutes(11));
    for (int change = 0; change < 25; change++) {
      west.revoke(BACKUP);
    }
    var backup = new Recovery(west.server()).backUp();
    Member survivor = world.directory().getFirst();
    survivor.backUp();
    world.directory().forEach(Member::wipe);
    survivor.rollBack();
    survivor.startWithOverride();
    world.directory().forEach(Node::start);
    LostDirectoryTest.awaitNewEra(world, backup, Region.ALL);

    var directory = new DirectoryClient(west.server().around());
    UnreadAudit.Period period = await(directory.beginReading()).orElseThrow();
    long lost = period.tips()[0] + 1;
    await(
        directory.deny(
            new AuditedDenials(
                lost,
                lost,
                List.of(new Mark(Mark.Kind.LOCK, Subject.principal(BACKUP), 0)),
                List.of(Population.GRANT.name()),
                List.of(SWITCH.prefix()),
                true,
                LostVeto.of(VETO_GRANT, VETO).stream().toList())));
    await(directory.endReading(period));
  }

  @Test
  void aWitnessReturnsWithALockAndARetiredName() {
    var backup = new Recovery(west.server()).backUp();
    save(upstream(), handedOver(SWITCH), new Edit.PutPrincipal(withAnIdentity(engineer("erin"))));
    west.lock(Subject.principal("erin"));
    west.revoke(BACKUP);
    world.runFor(ofSeconds(2));
    world.witness(EAST).forEach(Node::kill);
    world.servers(EAST).forEach(Node::kill);
    world.directory().forEach(Member::wipe);
    LostDirectoryTest.shards(world).stream()
        .filter(shard -> shard.getFirst().region() != EAST)
        .forEach(LostDirectoryTest::rebuildEmpty);
    new Recovery(west.server()).restoreAlone(backup, world.directory());
    for (Region region : List.of(WEST, CENTRAL)) {
      world.servers(region).forEach(Node::kill);
      world.servers(region).forEach(it -> it.snapshots().files.clear());
      world.servers(region).forEach(Node::start);
    }
    LostDirectoryTest.awaitNewEra(world, backup, List.of(WEST, CENTRAL));
    world.witness(EAST).forEach(Node::start);
    world.runFor(ofSeconds(30));
  }

  @Test
  void aServerIsMissed() {
    world.servers(WEST).getLast().kill();
    world.runFor(ofMinutes(4));
  }

  @Test
  void aHelpDeskWithAnIdentityIsRemoved() {
    var desk =
        new Principal(
            "desk",
            Principal.Kind.ENGINEER,
            List.of(),
            false,
            List.of(AdminRight.INVITE),
            List.of("*"));
    save(new Edit.PutPrincipal(withAnIdentity(desk)));
    world.runFor(ofSeconds(2));
    var signedIn = SignOn.provenAt(west.server(), "desk").spendAt(west.server(), "a").awaitYes();
    new Holder(west.server(), signedIn).invite(ALICE).enrolAt(west.server(), 0).awaitYes();
    save(new Edit.RemovePrincipal("desk"));
  }

  @Test
  void aRevokedBoxReturnsToItsNetwork() {
    Device network = Population.network(WEST, Platform.NXOS);
    Prefix address = Prefix.of(world.history().box(network, 1).address());
    save(new Edit.PutDevice(Population.device("own", address, WEST, Platform.NXOS)));
    west.revoke(Subject.device("own"));
    save(new Edit.RemoveDevice("own"));
  }

  @Test
  void anIosPortIsDoubtedBesideRadiusLoginsThatStopAndAreAnswered() {
    var signedIn = west.signIn(BACKUP);
    west.logIn(signedIn, ROUTER);
    for (var kind : List.of(SessionRecord.Kind.STOP, SessionRecord.Kind.ANSWERED)) {
      Shell shell = west.connect(signedIn, ROUTER, kind.name());
      long token = Subject.ofId(shell.mint().attempt().value().id()).serial();
      shell.login().redeemOverRadiusAt(west.server()).awaitYes();
      Line line = Line.overRadius(ROUTER.name(), "", new LoginName(BACKUP, 0), kind.name());
      String task = kind == SessionRecord.Kind.STOP ? "" : Long.toString(token);
      var record = new SessionRecord(kind, line, task, token, 0);
      await(homeOf(ROUTER).account(index(), new StoreCommand.Account(List.of(record)), TIMEOUT_MS));
    }
  }

  @Test
  void aDeviceWithManyIdleLinesIsHandedOver() {
    var signedIn = west.signIn(BACKUP);
    for (int host = 0; host < 33; host++) {
      var mint = world.history().mint(west.server(), signedIn, SWITCH);
      mint.attempt().awaitYes();
      var caller = new Caller(BACKUP, "tty0", "host-" + host);
      Shell shell = world.history().shell(west.server(), mint, world.history().box(SWITCH), caller);
      assertThat(shell.redeem()).isEqualTo(ACCEPTED);
      shell.start();
      shell.stop();
      world.runFor(ofSeconds(host == 0 ? 60 : 0));
    }
    world.runFor(ofMinutes(1));
    west.open(west.connectAs(BACKUP, signedIn, SWITCH)).stop();
    save(upstream(), handedOver(SWITCH));
    world.runFor(ofSeconds(2));
    Line line = Line.of(SWITCH.name(), LineKind.SHARED, "", new LoginName(BACKUP, 0), "desk", "");
    var vacate = new StoreCommand.Vacate(line, index());
    await(homeOf(SWITCH).decide(index(), () -> vacate, Done.class, TIMEOUT_MS));
    assertThat(Close.now(west, Subject.device(SWITCH.name()))).isEqualTo(SAVED);
    world.runFor(ofMinutes(1));
  }

  @Test
  void aRegionStandsStillThroughLargeEdits() {
    var strict =
        new Device(
            "strict",
            Prefix.parse("192.0.2.77"),
            Platform.IOS,
            WEST.label(),
            List.of(),
            ROUTER.sealedSecrets(),
            true,
            0,
            true);
    Device network = Population.device("campus", Prefix.parse("12.0.0.0/8"), WEST, Platform.EOS);
    save(new Edit.PutDevice(strict), new Edit.PutDevice(network));
    save(boxes("old-", 13, 101).map(it -> it.withGroups(List.of("a"))));
    world.directory().get(WEST.number()).kill();
    world.runFor(ofSeconds(15));
    Server central = world.region(CENTRAL).server();
    world.nodes(WEST).forEach(it -> it.process().pause());
    world.runFor(ofSeconds(3));

    LateRegionTest.flood(world, BACKUP, 0);
    List<Bytes> others = List.of(new Bytes(new byte[400]));
    save(boxes("old-", 13, 101).map(it -> it.withSecrets(others)));
    save(boxes("new-", 12, 5000));
    Invitee.invitedAt(central, ALICE).enrolAt(central, 0).awaitYes();
    save(new Edit.PutDevice(strict.withAFallback().withSecrets(others)));
    world.runFor(ofSeconds(3));
    world.cutOff(WEST);
    world.nodes(WEST).forEach(it -> it.process().resume());
  }

  @Test
  void aVetoIsSentAsADenialAndThenComesInAnOutline() {
    var viewer = new Role("viewer", 1, List.of(new Role.Rule(true, "show .*")), List.of(), true);
    var erin =
        new Principal("erin", Principal.Kind.ENGINEER, List.of("noc"), false)
            .withAliases(List.of("e.smith"))
            .withEmergencyKeys(List.of(SshKey.parse(new SoftSshKey("erin").line() + " laptop")));
    save(new Edit.PutRole(viewer), new Edit.PutPrincipal(erin));
    LostVeto veto = LostVeto.of(VETO_GRANT, VETO).orElseThrow();
    await(SampleDenials.sendFrom(world.witness(WEST).getFirst().around(), veto, viewer));
    world.directory().get(WEST.number()).kill();
    world.runFor(ofSeconds(15));
    world.nodes(WEST).forEach(it -> it.process().pause());
    world.runFor(ofSeconds(3));

    LateRegionTest.flood(world, BACKUP, 0);
    save(boxes("new-", 12, 5000));
    save(new Edit.PutRole(VETO), new Edit.PutGrant(VETO_GRANT));
    world.runFor(ofSeconds(3));
    world.cutOff(WEST);
    world.nodes(WEST).forEach(it -> it.process().resume());
  }

  private static Stream<Device> boxes(String prefix, int network, int count) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(
            it ->
                Population.device(
                    prefix + it, Prefix.ofIpv4((network << 24) + it), WEST, Platform.EOS));
  }

  private static Principal engineer(String name) {
    return new Principal(name, Principal.Kind.ENGINEER, List.of(), false);
  }

  private static Principal withAnIdentity(Principal it) {
    return it.with(
        List.of(), Optional.of(new SsoIdentity(SignOn.ISSUER, it.name())), Optional.empty());
  }

  private static Edit upstream() {
    return new Edit.PutUpstream(
        new Upstream(
            "ise", List.of(Upstream.Server.parse("192.0.2.7")), Optional.empty(), List.of()));
  }

  private static Edit handedOver(Device it) {
    return new Edit.PutDevice(
        new Device(
            it.name(),
            it.prefix(),
            it.platform(),
            it.region(),
            it.groups(),
            it.sealedSecrets(),
            false,
            0,
            false,
            List.of(),
            "ise"));
  }

  private StoreClient homeOf(Device device) {
    return new StoreClient(
        west.server().around(), world.layout().shardIn(WEST.number(), device.name()));
  }

  private long index() {
    return west.server().view().index();
  }

  private <T> T await(CompletableFuture<T> answer) {
    assertThat(world.scheduler().runUntil(answer::isDone, TIMEOUT_MS)).isTrue();
    return answer.join();
  }

  private void save(Stream<Device> devices) {
    save(devices.map(Edit.PutDevice::new).toArray(Edit[]::new));
  }

  /** In a region that no scenario stops before its last change. */
  private void save(Edit... edits) {
    assertThat(world.region(CENTRAL).apply(edits)).isEqualTo(SAVED);
  }
}
