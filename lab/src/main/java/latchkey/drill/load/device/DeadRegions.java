package latchkey.drill.load.device;

import java.util.BitSet;
import java.util.List;
import latchkey.drill.history.Call;
import latchkey.drill.history.Clock;
import latchkey.drill.load.plan.Servers;
import latchkey.drill.load.plan.Stage;
import latchkey.drill.workload.Workload;

/** Which regions one thread's clients have found to answer nothing. */
final class DeadRegions {
  private final Stage stage;
  private final BitSet silentServers = new BitSet();
  private final long[] nextTryUs = new long[Workload.REGIONS];

  DeadRegions(Stage stage) {
    this.stage = stage;
  }

  void learn(List<Call> calls) {
    calls.forEach(call -> silentServers.set(call.server(), call.status() == 0));
  }

  boolean has(int region) {
    Servers servers = stage.plan().servers(region);
    return silentServers.nextClearBit(servers.first()) >= servers.first() + servers.count();
  }

  /** The same, but now and then one client looks whether the region is back. */
  boolean isPassedOver(int region) {
    if (!has(region) || stage.nowUs() >= nextTryUs[region]) {
      nextTryUs[region] = stage.nowUs() + Clock.SECOND;
      return false;
    }
    return true;
  }
}
