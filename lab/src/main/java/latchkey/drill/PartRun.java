package latchkey.drill;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Writer;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import latchkey.drill.history.Clock;
import latchkey.drill.history.HistoryWriter;
import latchkey.drill.load.LoadProcess;
import latchkey.drill.load.plan.Plan;
import latchkey.linux.Priority;
import latchkey.model.Settings;

/**
 * This process as one part of a drill's load.
 *
 * @param proxied whether devices are named by PROXY v2 and NAS-IP-Address, not by source address
 */
public record PartRun(Plan plan, Settings settings, boolean proxied) {
  /** Asked once the part is prepared. */
  private interface Start {
    long epochUs() throws IOException;
  }

  /** Time for a part to lay out its devices. */
  static final long LAYOUT_US = 3 * Clock.SECOND;

  /** What a part prints when it is prepared and waits to be told the start time. */
  static final String READY = "ready";

  /**
   * With forty exchanges each, this many keep a thread half busy on a slow or a full machine. An
   * exchange with another machine costs about twice as much.
   */
  private static final double SESSIONS_PER_THREAD = 170;

  /** What one part takes at most. */
  private static final double BUSY_CPUS = 4;

  /** Without a start time, it prints {@code ready} once prepared and reads one from its input. */
  public void run(OptionalLong startEpochUs, Path historyFile)
      throws IOException, InterruptedException {
    run(
        () -> {
          // Mints are timed on the HTTPS threads, and the JVM's own threads can hold up all others.
          Priority.raiseProcess();
          return startEpochUs.isPresent() ? startEpochUs.getAsLong() : askForStart();
        },
        historyFile);
  }

  /** For the only part of a load, which need wait for no other. */
  public void runAtOnce(Path historyFile) throws IOException, InterruptedException {
    run(() -> Clock.epochUs() + LAYOUT_US, historyFile);
  }

  private void run(Start start, Path historyFile) throws IOException, InterruptedException {
    try (var load = new LoadProcess(plan)) {
      load.prepare();
      var clock = new Clock(start.epochUs());
      try (var history = new HistoryWriter(historyFile, plan.run(settings, clock.zeroEpochUs()))) {
        var meter = new Meter("load", () -> List.of(ProcessHandle.current().pid()));
        var usage = Background.start(() -> meter.measure(clock, plan.durationUs()));
        load.run(clock, threads(), proxied, history);
        history.add(usage.join());
        history.finish();
      }
    }
  }

  private int threads() {
    double sessions = plan.workload().peakSessionsPerS() * plan.sessionShare();
    double perThread = proxied ? SESSIONS_PER_THREAD / 2 : SESSIONS_PER_THREAD;
    int cores = Runtime.getRuntime().availableProcessors();
    return Math.clamp((long) Math.ceil(sessions / perThread), 1, cores);
  }

  /** The end of the input then ends this process, so that it cannot outlive whoever started it. */
  private static long askForStart() throws IOException {
    Priority.raiseOwnSession(BUSY_CPUS);
    System.out.println(READY);
    var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    String line = input.readLine();
    if (line == null || !line.matches("[0-9]{1,10}(\\.[0-9]+)?")) {
      throw new IllegalArgumentException("expected the start time, in Unix seconds, as input");
    }
    Background.start(() -> input.transferTo(Writer.nullWriter())).thenRun(() -> System.exit(1));
    return Clock.micros(Double.parseDouble(line));
  }
}
