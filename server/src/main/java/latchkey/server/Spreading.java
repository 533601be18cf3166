package latchkey.server;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import latchkey.model.Device;
import latchkey.runtime.Loop;

/**
 * Picks the devices that a new server sends on to their next one. When a region comes back they
 * gather on the first server that opens, and stay until it fails them. Any thread may call it.
 *
 * <p>A device may count that failure against the server for minutes. So only one with no fallback
 * is sent on, since it runs nothing without a yes, and only once.
 */
public final class Spreading {
  /** For so long after its ports open. Later, an uneven load is what the operator has chosen. */
  static final long LASTS_MS = 300_000;

  /** The busiest devices then go first, and the rest slowly enough for the witness to keep up. */
  static final int ONE_RECORD_IN = 16;

  private final Loop loop;
  private final BooleanSupplier portsOpen;
  private final Set<String> sentOn = ConcurrentHashMap.newKeySet();
  private final AtomicInteger records = new AtomicInteger();
  private long lastClosedMs;
  private volatile boolean crowded;

  Spreading(Loop loop, BooleanSupplier portsOpen) {
    this.loop = loop;
    this.portsOpen = portsOpen;
    lastClosedMs = loop.monotonicMs();
  }

  /** Whether a record should go unanswered, which it may only if it is a command's. */
  public boolean sendsOn(Device device, BooleanSupplier isCommand) {
    return crowded
        && device.noFallback()
        && records.incrementAndGet() % ONE_RECORD_IN == 0
        && isCommand.getAsBoolean()
        && sentOn.add(device.name());
  }

  /** Takes the witness's word on whether this server has more than its share, on the loop. */
  void heard(boolean overShare) {
    if (!portsOpen.getAsBoolean()) {
      lastClosedMs = loop.monotonicMs();
    }
    crowded = overShare && loop.monotonicMs() - lastClosedMs < LASTS_MS;
  }
}
