package latchkey.server;

import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.concurrent.CompletableFuture;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.runtime.Throttle;

/**
 * Takes devices' accounting records into the audit log, in such a way that they hold up nothing
 * more urgent (P14). Any thread may call it.
 */
public final class Intake {
  /** Commands that are this late need the CPU more than their records do. */
  private static final long SHED_FROM_MS = 1000;

  private static final int ORDINARY_CHARACTERS = 1024;
  private static final int LONG_CHARACTERS = 4096;
  private static final long PATIENCE_MS = 2500;

  private final Core core;

  /** Every login waits behind what the log has taken, so it takes about 1 MB of each at most. */
  private final Throttle longRecords;

  private final Throttle longestRecords;

  Intake(Core core) {
    this.core = core;
    longRecords = throttle(256, 4096);
    longestRecords = throttle(16, 512);
  }

  /** Whether records that count no shell should be turned away for now. */
  public boolean isShedding() {
    return core.pressure.ownMs() >= SHED_FROM_MS;
  }

  /** Completes once the record is kept. Long ones wait for their device's turn. */
  public CompletableFuture<Void> record(String device, String... fields) {
    int characters = 0;
    for (String field : fields) {
      characters += field.length();
    }
    if (characters <= ORDINARY_CHARACTERS) {
      return core.audit.record("account", fields);
    }
    Throttle throttle = characters <= LONG_CHARACTERS ? longRecords : longestRecords;
    return throttle
        .enter(device)
        .thenCompose(
            admitted ->
                admitted
                    ? core.audit.record("account", fields).whenComplete((_, _) -> throttle.leave())
                    : failedFuture(new Refused(Refusal.OVERLOADED)));
  }

  private Throttle throttle(int atOnce, int waiting) {
    var limits = new Throttle.Limits(atOnce, waiting, 0, PATIENCE_MS, PATIENCE_MS);
    return new Throttle(core.loop, limits, () -> 0);
  }
}
