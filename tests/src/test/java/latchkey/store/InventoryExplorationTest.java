package latchkey.store;

import static latchkey.store.InventoryEdit.HOSTS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import latchkey.model.estate.Place;
import latchkey.model.platforms.Platform;
import latchkey.store.EditStory.Fault;
import latchkey.store.InventoryEdit.Inventory;
import latchkey.wire.Feature;
import latchkey.wire.Level;
import org.junit.jupiter.api.Test;

/**
 * Every sequence of a few edits to a small inventory, with every fault at every point. See {@link
 * EditStory} for the traffic and the checks, and docs/internals/shells.md for how to run them all.
 */
class InventoryExplorationTest {
  private record Plot(Platform platform, InventoryEdit first, List<InventoryEdit> edits) {}

  @Test
  void noEditRevivesARevokedShellOrDeniesOneOnAnotherBox() {
    assertThat(wrongAnswers(Shard.COUNTING, 1, 0, 1).limit(3)).isEmpty();
    assertThat(wrongAnswers(Level.NEWEST, 1, 0, 1).limit(3)).isEmpty();
  }

  @Test
  void norDoesASampleOfLongerSequences() {
    assertThat(wrongAnswers(Level.NEWEST, 2, 0, 47).limit(3)).isEmpty();
    assertThat(wrongAnswers(Level.NEWEST, 3, 0, 3001).limit(3)).isEmpty();
  }

  @Test
  void aRestartAtAnAddressThatANetworkRegainedEndsNoShellOfTheBoxThatLeftIt() {
    var host = new Place("a", HOSTS.get(0), Platform.NXOS, "west");
    var network = new Place("b", InventoryEdit.WIDE, Platform.NXOS, "east");
    var atTheBox = new Place("c", HOSTS.get(1), Platform.NXOS, "east");
    var elsewhere = new Place("c", HOSTS.get(3), Platform.NXOS, "east");
    var withItsBox =
        new InventoryEdit("", List.of(elsewhere), Map.of(atTheBox.prefix(), elsewhere.prefix()));
    var plot =
        new Plot(
            Platform.NXOS,
            InventoryEdit.putting(host, network),
            List.of(InventoryEdit.putting(elsewhere), InventoryEdit.putting(atTheBox), withItsBox));

    assertThat(wrongAnswers(Level.NEWEST, plot)).isEmpty();
  }

  @Test
  void bothKindsOfWrongAnswerAreFoundInTheEarlierHandOver() {
    int earlier = Feature.HAND_OVER_BY_BOX.level() - 1;
    for (String kind : List.of("a revoked shell is permitted", "a good shell is denied")) {
      assertThat(wrongAnswers(earlier, 2, 0, 1).anyMatch(it -> it.contains(kind))).isTrue();
    }
  }

  /** Takes the number of edits, and optionally which part to run of how many. */
  public static void main(String[] args) {
    int edits = Integer.parseInt(args[0]);
    int part = args.length > 2 ? Integer.parseInt(args[1]) : 0;
    int parts = args.length > 2 ? Integer.parseInt(args[2]) : 1;
    List<Plot> plots = plots(edits, part, parts);
    List<String> wrong =
        plots.parallelStream().flatMap(plot -> wrongAnswers(Level.NEWEST, plot)).toList();
    wrong.stream().limit(20).forEach(System.out::println);
    System.out.printf(
        "%d sequences of %d edits, each with %d faults: %d went wrong%n",
        plots.size(), edits, faults(Level.NEWEST, edits).size(), wrong.size());
    System.exit(wrong.isEmpty() ? 0 : 1);
  }

  private static Stream<String> wrongAnswers(int level, int edits, int part, int parts) {
    return plots(edits, part, parts).stream().flatMap(plot -> wrongAnswers(level, plot));
  }

  private static Stream<String> wrongAnswers(int level, Plot plot) {
    return faults(level, plot.edits().size()).stream()
        .flatMap(fault -> wrongAnswer(level, plot, fault).stream());
  }

  private static Optional<String> wrongAnswer(int level, Plot plot, Fault fault) {
    try {
      EditStory.play(level, plot.first(), plot.edits(), fault);
      return Optional.empty();
    } catch (AssertionError | RuntimeException wrong) {
      return Optional.of("%s%n  in %s%n  with %s".formatted(wrong, plot, fault));
    }
  }

  private static List<Fault> faults(int level, int edits) {
    var faults = new ArrayList<>(List.of(new Fault(Fault.Kind.NONE, 0, 0)));
    if (level >= Shard.COUNTING) {
      faults.add(new Fault(Fault.Kind.UPGRADE, 0, 0));
    }
    for (int first = 0; first < edits; first++) {
      if (level == Level.NEWEST) {
        faults.add(new Fault(Fault.Kind.LAST_UPGRADE, first, first));
      }
      faults.add(new Fault(Fault.Kind.SNAPSHOT, first, first));
      for (int last = first; last < edits; last++) {
        faults.add(new Fault(Fault.Kind.WEST_IS_CUT_OFF, first, last));
        faults.add(new Fault(Fault.Kind.EAST_IS_CUT_OFF, first, last));
        faults.add(new Fault(Fault.Kind.STALL, first, last));
      }
    }
    return faults;
  }

  private static List<Plot> plots(int edits, int part, int parts) {
    List<Plot> all =
        Stream.of(Platform.NXOS, Platform.IOS)
            .flatMap(InventoryExplorationTest::beginnings)
            .toList();
    for (int edit = 0; edit < edits; edit++) {
      all = all.stream().flatMap(InventoryExplorationTest::continuations).toList();
    }
    int count = all.size();
    return IntStream.iterate(part, at -> at < count, at -> at + parts).mapToObj(all::get).toList();
  }

  /** Single devices, or one inside a network of the other region that has the other two boxes. */
  private static Stream<Plot> beginnings(Platform platform) {
    var host = new Place("a", HOSTS.get(0), platform, "west");
    return Stream.of(
            InventoryEdit.putting(
                host,
                new Place("b", HOSTS.get(1), platform, "east"),
                new Place("c", HOSTS.get(2), platform, "west")),
            InventoryEdit.putting(host, new Place("b", InventoryEdit.WIDE, platform, "east")))
        .map(first -> new Plot(platform, first, List.of()));
  }

  private static Stream<Plot> continuations(Plot plot) {
    Inventory inventory = new Inventory(Map.of(), HOSTS.subList(0, 3)).after(plot.first());
    for (InventoryEdit edit : plot.edits()) {
      inventory = inventory.after(edit);
    }
    return inventory.edits(plot.platform()).stream()
        .map(edit -> Stream.concat(plot.edits().stream(), Stream.of(edit)).toList())
        .map(edits -> new Plot(plot.platform(), plot.first(), edits));
  }
}
