package latchkey.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Outcome.PERMITTED;
import static latchkey.simulation.world.Outcome.SAVED;
import static latchkey.simulation.world.Population.BACKUP;
import static latchkey.simulation.world.Population.DEPLOY;
import static latchkey.simulation.world.Population.MONITOR;
import static latchkey.simulation.world.Population.ROUTER;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import latchkey.model.platforms.Line;
import latchkey.simulation.world.Attempt;
import latchkey.simulation.world.Client;
import latchkey.simulation.world.Server;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.World;
import latchkey.store.logins.BusyLines;
import latchkey.store.logins.LiveLines;
import latchkey.store.witness.RegionReport;
import org.junit.jupiter.api.Test;

/** What hundreds of servers ask of their store's leader as they start. */
class CrowdStartTest {
  private static final String COMMAND = "show version";

  private World world;
  private Client west;
  private Server fresh;

  @Test
  void theWarmUpOfOneOfACrowdReadsASinglePageOfLines() {
    begin(World.threeRegions(1));
    var signIn = west.signIn(BACKUP);
    for (int i = 0; i <= LiveLines.MAX_LINES; i++) {
      west.connect(signIn, ROUTER).redeem();
    }
    assertThat(fresh.preload().awaitYes()).hasSizeGreaterThan(LiveLines.MAX_LINES);

    fresh.broker().joinACrowd();

    assertThat(fresh.preload().awaitYes()).hasSizeLessThanOrEqualTo(LiveLines.MAX_LINES);
  }

  @InWorlds
  void aPageOfLinesIsMadeAgainOnlyOnceItIsOldOrLacksAMark(long seed) {
    begin(World.threeRegions(seed));
    var signIn = west.signIn(DEPLOY);
    west.logIn(BACKUP, ROUTER);
    assertThat(busyUsers()).containsOnly(BACKUP);

    west.logIn(signIn, ROUTER);
    assertThat(busyUsers()).containsOnly(BACKUP);
    world.runFor(ofMillis(BusyLines.MAX_AGE_MS));
    assertThat(busyUsers()).containsOnly(BACKUP, DEPLOY);

    assertThat(west.revoke(BACKUP)).isEqualTo(SAVED);
    while (fresh.view().index() < world.history().changes.getLast().index()) {
      busyUsers();
    }
    assertThat(busyUsers()).containsOnly(DEPLOY);
  }

  @Test
  void aPageThatIsReusedKeepsNoLoginAliveForLonger() {
    begin(World.threeRegions(1, Map.of("login_lifetime", "1m")));
    Shell shell = west.logIn(MONITOR, ROUTER);
    long expiresMs = world.scheduler().nowMs() + 60_000;
    world.runFor(ofSeconds(58));
    west.server().preload().awaitYes();
    world.runFor(ofMillis(BusyLines.MAX_AGE_MS - 100));
    assertThat(busyUsers()).containsOnly(MONITOR);

    world.runFor(ofMillis(expiresMs + 100 - world.scheduler().nowMs()));

    assertThat(fresh.broker().status().standing().serves()).isTrue();
    assertThat(shell.runAt(fresh, COMMAND).await()).isNotEqualTo(PERMITTED);
  }

  @Test
  void serversThatAskForTheirListTogetherShareOneReport() {
    begin(World.threeRegions(1));
    world.addServers(WEST, 28);

    List<Attempt<RegionReport>> asked = world.servers(WEST).stream().map(Server::report).toList();

    List<RegionReport> reports = asked.stream().map(Attempt::awaitYes).toList();
    assertThat(reports).allSatisfy(it -> assertThat(it.servers()).hasSize(30));
    List<Long> madeAtMs = reports.stream().map(RegionReport::ledForMs).distinct().sorted().toList();
    for (int i = 1; i < madeAtMs.size(); i++) {
      assertThat(madeAtMs.get(i) - madeAtMs.get(i - 1)).isGreaterThanOrEqualTo(3);
    }
  }

  private void begin(World begun) {
    world = begun;
    west = world.region(WEST);
    fresh = world.server(WEST, 1).server();
  }

  private List<String> busyUsers() {
    return fresh.preload().awaitYes().stream().map(Line::user).toList();
  }
}
