package latchkey.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectIteration;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectMethod;

import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import latchkey.simulation.world.World;
import latchkey.wire.Level;
import latchkey.wire.Tap;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;

/** Keeps each moment of some scenarios that is the first to hold a part of the newest level. */
final class MomentPicker {
  private static final int LARGEST_BYTES = 100_000;

  private final Path folder;
  private final Parts parts = new Parts();
  private final Set<String> kept = new HashSet<>();

  MomentPicker(Path folder) {
    this.folder = folder;
  }

  /** Takes a test in {@code latchkey.simulation}, as "Class#method". */
  void pickFrom(String scenario) throws IOException, ReflectiveOperationException {
    for (World world : worldsOf(scenario)) {
      List<Log> logs = Log.allIn(world);
      for (int at = 0; at < logs.size(); at++) {
        pickFrom(logs.get(at), Seat.of(world.groups().get(at).getFirst(), world));
      }
    }
  }

  /** Of a test with several seeds, it runs the first. */
  private static List<World> worldsOf(String scenario) throws ClassNotFoundException {
    List<String> names = List.of(scenario.split("#", 2));
    Class<?> tests = Release.THIS.type("simulation." + names.getFirst());
    Method test =
        Stream.of(tests.getDeclaredMethods())
            .filter(it -> it.getName().equals(names.getLast()))
            .findFirst()
            .orElseThrow(() -> new AssertionError("there is no " + scenario));
    var whole = selectMethod(tests, test);
    var request =
        LauncherDiscoveryRequestBuilder.request()
            .selectors(test.getParameterCount() == 0 ? whole : selectIteration(whole, 0))
            .build();
    var worlds = new ArrayList<World>();
    var results = new SummaryGeneratingListener();
    ScopedValue.where(World.MADE, worlds)
        .run(() -> LauncherFactory.create().execute(request, results));
    assertThat(results.getSummary().getFailures())
        .as(scenario)
        .map(it -> it.getException())
        .isEmpty();
    return worlds;
  }

  /** To save time, it reads a snapshot only if commands have changed its size. */
  private void pickFrom(Log log, Seat seat) throws IOException, ReflectiveOperationException {
    Replay replay = seat.start();
    int lastSize = 0;
    for (int at = 0; at < log.entries().size() && lastSize <= LARGEST_BYTES; at++) {
      Log.Entry entry = log.entries().get(at);
      int known = parts.held().size();
      List<String> answers = Tap.during(() -> replay.apply(entry, Level.NEWEST), parts::note);
      if (answers.isEmpty()) {
        continue;
      }
      byte[] after = replay.snapshot();
      if (after.length != lastSize) {
        Tap.during(() -> seat.startFrom(after), parts::note);
        lastSize = after.length;
      }
      List<String> fresh = parts.held().size() > known ? takeFreshParts() : List.of();
      if (!fresh.isEmpty()) {
        byte[] before = snapshotAfter(log.entries().subList(0, at), seat);
        new Moment(seat, before, entry, answers, after)
            .write(folder.resolve(fresh.getFirst() + ".gz"));
      }
    }
  }

  private List<String> takeFreshParts() {
    return parts.addedBy(Level.NEWEST).stream()
        .filter(part -> parts.held().contains(part) && kept.add(part))
        .toList();
  }

  private static byte[] snapshotAfter(List<Log.Entry> entries, Seat seat)
      throws ReflectiveOperationException {
    Replay replay = seat.start();
    for (Log.Entry entry : entries) {
      replay.apply(entry, Level.NEWEST);
    }
    return replay.snapshot();
  }
}
