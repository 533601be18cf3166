package latchkey.lab;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import latchkey.config.Topology;
import latchkey.lab.wan.Wan;
import latchkey.link.Identity;
import latchkey.node.MemberNode;
import latchkey.node.ServerNode;

/** A lab whose processes, but for one server, are threads of this JVM. It takes no faults. */
public final class OneJvmLab {
  private OneJvmLab() {}

  /** Returns once it serves. */
  public static Lab up(Path dir, LabOptions options, RecordedServer apart) throws IOException {
    var folder = new LabFolder(dir);
    try (var ports = new Ports()) {
      Planner.prepare(folder, options, ports, null);
      var wan = new Wan(Duration.ZERO);
      for (Wan.Route route : Plan.read(folder).routes()) {
        wan.open(route);
      }
      for (Identity process : Topology.read(folder.topology()).processes()) {
        if (process.id().equals(apart.id())) {
          apart.start();
        } else {
          Thread.ofPlatform()
              .daemon()
              .start(() -> run(process, folder.cluster().config(process.id())));
        }
      }
      Filler.fill(folder.topology(), folder.dir(), options.fleetSize(), () -> {});
      return Lab.open(dir);
    }
  }

  private static void run(Identity process, Path config) {
    try {
      switch (process.kind()) {
        case DIRECTORY -> MemberNode.runDirectory(config, null);
        case STORE -> MemberNode.runStore(config, null);
        case SERVER -> ServerNode.run(config);
      }
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException(process.id() + " did not start", e);
    }
  }
}
