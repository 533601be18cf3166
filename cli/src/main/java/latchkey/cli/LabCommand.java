package latchkey.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import latchkey.config.LabFile;
import latchkey.lab.Filler;
import latchkey.lab.FleetOptions;
import latchkey.lab.FleetSize;
import latchkey.lab.Isolation;
import latchkey.lab.Lab;
import latchkey.lab.LabOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code latchkey lab}: three regions on this machine, and the faults that can be done to them. */
@Command(
    description = "Run three regions on this machine, and break them.",
    synopsisSubcommandLabel = "COMMAND")
final class LabCommand {
  @Command(description = "Start a lab, and return once it serves. It runs until 'lab down'.")
  void up(@Mixin LabOptions options, @Mixin Output output) {
    Path dir = options.dir().orElseThrow(() -> new IllegalArgumentException("--dir is required"));
    report(Lab.upToStay(dir, options).file(), dir, output);
  }

  @Command(description = "Put a generated fleet into a running cluster, and write its lab.json.")
  void fill(
      @Parameters(paramLabel = "TOPOLOGY", description = "The file that init read.") Path topology,
      @Option(names = "--dir", required = true, paramLabel = "D", description = "Where init wrote.")
          Path dir,
      @Mixin FleetOptions fleet,
      @Mixin Output output)
      throws IOException {
    report(Filler.fill(topology, dir, fleet.over(FleetSize.DEFAULT), () -> {}), dir, output);
  }

  private static void report(LabFile lab, Path dir, Output output) {
    var text = new StringBuilder();
    for (LabFile.Server server : lab.servers()) {
      text.append(
          "%-18s %s  tacacs %s  radius %s%n"
              .formatted(server.id(), server.api(), server.tacacs(), server.radius()));
    }
    text.append("The console is at %s/%n".formatted(lab.servers().getFirst().api()));
    text.append(
        "Sign in with an engineer's name and password, and the code from: oathtool --totp -b TOTP_SECRET\n");
    text.append(
        "%d devices, %d engineers and %d jobs; their secrets are in %s"
            .formatted(
                lab.devices().size(), lab.engineers().size(), lab.jobs().size(), LabFile.in(dir)));
    output.report(lab, text.toString());
  }

  @Command(description = "Silently drop all traffic between a region and the others.")
  void cut(
      @Parameters(paramLabel = "REGION") String region,
      @Option(names = "--peer", paramLabel = "REGION", description = "Cut only the link to this.")
          @Nullable String peer,
      @Option(names = "--one-way", description = "With --peer: drop only what goes to the peer.")
          boolean oneWay,
      @Mixin Folder folder) {
    if (peer != null) {
      folder.open().cutLink(region, peer, oneWay);
    } else if (oneWay) {
      throw new IllegalArgumentException("--one-way needs --peer");
    } else {
      folder.open().cut(region);
    }
  }

  @Command(description = "Undo a cut.")
  void heal(
      @Parameters(paramLabel = "REGION") String region,
      @Option(names = "--peer", paramLabel = "REGION", description = "Heal the link to this.")
          @Nullable String peer,
      @Mixin Folder folder) {
    if (peer != null) {
      folder.open().healLink(region, peer);
    } else {
      folder.open().heal(region);
    }
  }

  @Command(description = "Add shards to a region, and return once its devices have moved.")
  void grow(
      @Parameters(paramLabel = "REGION") String region,
      @Option(
              names = "--shards",
              required = true,
              paramLabel = "N",
              description = "How many in all.")
          int shards,
      @Mixin Folder folder,
      @Mixin Output output)
      throws IOException, InterruptedException {
    folder.open().grow(region, shards, output::warn);
    output.report(Map.of("shards", shards), region + " has " + shards + " shards.");
  }

  @Command(description = "End processes with SIGKILL.")
  void kill(
      @Mixin Targets targets,
      @Option(names = "--reboot", description = "Also lose what a reboot loses.") boolean reboot) {
    targets.open().kill(targets.ids, reboot);
  }

  @Command(description = "Launch processes that are not running.")
  void start(@Mixin Targets targets) {
    targets.open().start(targets.ids);
  }

  @Command(description = "Freeze processes with SIGSTOP.")
  void pause(@Mixin Targets targets) {
    targets.open().pause(targets.ids);
  }

  @Command(description = "Wake paused processes.")
  void resume(@Mixin Targets targets) {
    targets.open().resume(targets.ids);
  }

  @Command(name = "slow-disk", description = "Make every sync of these processes slow.")
  void slowDisk(
      @Mixin Targets targets,
      @Option(
              names = "--sync-ms",
              required = true,
              paramLabel = "N",
              description = "What each sync takes; -1 hangs.")
          long syncMs) {
    targets.each((lab, id) -> lab.slowDisk(id, syncMs));
  }

  @Command(description = "Silently drop the traffic between these processes and some others.")
  void isolate(
      @Mixin Targets targets,
      @Option(
              names = "--from",
              required = true,
              paramLabel = "WHOM",
              description = "servers, peers or all.")
          String from,
      @Option(names = "--one-way", description = "Drop only what these processes send.")
          boolean oneWay) {
    var isolation = new Isolation(Isolation.From.named(from), oneWay);
    targets.each((lab, id) -> lab.isolate(id, isolation));
  }

  @Command(description = "Hold processes to a share of one CPU.")
  void starve(
      @Mixin Targets targets,
      @Option(
              names = "--cpu-share",
              required = true,
              paramLabel = "F",
              description = "Such as 0.05.")
          double cpuShare) {
    targets.each((lab, id) -> lab.starve(id, cpuShare));
  }

  @Command(description = "Undo slow-disk, isolate and starve.")
  void mend(@Mixin Targets targets) {
    targets.each(
        (lab, id) -> {
          lab.slowDisk(id, 0);
          lab.isolate(id, null);
          lab.endStarvation(id);
        });
  }

  @Command(description = "Stop every process. The lab's folder stays.")
  void down(@Mixin Folder folder) {
    folder.open().down();
  }

  static class Folder {
    @Option(names = "--dir", required = true, paramLabel = "D", description = "The lab's folder.")
    Path dir = Path.of("");

    Lab open() {
      return Lab.open(dir);
    }
  }

  static final class Targets extends Folder {
    @Parameters(arity = "1..*", paramLabel = "ID", description = "Such as west-server-0.")
    List<String> ids = new ArrayList<>();

    /** Does nothing if the lab lacks one of them. */
    void each(BiConsumer<Lab, String> action) {
      Lab lab = open();
      ids.forEach(lab::pid);
      ids.forEach(id -> action.accept(lab, id));
    }
  }
}
