package latchkey.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.ACCEPTED;
import static latchkey.simulation.world.Outcome.MINTED;
import static latchkey.simulation.world.Outcome.NO_ANSWER;
import static latchkey.simulation.world.Population.BACKUP;
import static latchkey.simulation.world.Population.ROUTER;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.List;
import java.util.Map;
import java.util.Set;
import latchkey.simulation.world.Member;
import latchkey.simulation.world.Server;
import latchkey.simulation.world.SimulatedAudit.State;
import latchkey.simulation.world.World;

/** P13 for mints and logins, whose replies wait only for their shard. */
class DepositsTest {
  @InWorlds
  void recordsThatTheirServerKeepsAreWrittenOnce(long seed) {
    var world = remembering(seed);
    var west = world.region(WEST);

    assertThat(west.connect(west.signIn(BACKUP), ROUTER).redeem()).isEqualTo(ACCEPTED);
    world.runFor(ofSeconds(40));

    assertThat(kept(world))
        .extracting(it -> it.get("event"), it -> it.get("recovered_from"))
        .containsExactly(tuple("mint", null), tuple("redeem", null));
  }

  @InWorlds
  void anotherServerWritesWhatADeadOneLeftThoughEveryMemberRestarts(long seed) {
    var world = remembering(seed);
    Server dead = logInAndDieBeforeWriting(world);

    world.homeOf(ROUTER).forEach(Member::restart);
    world.runFor(ofSeconds(40));

    assertRecoveredOnce(world, dead);
  }

  @InWorlds
  void aDepositOutlastsTheEntriesThatASnapshotReplaces(long seed) {
    var world = remembering(seed);
    Server dead = logInAndDieBeforeWriting(world);

    world.servers().forEach(server -> server.audit().become(State.FAILING));
    world.runFor(ofMinutes(5));
    world.homeOf(ROUTER).forEach(Member::restart);
    world.servers().forEach(server -> server.audit().become(State.WORKING));
    world.runFor(ofSeconds(40));

    assertRecoveredOnce(world, dead);
  }

  @InWorlds
  void aRegionWithNoServerLeftHasThemWrittenFromAfar(long seed) {
    var world = remembering(seed);
    Server dead = logInAndDieBeforeWriting(world);

    world.servers(WEST).stream().filter(it -> it != dead).forEach(Server::kill);
    world.runFor(ofSeconds(40));

    assertRecoveredOnce(world, dead);
  }

  @InWorlds
  void twoOfManyServersWatchEachShardAndOthersTakeTheirPlace(long seed) {
    var world = withManyServersInTheWestAlone(seed);
    List<Server> watchers = watchersOfTheRoutersHome(world);
    assertThat(watchers).hasSize(2);

    Server dead = logInAndDieBeforeWriting(world);
    watchers.stream().filter(it -> it != dead).forEach(Server::kill);
    world.runFor(ofSeconds(7));

    assertRecoveredOnce(world, dead);
  }

  @InWorlds
  void aDepositOutlastsWatchersThatCannotWrite(long seed) {
    var world = withManyServersInTheWestAlone(seed);
    Server dead = logInAndDieBeforeWriting(world);
    world.servers(WEST).forEach(it -> it.audit().become(State.FAILING));
    world.runFor(ofSeconds(5));

    List<Server> watchers = watchersOfTheRoutersHome(world);
    world.servers(WEST).stream()
        .filter(it -> it != dead && !watchers.contains(it))
        .forEach(it -> it.audit().become(State.WORKING));
    world.runFor(ofSeconds(130));

    assertRecoveredOnce(world, dead);
  }

  @InWorlds
  void aDepositOutlastsEveryAuditLogsTrouble(long seed) {
    var world = remembering(seed);
    Server dead = logInAndDieBeforeWriting(world);

    long diedAtMs = dead.process().wallMs();

    world.servers().forEach(server -> server.audit().become(State.FAILING));
    world.runFor(ofSeconds(100));
    assertThat(kept(world)).isEmpty();
    assertThat(stranded(world, 0, Long.MAX_VALUE)).containsExactly(WEST.label());
    assertThat(stranded(world, diedAtMs + 5000, Long.MAX_VALUE)).isEmpty();
    assertThat(stranded(world, 0, diedAtMs - 5000)).isEmpty();
    world.servers().forEach(server -> server.audit().become(State.WORKING));
    world.runFor(ofSeconds(40));

    assertRecoveredOnce(world, dead);
    assertThat(stranded(world, 0, Long.MAX_VALUE)).isEmpty();
    assertThat(kept(world))
        .allMatch(it -> Math.abs(Long.parseLong(it.get("time")) - diedAtMs) < 2000);
  }

  @InWorlds
  void aSearchThatBeginsAsAServerDiesWaitsForItsRecords(long seed) {
    var world = remembering(seed);
    Server dead = logInAndDieBeforeWriting(world);

    assertThat(stranded(world, 0, Long.MAX_VALUE)).isEmpty();
    assertRecoveredOnce(world, dead);
  }

  @InWorlds
  void aSearchThatBeginsAsARegionsLastServerDiesNamesTheRegion(long seed) {
    var world = remembering(seed);
    Server dead = logInAndDieBeforeWriting(world);
    world.servers(WEST).stream().filter(it -> it != dead).forEach(Server::kill);

    assertThat(stranded(world, 0, Long.MAX_VALUE)).containsExactly(WEST.label());
    assertThat(kept(world)).isEmpty();
  }

  @InWorlds
  void aSearchDoesNotNameARegionWhoseServersKeepUp(long seed) {
    var world = remembering(seed);
    var west = world.region(WEST);

    assertThat(west.connect(west.signIn(BACKUP), ROUTER).redeem()).isEqualTo(ACCEPTED);

    assertThat(stranded(world, 0, Long.MAX_VALUE)).isEmpty();
    assertThat(kept(world)).hasSize(2);
  }

  @InWorlds
  void aServerWhoseAuditLogHangsSoonWaitsForItAgain(long seed) {
    var world = World.threeRegions(seed);
    var west = world.region(WEST);
    var job = west.signIn(BACKUP);

    west.server().audit().become(State.HUNG);
    assertThat(west.tryMint(job, ROUTER)).isEqualTo(MINTED);
    world.runFor(ofSeconds(2));

    assertThat(west.tryMint(job, ROUTER)).isEqualTo(NO_ANSWER);
  }

  @InWorlds
  void aLoginWhoseReplyIsLostIsRecoveredWithTheOutcomeThatItsDeviceHeard(long seed) {
    var world = remembering(seed);
    var west = world.region(WEST);
    var shell = west.connect(west.signIn(BACKUP), ROUTER);

    deafenTo(world.homeOf(ROUTER), west.server());
    assertThat(shell.redeem().isDecided()).isFalse();
    world.runFor(ofSeconds(20));

    List<Map<String, String>> logins =
        kept(world).stream().filter(it -> it.get("event").equals("redeem")).toList();
    assertThat(logins).anyMatch(it -> it.containsKey("token") && it.containsKey("recovered_from"));
    assertThat(logins).extracting(it -> it.get("outcome")).doesNotContain("ok");
    assertThat(logins)
        .extracting(it -> it.get("attempt"))
        .containsOnly(logins.getFirst().get("attempt"));
  }

  @InWorlds
  void soIsAMint(long seed) {
    var world = remembering(seed);
    var west = world.region(WEST);
    var job = west.signIn(BACKUP);

    deafenTo(world.homeOf(ROUTER), west.server());
    assertThat(west.tryMint(job, ROUTER).isDecided()).isFalse();
    world.runFor(ofSeconds(20));

    assertThat(kept(world))
        .anyMatch(it -> it.containsKey("recovered_from"))
        .allMatch(it -> it.containsKey("token") && !it.get("outcome").equals("ok"));
  }

  @InWorlds
  void aFailedReplayDoesNotChangeTheRecordOfTheLoginThatSucceeded(long seed) {
    var world = remembering(seed);
    var west = world.region(WEST);
    var shell = west.connect(west.signIn(BACKUP), ROUTER);
    west.server().audit().become(State.HUNG);
    assertThat(shell.redeem()).isEqualTo(ACCEPTED);

    deafenTo(world.homeOf(ROUTER), west.server());
    assertThat(west.reuse(shell).redeem().isDecided()).isFalse();
    world.runFor(ofSeconds(20));

    assertThat(kept(world))
        .filteredOn(it -> it.get("event").equals("redeem"))
        .extracting(it -> it.get("outcome"))
        .containsOnly("ok");
  }

  @InWorlds
  void theRecordsOfATokensReplaysAreRationedApartFromItsDevices(long seed) {
    var world = remembering(seed);
    var west = world.region(WEST);
    var shell = west.logIn(BACKUP, ROUTER);

    assertThat(west.reuse(shell).redeem().isYes()).isFalse();

    assertThat(west.server().audit().rationedBy)
        .containsExactly(kept(world).getLast().get("token"));
  }

  private static void deafenTo(List<Member> members, Server server) {
    server.machine().isolate(members.stream().map(Member::machine).toList()::contains, false, true);
  }

  private static Set<String> stranded(World world, long fromMs, long untilMs) {
    var regions = world.servers().getLast().regionsWithStrandedRecords(fromMs, untilMs);
    world.runUntil(regions::isDone);
    return regions.resultNow();
  }

  private static World remembering(long seed) {
    var world = World.threeRegions(seed);
    world.servers().forEach(server -> server.audit().remember());
    return world;
  }

  private static World withManyServersInTheWestAlone(long seed) {
    var world = World.threeRegions(seed);
    world.addServers(WEST, 7);
    world.servers().forEach(server -> server.audit().remember());
    world.servers().stream().filter(it -> it.region() != WEST).forEach(Server::kill);
    world.runFor(ofSeconds(2));
    return world;
  }

  private static List<Server> watchersOfTheRoutersHome(World world) {
    var home = world.layout().homeOf(ROUTER);
    return world.servers(WEST).stream()
        .filter(it -> it.isReady() && it.broker().watches(home))
        .toList();
  }

  private static Server logInAndDieBeforeWriting(World world) {
    var west = world.region(WEST);
    var job = west.signIn(BACKUP);
    west.server().audit().become(State.HUNG);
    assertThat(west.connect(job, ROUTER).redeem()).isEqualTo(ACCEPTED);
    west.server().kill();
    return west.server();
  }

  private static void assertRecoveredOnce(World world, Server dead) {
    List<Map<String, String>> records = kept(world);
    assertThat(records).extracting(it -> it.get("event")).containsExactly("mint", "redeem");
    assertThat(records.getFirst().get("token")).startsWith("token:");
    assertThat(records.getLast()).containsEntry("user", BACKUP);
    assertThat(records)
        .allSatisfy(
            record ->
                assertThat(record)
                    .containsEntry("outcome", "ok")
                    .containsEntry("device", ROUTER.name())
                    .containsEntry("token", records.getFirst().get("token"))
                    .containsEntry("recovered_from", dead.machine().id()));
  }

  private static List<Map<String, String>> kept(World world) {
    return world.servers().stream().flatMap(server -> server.audit().kept.stream()).toList();
  }
}
