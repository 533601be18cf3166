package latchkey.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A census counts each record once, though two members hold it, or else names the region. */
class CensusTest {
  private static final Census ALL = new Census(0, Long.MAX_VALUE, List.of(), List.of(), "");

  private final List<String> commands = new ArrayList<>();

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 10));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aMemberThatDiesMeanwhileLeavesItsRecordsToTheOthers(long seed) {
    SimulatedRegion region = loaded(seed);
    var victim = region.scheduler.oneOf(region.members);
    int killAt = (int) region.scheduler.between(1, 15);

    List<String> doubted =
        region.tally(
            ALL,
            tally -> {
              if (commands.size() / region.readLimit == killAt) {
                victim.machine.process().kill();
              }
              take(tally);
            });

    assertThat(doubted).doesNotContain("west");
    assertThat(commands)
        .containsExactlyInAnyOrderElementsOf(
            region.acknowledged.stream().map(it -> it.field("command")).toList());
  }

  @Test
  void theRegionIsNamedIfBothCopiesAreOutOfReach() {
    SimulatedRegion region = loaded(1);
    List<String> doubted =
        region.tally(ALL, _ -> region.members.forEach(it -> it.machine.process().kill()));
    assertThat(doubted).contains("west");
  }

  private void take(Tally tally) {
    IntStream.range(0, tally.size())
        .forEach(
            group ->
                LongStream.range(0, tally.count(group))
                    .forEach(_ -> commands.add(tally.commands().get(tally.command(group)))));
  }

  private static SimulatedRegion loaded(long seed) {
    var region = new SimulatedRegion(seed, Map.of());
    region.readLimit = 10;
    region.refusesAtOnce = true;
    region.hasCommands = true;
    region.load(4000);
    region.scheduler.runFor(10_000);
    return region;
  }
}
