package latchkey.server.api;

import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Region.EAST;
import static latchkey.simulation.world.Region.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import latchkey.api.ClusterReply;
import latchkey.audit.Health;
import latchkey.model.Settings;
import latchkey.model.Standing;
import latchkey.model.layout.Layout;
import latchkey.server.admin.Survey;
import latchkey.simulation.Tally;
import latchkey.simulation.machine.Scheduler;
import latchkey.simulation.world.Node;
import latchkey.simulation.world.Server;
import latchkey.simulation.world.World;
import latchkey.store.witness.RegionReport;
import latchkey.wire.Level;
import org.junit.jupiter.api.Test;

/** A region that starts for the first time without a directory majority. */
class NeverConfirmedTest {
  private static final Settings SETTINGS = Settings.parse(Map.of());

  @Test
  void itsServersGiveTheCeilingAsTheAge() {
    var world = new World(new Scheduler(1), SETTINGS, new Tally());
    world.cutOff(WEST);
    world.nodes().forEach(Node::start);
    Server server = world.servers(WEST).getFirst();

    world.runUntil(() -> server.status().standing() == Standing.STALE);

    assertThat(server.status().confirmationAgeMs())
        .isEqualTo(SETTINGS.stalenessCeiling().toMillis());
  }

  @Test
  void theClusterGivesItNoAgeThoughALongCutKeepsItsOwn() {
    long aYearMs = 365 * 86_400_000L;

    assertThat(seenWithAge(57 * aYearMs).confirmationAgeMs()).isNull();
    assertThat(seenWithAge(57 * aYearMs).ceilingLeftMs()).isZero();
    assertThat(seenWithAge(aYearMs).confirmationAgeMs()).isEqualTo(aYearMs);
  }

  @Test
  void aRegionsTimeLeftCountsToItsOwnCeilingIfItNamesOne() {
    assertThat(seenWith(1000, 60_000).ceilingLeftMs()).isEqualTo(59_000);
    assertThat(seenWith(1000, 0).ceilingLeftMs())
        .isEqualTo(SETTINGS.stalenessCeiling().toMillis() - 1000);
  }

  @Test
  void anotherRegionTellsItForOneThatIsCutOff() {
    var world = World.threeRegions(1);
    world.cutOff(WEST);
    world.runFor(ofSeconds(30));

    var survey = world.region(EAST).server().broker().survey();
    world.runUntil(survey::isDone);
    ClusterReply.Region west =
        new ClusterPicture(world.layout(), SETTINGS, Level.NEWEST, survey.join(), Map.of(), 0)
            .seenFrom("east-server-0", "east", Health.Room.OK)
            .regions()
            .get(WEST.number());

    assertThat(west.state()).isEqualTo("unreachable");
    assertThat(SETTINGS.stalenessCeiling().toMillis() - west.ceilingLeftMs())
        .isBetween(30_000L, 31_000L);
  }

  private static ClusterReply.Region seenWithAge(long ageMs) {
    return seenWith(ageMs, 0);
  }

  private static ClusterReply.Region seenWith(long ageMs, long ceilingMs) {
    var layout =
        new Layout(
            List.of(
                new Layout.Region("west", 1),
                new Layout.Region("central", 1),
                new Layout.Region("east", 1)));
    var survey =
        new Survey(
            Map.of(),
            Map.of(),
            Map.of("west", new RegionReport(Standing.STALE, 0, ageMs, List.of(), 0, ceilingMs, 0)),
            Map.of(),
            false);
    return new ClusterPicture(layout, SETTINGS, Level.NEWEST, survey, Map.of(), 0)
        .seenFrom("east-server-0", "east", Health.Room.OK)
        .regions()
        .getFirst();
  }
}
