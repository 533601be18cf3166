package latchkey.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import latchkey.audit.SimulatedRegion.Host;
import org.junit.jupiter.api.Test;

class GapsTest {
  private static final Search ANY = new Search(List.of(), Place.before(0), Long.MAX_VALUE, 1);

  private final SimulatedRegion region = new SimulatedRegion(1, Map.of());
  private final List<Landmark> landmarks = new ArrayList<>();

  @Test
  void aRebuiltRegionLacksThePeriodBeforeAndNotTheOneAfter() {
    writeDuring(0, 10);
    writeDuring(10, 20);
    region.hosts().forEach(Host::destroy);
    region.hosts().forEach(Host::start);
    writeDuring(20, 30);

    assertThat(gaps()).containsExactly(new Gap("west", 0, 20));
  }

  @Test
  void soDoesOneThatHasOnlyTheEndOfARun() {
    region.load(2000);
    region.hosts().forEach(Host::destroy);
    region.hosts().forEach(Host::start);
    writeDuring(0, 20);

    landmarks.add(wholeRun());

    assertThat(gaps()).containsExactly(new Gap("west", 0, 10));
  }

  @Test
  void numbersThatWereNeverKeptShowNoLoss() {
    writeDuring(0, 20);

    landmarks.add(wholeRun());

    assertThat(gaps()).isEmpty();
  }

  @Test
  void lookingForGapsInAWholeLogAddsNoRoundTrip() {
    writeDuring(0, 10);
    var search = new ClusterSearch(() -> SimulatedRegion.LAYOUT, region.server.channel);
    region.replyMs = 80;
    var elsewhere = new HashSet<>(SimulatedRegion.LAYOUT.membersIn("central"));
    elsewhere.addAll(SimulatedRegion.LAYOUT.membersIn("east"));

    long beganMs = region.scheduler.nowMs();
    region.settle(search.search(ANY, elsewhere, landmarks));

    assertThat(region.scheduler.nowMs() - beganMs).isBetween(80L, 159L);
  }

  private Landmark wholeRun() {
    return new Landmark(
        Ranges.of(region.server.id, "run", 1, 1000),
        region.acknowledged.size(),
        new Gap("west", 0, 10));
  }

  @Test
  void membersThatAreOnlySilentShowNoLoss() {
    writeDuring(0, 10);
    region.refusesAtOnce = true;

    for (Host member : region.members) {
      member.machine.process().kill();
      assertThat(gaps()).isEmpty();
    }
  }

  private void writeDuring(long fromMs, long untilMs) {
    region.load(2000);
    var last = new Ranges(List.of(region.acknowledged.getLast().range()));
    landmarks.add(new Landmark(last, 1, new Gap("west", fromMs, untilMs)));
    region.scheduler.runFor(5000);
  }

  private List<Gap> gaps() {
    var search = new ClusterSearch(() -> SimulatedRegion.LAYOUT, region.server.channel);
    List<Gap> gaps = region.settle(search.gaps(landmarks, Set.of())).join();
    var beside = search.search(ANY, Set.of(), landmarks);
    assertThat(region.scheduler.runUntil(beside::isDone, 20_000)).isTrue();
    assertThat(beside.join().gaps()).isEqualTo(gaps);
    return gaps;
  }
}
