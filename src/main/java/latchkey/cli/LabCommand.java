package latchkey.cli;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import latchkey.lab.Lab;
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
  }
}
