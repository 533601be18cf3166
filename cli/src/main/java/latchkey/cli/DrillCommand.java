package latchkey.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import latchkey.config.LabFile;
import latchkey.drill.AuditSearch;
import latchkey.drill.LabDrill;
import latchkey.drill.PartRun;
import latchkey.drill.faults.FaultLog;
import latchkey.drill.history.Clock;
import latchkey.drill.history.History;
import latchkey.drill.load.plan.DevicePart;
import latchkey.drill.load.plan.Part;
import latchkey.drill.load.plan.Plan;
import latchkey.drill.report.Report;
import latchkey.drill.workload.Workload;
import latchkey.drill.workload.WorkloadFile;
import latchkey.lab.Folders;
import latchkey.lab.LabOptions;
import latchkey.model.Settings;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code latchkey drill}: a workload in a lab, one part of a load, or the check of histories. */
@Command(
    description = "Run a workload and its faults, and check every answer.",
    footer = {
      "",
      "Exits 0 if the run passed, 1 if it failed, and 2 if its own load was too late to judge."
    })
final class DrillCommand implements Callable<Integer> {
  private static final int BROKEN_PROMISE = 1;
  private static final int LOAD_TOO_LATE = 2;

  @Parameters(arity = "0..1", paramLabel = "WORKLOAD.json", description = "The load and faults.")
  private @Nullable Path workloadFile;

  @Option(
      names = "--scale",
      paramLabel = "F",
      description = "Multiply rates, fleet and mark counts.")
  private double scale = 1;

  @Option(names = "--seed", paramLabel = "N", description = "In place of the workload's seed.")
  private @Nullable Long seed;

  @Option(
      names = "--report",
      paramLabel = "FILE",
      description = "The JSON report, with an HTML page beside it (default drill-report.json).")
  private Path reportFile = Path.of("drill-report.json");

  @Option(names = "--json", description = "Print the JSON report instead of a summary.")
  private boolean json;

  @Mixin private LabOptions lab = new LabOptions();

  @ArgGroup(exclusive = false, heading = "%nTo send load to a cluster that is already running:%n")
  private @Nullable Load load;

  @ArgGroup(exclusive = false, heading = "%nTo check what such load recorded:%n")
  private @Nullable Check check;

  static final class Load {
    @Option(
        names = "--cluster",
        required = true,
        paramLabel = "LAB.json",
        description = "Its addresses and fleet.")
    Path cluster = Path.of("");

    @Option(
        names = "--history",
        required = true,
        paramLabel = "FILE",
        description = "Where to record.")
    Path history = Path.of("");

    @Option(
        names = "--part",
        paramLabel = "I/N",
        description = "Be one of N load processes (default 1/1).")
    String part = "1/1";

    @Option(
        names = "--play",
        paramLabel = "REGION:I/N",
        description = "Play only this part of one region's devices.")
    @Nullable String devices;

    @Option(
        names = "--start-at",
        paramLabel = "SECONDS",
        description =
            "The Unix time at which all parts start. Without it, print 'ready' once prepared, read"
                + " the time from standard input, and run only while that stays open.")
    @Nullable Double startAt;

    @Option(
        names = "--source-addresses",
        description = "Send from each device's own address instead of naming it by PROXY v2.")
    boolean sourceAddresses;
  }

  static final class Check {
    @Option(
        names = "--check",
        required = true,
        arity = "1..*",
        paramLabel = "HISTORY",
        description = "Every part's history.")
    List<Path> histories = new ArrayList<>();

    @Option(names = "--faults", paramLabel = "FILE", description = "When the faults happened.")
    @Nullable Path faults;

    @Option(
        names = "--search-audit",
        paramLabel = "LAB.json",
        description = "Also search this cluster's audit log for what it acknowledged (P13).")
    @Nullable Path cluster;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (load != null && check != null) {
      throw new IllegalArgumentException("--cluster and --check are separate steps");
    }
    Path reportFolder = reportFile.toAbsolutePath().getParent();
    if (reportFolder == null || !Files.isDirectory(reportFolder) || Files.isDirectory(reportFile)) {
      throw new IllegalArgumentException("--report must name a file in a folder that exists");
    }
    if (check != null) {
      History history = History.open(check.histories);
      if (check.cluster != null) {
        history = history.with(List.of(AuditSearch.of(history, LabFile.read(check.cluster))));
      }
      long startEpochUs = history.run().startEpochUs();
      return report(
          check.faults == null ? history : history.with(FaultLog.read(check.faults, startEpochUs)));
    }
    if (workloadFile == null) {
      throw new IllegalArgumentException("name a workload file; see latchkey drill --help");
    }
    Workload workload =
        WorkloadFile.read(
            workloadFile, scale, seed == null ? OptionalLong.empty() : OptionalLong.of(seed));
    Settings settings = Settings.parse(lab.settings());
    if (load == null) {
      return drillInLab(workload, workloadFile);
    }
    Part part = Part.parse(load.part);
    var devices = load.devices == null ? DevicePart.ofAll(part) : DevicePart.parse(load.devices);
    var plan = new Plan(workload, LabFile.read(load.cluster), part, devices);
    new PartRun(plan, settings, !load.sourceAddresses)
        .run(
            load.startAt == null
                ? OptionalLong.empty()
                : OptionalLong.of(Clock.micros(load.startAt)),
            load.history);
    return 0;
  }

  /** A folder that the drill made for itself stays only if there is something to look into. */
  private int drillInLab(Workload workload, Path file) throws IOException, InterruptedException {
    var partArguments =
        new ArrayList<>(
            List.of(
                Main.class.getName(),
                "drill",
                file.toAbsolutePath().toString(),
                "--scale=" + scale,
                "--seed=" + workload.seed()));
    lab.settings().forEach((key, value) -> partArguments.add("--set=" + key + "=" + value));
    Path dir =
        lab.dir().isPresent() ? lab.dir().get() : Files.createTempDirectory("latchkey-drill");
    int status = report(new LabDrill(workload, lab, partArguments, System.err::println).run(dir));
    if (status == 0 && lab.dir().isEmpty()) {
      Folders.delete(dir);
    } else {
      System.err.println("The logs and histories are in " + dir);
    }
    return status;
  }

  private int report(History history) throws IOException {
    System.err.println("Checking the history");
    Report report = Report.of(history);
    report.write(reportFile);
    System.out.println(json ? report.json() : report.summary());
    return switch (report.verdict().result()) {
      case PASSED -> 0;
      case FAILED -> BROKEN_PROMISE;
      case UNJUDGED -> LOAD_TOO_LATE;
    };
  }
}
