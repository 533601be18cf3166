package latchkey.drill;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import latchkey.client.Client;
import latchkey.config.LabFile;
import latchkey.drill.faults.Faults;
import latchkey.drill.faults.Overloads;
import latchkey.drill.history.Clock;
import latchkey.drill.history.Entry;
import latchkey.drill.history.History;
import latchkey.drill.history.HistoryWriter;
import latchkey.drill.history.Usage;
import latchkey.drill.load.plan.Part;
import latchkey.drill.workload.Fault;
import latchkey.drill.workload.Workload;
import latchkey.lab.FleetSize;
import latchkey.lab.Folders;
import latchkey.lab.Keeper;
import latchkey.lab.Lab;
import latchkey.lab.LabOptions;

/**
 * A whole drill on this machine: a lab, load processes and faults.
 *
 * @param partArguments the main class and arguments that run a part of this workload
 * @param progress hears a line at each step
 */
public record LabDrill(
    Workload workload, LabOptions options, List<String> partArguments, Consumer<String> progress) {

  /** Keeps a process well inside 20,000 descriptors, even while a server is paused. */
  private static final double SESSIONS_PER_PROCESS = 1_000;

  private static final double HELD_CONNECTIONS_PER_PROCESS = 6_000;

  public static FleetSize fleetOf(Workload workload) {
    Workload.Fleet fleet = workload.fleet();
    return new FleetSize(fleet.devices(), fleet.engineers(), fleet.jobs(), workload.regionShare());
  }

  /** Returns once the lab is down. Its logs and the histories stay in the folder. */
  public History run(Path dir) throws IOException, InterruptedException {
    options.fleet(fleetOf(workload));
    progress.accept("Starting a lab in " + dir);
    try (Lab lab = Lab.up(dir, options);
        var load = new LoadProcesses()) {
      Path folder = dir.resolve("drill");
      Folders.delete(folder);
      Files.createDirectory(folder);
      progress.accept(
          "Signing in, and writing " + workload.fleet().standingMarks() + " standing marks");
      List<Actor> actors = actors(lab.file());
      var arguments = new ArrayList<>(partArguments);
      arguments.addAll(List.of("--cluster=" + LabFile.in(dir), "--source-addresses"));
      int parts = parts(lab.file());
      for (int number = 1; number <= parts; number++) {
        load.launch(arguments, new Part(number, parts), folder);
      }
      Clock clock = load.start();
      progress.accept(
          "Running %s for %.0f s with seed %d"
              .formatted(workload.name(), workload.durationS(), workload.seed()));
      long endUs = Clock.micros(workload.durationS());
      var acted = actors.stream().map(it -> Background.start(() -> it.run(clock, endUs))).toList();
      var observed = new ArrayList<>(observe(lab, load, clock, folder));
      acted.forEach(entry -> observed.add(entry.join()));

      History history = load.history();
      progress.accept("Searching the audit log");
      observed.add(AuditSearch.of(history, lab.file()));
      try (var writer = new HistoryWriter(folder.resolve("lab.history"), history.run())) {
        for (Entry entry : observed) {
          writer.add(entry);
        }
        writer.finish();
      }
      return history.with(observed);
    }
  }

  private List<Actor> actors(LabFile lab) throws IOException {
    var actors = new ArrayList<Actor>();
    for (Fault fault : workload.faults()) {
      switch (fault.action()) {
        case LOCK_HERE -> actors.add(new Intruder(lab, fault, actors.size()));
        case ON_CALL -> actors.add(new NightShift(lab, fault, actors.size()));
        case ROTATE_PASSWORD -> actors.add(new RotatingService(lab, fault, actors.size()));
        default -> {}
      }
    }
    actors.forEach(Actor::prepare);
    return actors;
  }

  private int parts(LabFile lab) {
    double forSessions = workload.peakSessionsPerS() / SESSIONS_PER_PROCESS;
    double forHeld =
        lab.devices().size() * workload.singleConnectShare() / HELD_CONNECTIONS_PER_PROCESS;
    return Math.max(1, (int) Math.ceil(Math.max(forSessions, forHeld)));
  }

  /** Causes the faults and meters the lab until the load ends. The first failure ends the wait. */
  private List<Entry> observe(Lab lab, LoadProcesses load, Clock clock, Path folder) {
    var faults = Background.start(new Faults(lab, workload, clock, folder.resolve("copies"))::run);
    long durationUs = Clock.micros(workload.durationS());
    List<CompletableFuture<Usage>> usages =
        meters(lab).map(meter -> Background.start(() -> meter.measure(clock, durationUs))).toList();
    var overloads = Background.start(() -> new Overloads(lab).measure(clock, durationUs));
    var all = new ArrayList<CompletableFuture<?>>(load.exits());
    all.add(faults);
    all.add(overloads);
    all.addAll(usages);
    var ended = CompletableFuture.allOf(all.toArray(CompletableFuture<?>[]::new));
    all.forEach(
        each ->
            each.whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    ended.completeExceptionally(failure);
                  }
                }));
    try {
      ended.join();
    } catch (CompletionException e) {
      throw Client.unwrap(e);
    }
    return Stream.<Entry>concat(
            Stream.concat(faults.join().stream(), overloads.join().stream()),
            usages.stream().map(CompletableFuture::join))
        .toList();
  }

  private static Stream<Meter> meters(Lab lab) {
    List<LabFile.Region> regions = lab.file().regions();
    return Stream.of(
        meter(lab, "server", lab.file().servers().stream().map(LabFile.Server::id)),
        new Meter(
            "store",
            () ->
                pids(
                    lab,
                    lab.file().regions().stream()
                        .flatMap(it -> it.stores().stream())
                        .map(LabFile.Member::id))),
        meter(lab, "directory", regions.stream().map(it -> it.directory().id())),
        meter(lab, "relay", Stream.of(Keeper.ID)));
  }

  private static Meter meter(Lab lab, String role, Stream<String> members) {
    List<String> ids = members.toList();
    return new Meter(role, () -> pids(lab, ids.stream()));
  }

  private static List<Long> pids(Lab lab, Stream<String> ids) {
    return ids.flatMap(id -> lab.pid(id).stream().boxed()).toList();
  }
}
