package latchkey.simulation.check;

import static latchkey.simulation.Invariant.P6_NO_LEASE_WITHOUT_THE_DUE_MARKS;
import static latchkey.simulation.Invariant.P7_NOTHING_IS_SERVED_PAST_THE_CEILING;
import static latchkey.simulation.Invariant.P9_NO_RESTART_LIFTS_A_MARK;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import latchkey.model.Standing;
import latchkey.model.layout.Layout;
import latchkey.server.Broker;
import latchkey.simulation.Tally;
import latchkey.simulation.world.Region;
import latchkey.simulation.world.Server;
import latchkey.simulation.world.World;

/** Looks at each server after each of its steps, whether or not a client is asking it anything. */
final class ServerWatch {
  /** One run of one server. */
  private static final class Watched {
    final Timeline current = new Timeline();
    long run;
    long index;

    /** What its region had enforced when it started, if that is more than its snapshots held. */
    long owedIndex;
  }

  private final World world;
  private final Truth truth;
  private final Tally tally;
  private final LocalLockCheck localLocks;
  private final Map<Server, Watched> watched = new HashMap<>();
  private final long[] dueIndex = new long[Layout.REGIONS];
  private final long[] enforcedIndex = new long[Layout.REGIONS];

  ServerWatch(World world, Truth truth, LocalLockCheck localLocks) {
    this.localLocks = localLocks;
    this.world = world;
    this.truth = truth;
    tally = world.tally();
    for (Server server : world.servers()) {
      watched.put(server, new Watched());
      server.afterEachStep(this::look);
    }
  }

  /** Paused servers too: what one would say now is what it says when it wakes. */
  void sample() {
    long nowMs = world.scheduler().nowMs();
    for (Region region : Region.ALL) {
      dueIndex[region.number()] = truth.dueIndex(region, nowMs, nowMs);
    }
    for (Server server : world.servers()) {
      if (!server.process().isDead()) {
        look(server);
      } else {
        current(server).set(nowMs, false);
      }
    }
  }

  /** When the server has said that it is current. */
  Timeline current(Server server) {
    return watched.get(server).current;
  }

  private void look(Server server) {
    localLocks.look(server);

    Broker.Status status = server.status();
    boolean serves = status.standing().serves();
    int region = server.region().number();
    long nowMs = world.scheduler().nowMs();
    Supplier<String> state = () -> "%s is %s at %d ms".formatted(server, status, nowMs);
    if (server.knownIndex() < dueIndex[region]) {
      tally.check(
          P6_NO_LEASE_WITHOUT_THE_DUE_MARKS,
          !serves,
          () -> state.get() + ", with index " + dueIndex[region] + " due");
    }
    if (truth.of(server.region()).pastCeiling.heldThroughout(nowMs, nowMs)) {
      tally.check(P7_NOTHING_IS_SERVED_PAST_THE_CEILING, !serves, state);
    }
    Watched known = watched.get(server);
    known.current.set(nowMs, status.standing() == Standing.CURRENT);
    if (known.run != server.runs()) {
      known.run = server.runs();
      known.owedIndex = status.markIndex() < enforcedIndex[region] ? enforcedIndex[region] : 0;
    }
    if (serves && known.owedIndex > 0) {
      tally.check(
          P9_NO_RESTART_LIFTS_A_MARK,
          server.knownIndex() >= known.owedIndex,
          () -> state.get() + ", though its region had enforced index " + known.owedIndex);
      known.owedIndex = 0;
    }
    if (serves) {
      enforcedIndex[region] = Math.max(enforcedIndex[region], status.markIndex());
    }
    if (known.index != status.markIndex()) {
      known.index = status.markIndex();
      world.history().changes.forEach(change -> ChangeCheck.inView(change, server, tally));
    }
  }
}
