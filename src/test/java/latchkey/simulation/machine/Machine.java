package latchkey.simulation.machine;

import latchkey.link.Identity;

/** Where one process runs, again after each crash. */
public final class Machine {
  final Network network;
  final Scheduler scheduler;
  final int number;
  final int region;

  private final Identity identity;
  private SimulatedProcess process;
  private long clockErrorMs;
  private long slownessMs;
  private boolean unplugged;
  private boolean estranged;

  Machine(Network network, Identity identity, int number, int region) {
    this.network = network;
    scheduler = network.scheduler();
    this.identity = identity;
    this.number = number;
    this.region = region;
    process = new SimulatedProcess(this);
    process.kill();
  }

  public Identity identity() {
    return identity;
  }

  public String id() {
    return identity.id();
  }

  /** The latest process, which may be dead. */
  public SimulatedProcess process() {
    return process;
  }

  public SimulatedProcess startProcess() {
    process.kill();
    process = new SimulatedProcess(this);
    return process;
  }

  public void setClockError(long errorMs) {
    clockErrorMs = errorMs;
  }

  /** Each message, sync and turn of applying takes up to this much longer. */
  public void setSlowness(long mostMs) {
    slownessMs = mostMs;
  }

  /** While unplugged, it reaches no other machine. Its clients still reach it. */
  public void setUnplugged(boolean unplugged) {
    this.unplugged = unplugged;
  }

  /** While estranged, it loses its group's Raft messages, and no others. */
  public void setEstranged(boolean estranged) {
    this.estranged = estranged;
  }

  public boolean isEstranged() {
    return estranged;
  }

  public boolean isWellConnected() {
    return !unplugged && slownessMs == 0;
  }

  public boolean isHealthy() {
    return process.isRunning() && isWellConnected() && !estranged;
  }

  public long lagMs() {
    return slownessMs == 0 ? 0 : scheduler.random().nextLong(slownessMs);
  }

  boolean isUnplugged() {
    return unplugged;
  }

  long wallMs() {
    return scheduler.wallMs() + clockErrorMs;
  }
}
