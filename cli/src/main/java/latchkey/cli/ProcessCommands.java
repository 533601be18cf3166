package latchkey.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import latchkey.link.LogQueue;
import latchkey.link.Tls;
import latchkey.node.MemberNode;
import latchkey.node.ServerNode;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code latchkey directory}, {@code store} and {@code server}. Each runs until a signal. */
final class ProcessCommands {
  private ProcessCommands() {}

  abstract static class Run implements Callable<Integer> {
    @Option(
        names = "--config",
        required = true,
        paramLabel = "FILE",
        description = "The config.yaml that init wrote for this process.")
    Path config = Path.of("");

    abstract void run() throws IOException, InterruptedException;

    @Override
    public Integer call() throws IOException, InterruptedException {
      LogQueue.install();
      run();
      return 0;
    }
  }

  abstract static class RunMember extends Run {
    @Option(
        names = "--override-floor",
        paramLabel = "REASON",
        description =
            "Start even if no floor can be had. Saved changes may be lost, and spent tokens and codes revived. The reason is audited.")
    @Nullable String overrideReason;
  }

  @Command(description = "Run a directory member.")
  static final class Directory extends RunMember {
    @Override
    void run() throws IOException, InterruptedException {
      Tls.preload();
      MemberNode.runDirectory(config, overrideReason);
    }
  }

  @Command(description = "Run a store member.")
  static final class Store extends RunMember {
    @Override
    void run() throws IOException, InterruptedException {
      Tls.preload();
      MemberNode.runStore(config, overrideReason);
    }
  }

  @Command(description = "Run a server.")
  static final class Server extends Run {
    @Override
    void run() throws IOException, InterruptedException {
      ServerNode.run(config);
    }
  }
}
