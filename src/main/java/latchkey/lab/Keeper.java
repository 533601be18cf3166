package latchkey.lab;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import latchkey.lab.wan.Wan;

/**
 * The one process of a lab that is no part of the cluster. It relays traffic between the regions,
 * starves processes of CPU, holds the lab's claim on its ports, and takes the lab down if the lab's
 * owner dies.
 */
public final class Keeper {
  public static final String ID = "keeper";

  private static final Duration POLL_PERIOD = Duration.ofMillis(20);

  private Keeper() {}

  public static void main(String[] args) throws IOException {
    var folder = new LabFolder(Path.of(args[0]));
    Plan plan = Plan.read(folder);
    var guards = new ArrayList<ServerSocket>();
    for (int port : plan.guardPorts()) {
      guards.add(new ServerSocket(port, 1, InetAddress.getLoopbackAddress()));
    }
    Lab lab = Lab.open(folder.dir());
    try (var wan = new Wan(Duration.ofMillis(plan.wanRoundTripMs()))) {
      for (Wan.Route route : plan.routes()) {
        wan.open(route);
      }
      enforce(wan, folder, plan);
    }
    lab.down();
    for (ServerSocket guard : guards) {
      guard.close();
    }
  }

  /** Returns when the owner has gone. */
  private static void enforce(Wan wan, LabFolder folder, Plan plan) {
    var board = new CutBoard(folder);
    var processes = new Processes(folder);
    var limits = new HashMap<String, Thread>();
    long enforced = -1;
    while (plan.owner() == null || plan.owner().running()) {
      CutBoard.Wish wish = board.wish();
      if (wish.number() != enforced) {
        wan.enforce(wish.cuts());
        board.confirm(wish);
        enforced = wish.number();
      }
      plan.processes().keySet().forEach(id -> limitCpu(id, processes, limits));
      Patience.sleep(POLL_PERIOD);
    }
  }

  private static void limitCpu(String id, Processes processes, Map<String, Thread> limits) {
    Handicaps handicaps = processes.handicaps(id);
    Thread running = limits.get(id);
    if (handicaps.cpuShare() > 0 && (running == null || !running.isAlive())) {
      processes
          .pid(id)
          .map(pid -> new CpuLimit(pid, handicaps))
          .ifPresent(limit -> limits.put(id, Thread.ofPlatform().daemon().start(limit::enforce)));
    }
  }
}
