package latchkey.lab;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import latchkey.lab.wan.Wan;
import latchkey.runtime.Patience;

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
    var guards = new HashMap<Integer, ServerSocket>();
    Lab lab = Lab.open(folder.dir());
    try (var wan = new Wan(Duration.ofMillis(plan.wanRoundTripMs()))) {
      enforce(wan, folder, plan, guards);
    }
    lab.down();
    for (ServerSocket guard : guards.values()) {
      guard.close();
    }
  }

  /** Returns when the owner has gone. */
  private static void enforce(
      Wan wan, LabFolder folder, Plan first, Map<Integer, ServerSocket> guards) throws IOException {
    Plan plan = first;
    var routes = new HashSet<Wan.Route>();
    var board = new CutBoard(folder);
    var processes = new Processes(folder);
    var limits = new HashMap<String, Thread>();
    long enforced = -1;
    while (plan.owner() == null || !plan.owner().hasSurelyEnded()) {
      CutBoard.Wish wish;
      try {
        wish = board.wish();
      } catch (UncheckedIOException e) {
        // Out of descriptors, most likely. To end now would cut every region off.
        System.err.println("Cannot read the cuts: " + e.getMessage());
        Patience.sleep(Duration.ofSeconds(1));
        continue;
      }
      if (wish.number() != enforced) {
        plan = Plan.read(folder); // A lab that has grown posts its wish again.
        for (int port : plan.guardPorts()) {
          if (!guards.containsKey(port)) {
            guards.put(port, new ServerSocket(port, 1, InetAddress.getLoopbackAddress()));
          }
        }
        for (Wan.Route route : plan.routes()) {
          if (routes.add(route)) {
            wan.open(route);
          }
        }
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
