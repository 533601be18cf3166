package latchkey.linux;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The share of the CPUs that one of hundreds of servers on a machine asks for.
 *
 * <p>With equal shares, a store member that works for all of them gets as little as each one does,
 * and so does a server that answers a whole region. So a server asks for half an idle server's
 * share while it starts, and then in proportion to its commands, up to an ordinary process's share.
 * That matters only while CPUs are short.
 */
public final class CrowdShare {
  public static final long PERIOD_MS = 500;

  // Nice values. Each step is a fifth less. A member's share is divided among its many busy
  // threads, and each of those must still outweigh a whole late server.
  private static final int STARTING = 16;
  private static final int IDLE = 13;
  private static final int ORDINARY = 0;

  /** A start that has taken this long asks for more and more, so that it ends. */
  private static final long PATIENT_MS = 25_000;

  private static final long MS_PER_STEP = 2000;

  /** Up to this many commands a second cost less than a server's own upkeep. */
  private static final double IDLE_PER_S = 40;

  /** A new server's code is not compiled yet, so it begins as if it had this many. */
  private static final double COLD_PER_S = 100;

  /** One that runs this late needs more than its commands show, as if it had so many. */
  private static final long LATE_MS = 100;

  private static final double LATE_PER_S = 100;

  private static final double KEPT_PER_PERIOD = 0.93;

  /** Linux takes only ten changes a second from all the processes that have no rights. */
  private static final int LEAST_CHANGE = 3;

  private final IntPredicate setNice;
  private int nice = ORDINARY;
  private double peakPerS = COLD_PER_S;
  private @Nullable LongSupplier commands;
  private long counted;
  private long periods;
  private long tickedAtMs = Long.MAX_VALUE;

  CrowdShare(IntPredicate setNice) {
    this.setNice = setNice;
    ask(STARTING);
  }

  /**
   * Runs a server's command as the launcher does, with a starting server's share from the first.
   * Hundreds of JVMs that booted with whole shares would starve the members for seconds.
   */
  public static List<String> launching(List<String> command) {
    String script = "echo " + STARTING + " 2>/dev/null >/proc/self/autogroup; exec \"$@\"";
    return Stream.concat(Stream.of("sh", "-c", script, "sh"), command.stream()).toList();
  }

  /** For a server that is starting. It does nothing unless the process has a session to itself. */
  public static CrowdShare ofThisProcess() {
    return new CrowdShare(Priority.ownsItsSession(STARTING) ? Priority::setSessionNice : _ -> true);
  }

  /** Call it just before the ports open. {@code commands} counts those answered so far. */
  public synchronized void serve(LongSupplier commands) {
    this.commands = commands;
    counted = commands.getAsLong();
    settleOn(forCommands(counted));
  }

  /** Call it once in each period, on a thread whose lateness shows a lack of CPU. */
  public synchronized void tick(long nowMs) {
    if (nowMs - tickedAtMs > PERIOD_MS + LATE_MS) {
      peakPerS = Math.max(peakPerS, LATE_PER_S);
    }
    tickedAtMs = nowMs;
    settleOn(commands == null ? whileStarting() : forCommands(commands.getAsLong()));
  }

  private void settleOn(int wanted) {
    if (Math.abs(wanted - nice) >= LEAST_CHANGE) {
      ask(wanted);
    }
  }

  private int whileStarting() {
    long lateMs = Math.max(0, ++periods * PERIOD_MS - PATIENT_MS);
    return (int) Math.max(ORDINARY, STARTING - lateMs / MS_PER_STEP);
  }

  private int forCommands(long total) {
    peakPerS = Math.max((total - counted) * 1000.0 / PERIOD_MS, KEPT_PER_PERIOD * peakPerS);
    counted = total;
    return Math.max(ORDINARY, IDLE - Priority.stepsFor(Math.max(1, peakPerS / IDLE_PER_S)));
  }

  private void ask(int wanted) {
    if (setNice.test(wanted)) {
      nice = wanted;
    }
  }
}
