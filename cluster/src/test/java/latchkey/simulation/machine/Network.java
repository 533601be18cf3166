package latchkey.simulation.machine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import latchkey.link.Identity;
import latchkey.model.layout.Layout;

/**
 * The machines, and the paths between them. Regions are numbered as in the layout.
 *
 * <p>A message that meets a cut is lost, or else waits and arrives after the heal, as one in a
 * socket's buffer does.
 */
public final class Network {
  private static final int MAX_MACHINES = 64;
  private static final long MAX_BUFFERED_MS = 20_000;

  /** A link keeps a silent connection for this long at least, and TCP loses nothing on it. */
  private static final long RETRANSMITTED_MS = 1000;

  private static final int BULK_BYTES = 16 << 10;
  private static final int WAN_BYTES_PER_MS = 10_000;
  private static final int LAN_BYTES_PER_MS = 100_000;

  /** One direction between two regions. */
  private static final class Path {
    int cuts;
    long extraMs;

    /** 0 for no limit. Small messages pass the large ones, as they do on their own lane. */
    int bulkBytesPerMs;

    long busyUntilMs;
    long shakesHandsUntilMs;
    final List<Runnable> buffered = new ArrayList<>();
  }

  private final Scheduler scheduler;
  private final long wanOneWayMs;
  private final Map<String, Machine> machines = new HashMap<>();
  private final Path[][] paths = new Path[Layout.REGIONS][Layout.REGIONS];
  private final long[][] lastOrderedArrivalMs = new long[MAX_MACHINES][MAX_MACHINES];
  private final List<Runnable> heldByIsolation = new ArrayList<>();
  private final long[] sentAbroad = new long[MAX_MACHINES];
  private final long[][] bytesSent = new long[MAX_MACHINES][MAX_MACHINES];
  private final RoundTrips roundTrips;
  private final Map<List<?>, Long> tunnelsOpenAtMs = new HashMap<>();
  private long tunnelOpeningMs;
  private long silentSinceMs;
  private Runnable onChange = () -> {};

  public Network(Scheduler scheduler, long wanRoundTripMs) {
    this.scheduler = scheduler;
    wanOneWayMs = wanRoundTripMs / 2;
    roundTrips = new RoundTrips(scheduler);
    for (Path[] from : paths) {
      for (int to = 0; to < from.length; to++) {
        from[to] = new Path();
      }
    }
  }

  public long wanRoundTripMs() {
    return 2 * wanOneWayMs;
  }

  public Scheduler scheduler() {
    return scheduler;
  }

  public Machine add(Identity identity, int region) {
    var machine = new Machine(this, identity, machines.size(), region);
    machines.put(identity.id(), machine);
    return machine;
  }

  /** Told whenever a path changes, and whenever a process wakes from a pause. */
  public void onChange(Runnable observer) {
    onChange = observer;
  }

  /** Cuts one direction. Cuts add up: each needs its own {@link #mend}. */
  public void cut(int from, int to) {
    paths[from][to].cuts++;
    changed();
  }

  public void mend(int from, int to) {
    Path path = paths[from][to];
    if (path.cuts > 0 && --path.cuts == 0) {
      path.buffered.forEach(Runnable::run);
      path.buffered.clear();
    }
    changed();
  }

  /** For this long, only the bytes of handshakes pass this way. */
  public void shakeHandsFor(int from, int to, long ms) {
    paths[from][to].shakesHandsUntilMs = scheduler.nowMs() + ms;
  }

  boolean isShakingHands(Machine from, Machine to) {
    Path path = paths[from.region][to.region];
    return path.cuts == 0 && scheduler.nowMs() < path.shakesHandsUntilMs;
  }

  /** What waits at a cut is lost, as it is with its sender's machine. */
  public void loseWhatWaits() {
    Arrays.stream(paths).flatMap(Arrays::stream).forEach(path -> path.buffered.clear());
  }

  public void setExtraDelay(int from, int to, long extraMs) {
    paths[from][to].extraMs = extraMs;
    changed();
  }

  public void setBulkRate(int from, int to, int bytesPerMs) {
    paths[from][to].bulkBytesPerMs = bytesPerMs;
  }

  /** How long the handshakes of each tunnel take, from its first use after this call. */
  public void setTunnelOpening(long ms) {
    tunnelOpeningMs = ms;
  }

  long msUntilOpen(List<?> tunnel) {
    return tunnelOpeningMs == 0
        ? 0
        : tunnelsOpenAtMs.computeIfAbsent(tunnel, _ -> scheduler.nowMs() + tunnelOpeningMs)
            - scheduler.nowMs();
  }

  /** Counts only while tunnels take time to open. */
  public long tunnelsOf(SimulatedProcess caller) {
    return tunnelsOpenAtMs.keySet().stream().filter(it -> it.getFirst().equals(caller)).count();
  }

  /** How many messages the machine has sent toward other regions, whether or not they arrived. */
  public long sentAbroadBy(Machine machine) {
    return sentAbroad[machine.number];
  }

  /** Those of calls and their replies. */
  public long bytesSent(Machine from, Machine to) {
    return bytesSent[from.number][to.number];
  }

  public boolean isOpen(int from, int to) {
    return paths[from][to].cuts == 0;
  }

  public boolean isSlow(int from, int to) {
    return paths[from][to].extraMs > 0;
  }

  /** Whether anything that left the region between these times could be answered by their end. */
  public boolean madeARoundTrip(int region, long fromMs, long toMs) {
    return roundTrips.anyWithin(region, fromMs, toMs);
  }

  /** Runs the message on the receiver's loop, after the sender's earlier ordered messages. */
  public void sendInOrder(Machine from, SimulatedProcess to, int bytes, Runnable message) {
    Machine target = to.machine();
    long[] lastMs = lastOrderedArrivalMs[from.number];
    lastMs[target.number] =
        Math.max(lastMs[target.number], scheduler.nowMs() + delayMs(from, target, bytes));
    carry(from, target, lastMs[target.number] - scheduler.nowMs(), () -> to.receive(message));
  }

  /** What another machine's isolation still stops is lost, or held again. */
  void rejoined() {
    heldByIsolation.forEach(Runnable::run);
    heldByIsolation.clear();
  }

  void changed() {
    onChange.run();
  }

  Machine machine(String id) {
    return machines.get(id);
  }

  /** Messages may pass each other, since a link may have dialled afresh between them. */
  void send(Machine from, Machine to, int bytes, Runnable arrival) {
    bytesSent[from.number][to.number] += bytes;
    carry(from, to, delayMs(from, to, bytes), arrival);
  }

  private void carry(Machine from, Machine to, long delayMs, Runnable message) {
    sentAbroad[from.number] += from.region == to.region ? 0 : 1;
    scheduler.note(from.number * (long) MAX_MACHINES + to.number);
    if (from.number != to.number && (from.isUnplugged() || to.isUnplugged())) {
      return;
    }
    if (isShakingHands(from, to)) {
      return;
    }
    if (from.isIsolatedFrom(to)) {
      silentSinceMs = heldByIsolation.isEmpty() ? scheduler.nowMs() : silentSinceMs;
      long lostAtMs =
          scheduler.oneIn(4)
              ? scheduler.nowMs() + MAX_BUFFERED_MS
              : silentSinceMs + RETRANSMITTED_MS;
      buffer(heldByIsolation, lostAtMs, 0, () -> carry(from, to, delayMs, message));
      return;
    }
    Runnable arrival =
        from.region == to.region ? message : roundTrips.track(from.region, to.region, message);
    Path path = paths[from.region][to.region];
    if (path.cuts == 0) {
      scheduler.after(delayMs, arrival);
    } else if (scheduler.oneIn(4)) {
      buffer(path.buffered, scheduler.nowMs() + MAX_BUFFERED_MS, delayMs, arrival);
    }
  }

  private void buffer(List<Runnable> buffered, long givenUpAtMs, long delayMs, Runnable arrival) {
    if (buffered.size() < 1000) {
      buffered.add(
          () -> {
            if (scheduler.nowMs() < givenUpAtMs) {
              scheduler.after(delayMs + scheduler.random().nextInt(500), arrival);
            }
          });
    }
  }

  private long delayMs(Machine from, Machine to, int bytes) {
    long lagMs = from.linkDelayMs(to) + to.linkDelayMs(from);
    if (from.region == to.region) {
      return lagMs + scheduler.random().nextInt(2) + bytes / LAN_BYTES_PER_MS;
    }
    Path path = paths[from.region][to.region];
    long pathMs = wanOneWayMs + path.extraMs;
    if (path.bulkBytesPerMs > 0 && bytes >= BULK_BYTES) {
      path.busyUntilMs =
          Math.max(path.busyUntilMs, scheduler.nowMs()) + bytes / path.bulkBytesPerMs;
      pathMs += path.busyUntilMs - scheduler.nowMs();
    }
    return lagMs + pathMs + scheduler.random().nextInt(5) + bytes / WAN_BYTES_PER_MS;
  }
}
