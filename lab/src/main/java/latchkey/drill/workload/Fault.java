package latchkey.drill.workload;

import java.util.Optional;
import latchkey.wire.Since;

/**
 * One fault of a workload. Keys that its action does not take hold their defaults.
 *
 * @param peer the other end of a cut link, the region that a drain goes to, or -1
 * @param lengthS how long until it is undone, which may be infinite
 * @param count the marks of a flood, the devices of an import, the CPUs of pinned servers, or the
 *     shards that a region grows to
 * @param syncMs what each sync of a slow disk takes, or -1 if they hang
 */
public record Fault(
    double atS,
    Action action,
    int region,
    double lengthS,
    int peer,
    boolean oneWay,
    Role role,
    Which which,
    boolean reboot,
    double deleteShare,
    double replayShare,
    int count,
    long syncMs,
    Optional<Side> from,
    double cpuShare) {

  /** What a fault does. */
  public enum Action {
    CUT_REGION,
    CUT_LINK,
    KILL,
    PAUSE,
    WIPE,
    ROLLBACK,
    RESTART_STORM,
    MARK_FLOOD,
    /** A kill that closes no connection. In a lab it hits a whole region. */
    POWER_LOSS,
    SLOW_DISK,
    ISOLATE,
    STARVE,
    DESTROY,
    /** A region's servers may use only a few CPUs. That excuses nothing by itself. */
    @Since(3)
    PIN,
    /** A region had no CPU to spare. A lab's drill measures this, and a fault log may name it. */
    @Since(3)
    OVERLOAD,
    /** A region gains shards. That excuses nothing. */
    @Since(3)
    GROW,
    /** A job of the drill's own is locked in the region alone. That excuses nothing. */
    @Since(3)
    LOCK_HERE,
    /** A region's devices move to the peer, and back. That excuses nothing. */
    @Since(5)
    DRAIN,
    /** A region is called lost, which ends its logins, and is undrained later. */
    @Since(5)
    DRAIN_LOST,
    /** One change adds many new devices to a region. That excuses nothing. */
    @Since(7)
    IMPORT,
    /**
     * Two engineers of the drill's own use emergency access in the region. That excuses nothing.
     */
    @Since(7)
    ON_CALL,
    /** A service of the drill's own has its password rotated and revoked. That excuses nothing. */
    @Since(7)
    ROTATE_PASSWORD;

    public boolean isADrain() {
      return this == DRAIN || this == DRAIN_LOST;
    }
  }

  /** Whom an isolated process loses. */
  public enum Side {
    SERVERS,
    PEERS,
    ALL
  }

  /** The kind of process that a fault hits. */
  public enum Role {
    SERVER,
    STORE,
    DIRECTORY
  }

  /** Which process of its kind a fault hits. */
  public enum Which {
    LEADER,
    FOLLOWER,
    ANY
  }
}
