package latchkey.lab;

import java.nio.file.Files;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import latchkey.config.JsonFiles;
import latchkey.config.Topology;
import latchkey.lab.wan.Wan;
import org.jspecify.annotations.Nullable;

/**
 * What a lab runs. It is written before anything is launched, so that a lab that never came up can
 * be taken down too.
 *
 * @param guardPorts see {@link Ports}
 * @param owner the process with which the lab ends, if there is one
 * @param memberJava how the command of a member that is added later begins
 */
record Plan(
    Map<String, Launch> processes,
    List<Wan.Route> routes,
    long wanRoundTripMs,
    List<Integer> guardPorts,
    @Nullable Pid owner,
    List<String> memberJava) {

  /**
   * How to run one process.
   *
   * @param runDir what it keeps in memory-backed storage, which a reboot loses
   */
  record Launch(List<String> command, @Nullable String runDir) {}

  static Plan read(LabFolder folder) {
    if (!Files.exists(folder.plan())) {
      throw new IllegalArgumentException("there is no lab in " + folder.dir());
    }
    return JsonFiles.read(folder.plan(), Plan.class);
  }

  void write(LabFolder folder) {
    JsonFiles.write(folder.plan(), this);
  }

  /** With the topology's routes, and these processes and guards too. */
  Plan with(Topology topology, Map<String, Launch> added, List<Integer> guards) {
    var all = new LinkedHashMap<>(processes);
    all.putAll(added);
    return new Plan(
        all,
        LabTopology.routes(topology),
        wanRoundTripMs,
        Stream.concat(guardPorts.stream(), guards.stream()).toList(),
        owner,
        memberJava);
  }

  Launch launch(String id) {
    Launch launch = processes.get(id);
    if (launch == null) {
      throw new IllegalArgumentException("the lab has no process " + id);
    }
    return launch;
  }
}
