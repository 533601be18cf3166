package latchkey.lab;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import latchkey.linux.OtherProcess;

/**
 * Holds a process to a share of one CPU without root. Like the kernel's own limit, it gives the
 * process a quota for each tenth of a second, and stops it once that is used up.
 */
final class CpuLimit {
  private static final long PERIOD_NANOS = Duration.ofMillis(100).toNanos();
  private static final long LOOK_NANOS = Duration.ofMillis(1).toNanos();

  private final Pid pid;
  private final Handicaps handicaps;
  private final OtherProcess process;

  CpuLimit(Pid pid, Handicaps handicaps) {
    this.pid = pid;
    this.handicaps = handicaps;
    process = new OtherProcess(pid.number());
  }

  /** Returns when the limit has been lifted, or the process has ended. */
  void enforce() {
    long allowedNanos = usedNanos();
    while (handicaps.cpuShare() > 0 && pid.running()) {
      long endNanos = System.nanoTime() + PERIOD_NANOS;
      // An overrun is paid back, and what was not used is lost.
      allowedNanos =
          Math.min(allowedNanos, usedNanos()) + (long) (handicaps.cpuShare() * PERIOD_NANOS);
      if (usedNanos() < allowedNanos) {
        wake();
      }
      while (usedNanos() < allowedNanos && System.nanoTime() < endNanos) {
        LockSupport.parkNanos(LOOK_NANOS);
      }
      if (usedNanos() >= allowedNanos && pid.running()) {
        process.stop();
      }
      LockSupport.parkNanos(endNanos - System.nanoTime());
    }
    wake();
  }

  /** A pause outranks the limit, even one that begins just now. */
  private void wake() {
    if (!handicaps.isPaused() && pid.running() && process.wake() && handicaps.isPaused()) {
      process.stop();
    }
  }

  private long usedNanos() {
    return process.cpuNanos().orElse(0);
  }
}
