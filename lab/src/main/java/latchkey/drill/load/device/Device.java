package latchkey.drill.load.device;

import static java.nio.charset.StandardCharsets.UTF_8;
import static latchkey.drill.history.Clock.SECOND;

import java.net.InetAddress;
import java.util.BitSet;
import java.util.random.RandomGenerator;
import latchkey.config.LabFile;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Clock;
import latchkey.drill.load.plan.Habits;
import latchkey.drill.load.plan.Part;
import latchkey.drill.load.plan.Servers;
import latchkey.drill.load.plan.Stage;
import latchkey.drill.workload.Workload;
import org.jspecify.annotations.Nullable;

/** One simulated device: its habits, its terminals and the server that it keeps to. */
final class Device {
  /** A device that has gone to another region tries its own again after this long. */
  private static final long DEAD_TIME_US = 30 * SECOND;

  final int position;
  final String name;
  final Profile profile;
  final int region;
  final InetAddress address;
  final byte[] key;
  final Servers servers;
  final long timeoutUs;
  final boolean singleConnect;
  final boolean sendsStops;
  final boolean noFallback;

  /** The connection that a single-connect device keeps. */
  @Nullable TacacsConnection connection;

  private final Part part;
  private final boolean spreads;
  private final BitSet busyTerminals = new BitSet();
  private final Stage stage;

  /** The server of another region that it lists after its own, or -1. */
  private final int abroad;

  private final int first;

  /** How long it keeps away from its first server, once that has failed it. */
  private final long keepsAwayUs;

  private int server;
  private int failures;
  private long movedAtUs;
  private int tasks;

  /** A busy device is played by several threads, of which this one has the given part. */
  Device(Stage stage, int position, Part part) {
    Workload workload = stage.plan().workload();
    Habits habits = Habits.of(workload, position);
    this.part = part;
    LabFile.Device facts = stage.plan().lab().devices().get(position);
    this.position = position;
    name = facts.name();
    noFallback = Boolean.TRUE.equals(facts.noFallback());
    profile = Profile.of(facts.platform());
    region = stage.plan().region(facts.region());
    address = InetAddress.ofLiteral(facts.address());
    key = facts.secret().getBytes(UTF_8);
    servers = stage.plan().servers(region);
    timeoutUs = habits.timeoutUs();
    spreads = habits.spreads();
    singleConnect = habits.singleConnect();
    sendsStops = habits.sendsStops();
    RandomGenerator random = habits.servers();
    first = stage.plan().firstServer(region, random);
    server = first;
    keepsAwayUs = workload.deadTimeS().map(Clock::micros).orElse(Long.MAX_VALUE);
    this.stage = stage;
    abroad =
        workload.standInShare() > 0
            ? stage.plan().firstServer(stage.plan().otherRegion(region, random), random)
            : -1;
  }

  /** With no verdict from any server, a device runs a command unless it has no fallback. */
  boolean runsOn(Answer answer) {
    return noFallback ? answer == Answer.YES : answer != Answer.NO;
  }

  int chooseServer(RandomGenerator random) {
    if (server == abroad && stage.nowUs() - movedAtUs > DEAD_TIME_US) {
      server = servers.any(random);
    } else if (server != first && server != abroad && stage.nowUs() - movedAtUs > keepsAwayUs) {
      server = first;
    }
    return spreads && server != abroad ? servers.any(random) : server;
  }

  /** The next to ask after this many have given no verdict, or -1 if it lists no more. */
  int serverAfter(int last, int tried) {
    if (tried >= servers.tries() + (abroad < 0 ? 0 : 1)) {
      return -1;
    }
    return last != abroad && (tried == servers.tries() || server == abroad)
        ? abroad
        : servers.after(last);
  }

  boolean keepsTo(int candidate) {
    return server == candidate;
  }

  /** Many exchanges fail at once, and the device moves on only for the first. */
  void moveOnFrom(int failed) {
    if (server == failed) {
      failures = stage.nowUs() - movedAtUs < DEAD_TIME_US && failed != abroad ? failures + 1 : 1;
      movedAtUs = stage.nowUs();
      server = abroad >= 0 && failures >= servers.tries() ? abroad : servers.after(failed);
    }
  }

  /** The lowest free number, so that ports are soon used again, as on a real device. */
  int takeTerminal() {
    int free = busyTerminals.nextClearBit(0);
    busyTerminals.set(free);
    return part.number() + free * part.count();
  }

  void freeTerminal(int terminal) {
    busyTerminals.clear((terminal - 1) / part.count());
  }

  int nextTask() {
    return part.number() + tasks++ * part.count();
  }
}
