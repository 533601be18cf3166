package latchkey.drill.load.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import latchkey.config.LabFile;
import latchkey.drill.history.Clock;
import latchkey.drill.load.net.Reactor;
import latchkey.drill.load.plan.DevicePart;
import latchkey.drill.load.plan.Part;
import latchkey.drill.load.plan.Plan;
import latchkey.drill.load.plan.Recorder;
import latchkey.drill.load.plan.Stage;
import latchkey.drill.workload.WorkloadFile;
import latchkey.wire.Level;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TrafficTest {
  private static final int THREADS = 18;
  private static final List<String> REGIONS = List.of("west", "central", "east");

  private final Reactor reactor = Reactor.start("test", new Clock(Clock.epochUs()), 0);

  @TempDir Path dir;

  @AfterEach
  void stop() {
    reactor.stop();
    reactor.ended().join();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.7, 1.5, 10})
  void threadsShareTheSessionsEvenlyWhateverTheSkew(double skew) throws IOException {
    double[] shares = threads(skew).stream().mapToDouble(Traffic::share).toArray();

    assertThat(shares).hasSize(THREADS);
    assertThat(Arrays.stream(shares).sum()).isCloseTo(1, within(1e-9));
    assertThat(Arrays.stream(shares).max().orElseThrow()).isLessThan(1.4 / THREADS);
  }

  @Test
  void threadsThatPlayOneDeviceNeverShareATerminalOrATask() throws IOException {
    var terminals = new ArrayList<Integer>();
    var tasks = new ArrayList<Integer>();
    for (Traffic traffic : threads(10)) {
      Device busiest =
          Stream.generate(() -> traffic.draw().device())
              .filter(device -> device.position == 0)
              .findFirst()
              .orElseThrow();
      int first = busiest.takeTerminal();
      terminals.add(busiest.takeTerminal());
      busiest.freeTerminal(first);
      assertThat(busiest.takeTerminal()).isEqualTo(first);
      terminals.add(first);
      tasks.addAll(List.of(busiest.nextTask(), busiest.nextTask()));
    }

    assertThat(terminals).doesNotHaveDuplicates();
    assertThat(tasks).doesNotHaveDuplicates();
  }

  @Test
  void thePartsOfOneRegionPlayItsShareOfTheSessionsAndNoOtherDevice() throws IOException {
    var central = new ArrayList<>(threads(0.7, DevicePart.parse("central:1/2")));
    central.addAll(threads(0.7, DevicePart.parse("central:2/2")));

    assertThat(central.stream().mapToDouble(Traffic::share).sum()).isCloseTo(0.33, within(1e-9));
    assertThat(central.stream().flatMap(it -> Stream.generate(it::draw).limit(100)))
        .allMatch(target -> target.device().region == 1);
    assertThat(central.stream().flatMap(it -> it.pulses().stream()))
        .singleElement()
        .matches(target -> target.device().region == 1);
  }

  private List<Traffic> threads(double skew) throws IOException {
    return threads(skew, DevicePart.ofAll(new Part(1, 1)));
  }

  private List<Traffic> threads(double skew, DevicePart devices) throws IOException {
    Path file = dir.resolve("workload.json");
    Files.writeString(
        file,
        Files.readString(Path.of("bench/peak.json"))
            .replace("\"device_skew\": 0.7", "\"device_skew\": " + skew)
            .replace("\"single_connect_share\": 0.2", "\"single_connect_share\": 0"));
    var plan =
        new Plan(WorkloadFile.read(file, 1, OptionalLong.empty()), lab(), new Part(1, 1), devices);
    var stage =
        new Stage(plan, reactor, new SplittableRandom(1), new Recorder(_ -> {}), 0, Level.NEWEST);
    return IntStream.range(0, THREADS)
        .mapToObj(thread -> new Traffic(stage, devices.part().slice(thread, THREADS)))
        .toList();
  }

  private static LabFile lab() {
    var devices = new ArrayList<LabFile.Device>();
    var regions = new ArrayList<LabFile.Region>();
    for (String region : REGIONS) {
      var server = new LabFile.Server(region, "https://127.0.0.1:1", "", "", "", "");
      regions.add(
          new LabFile.Region(region, new LabFile.Member("", ""), List.of(), List.of(server)));
      for (Profile profile : Profile.values()) {
        for (int i = 0; i < 500; i++) {
          devices.add(new LabFile.Device("d", "127.1.0.1", profile.label(), region, "key", null));
        }
      }
    }
    return new LabFile("", "", regions, List.of(), List.of(new LabFile.Job("j", "", "")), devices);
  }
}
