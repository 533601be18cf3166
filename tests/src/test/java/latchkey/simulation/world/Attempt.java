package latchkey.simulation.world;

import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import latchkey.model.Prefix;
import latchkey.simulation.machine.Scheduler;

/** One request to one server, and what came of it. Times are true ones. */
public final class Attempt<T> {
  private static final long AWAIT_LIMIT_MS = 60_000;

  private final Server server;
  private final Scheduler scheduler;
  private final List<Runnable> waiting = new ArrayList<>(1);
  private final long sentMs;
  private long beganMs;
  private long endedMs = Long.MAX_VALUE;
  private long markIndex = -1;
  private long endIndex = -1;
  private Outcome outcome = Outcome.NO_ANSWER;
  private T value;
  private Prefix source;

  Attempt(Server server) {
    this.server = server;
    scheduler = server.world.scheduler();
    sentMs = scheduler.nowMs();
    beganMs = sentMs;
  }

  public Server server() {
    return server;
  }

  /** The address from which a box asked. Null for any other request. */
  public Prefix source() {
    return source;
  }

  public long sentMs() {
    return sentMs;
  }

  /** When the server took it up. */
  public long beganMs() {
    return beganMs;
  }

  public long endedMs() {
    return endedMs;
  }

  /** The server's, when it took the request up. */
  public long markIndex() {
    return markIndex;
  }

  /** The server's, when it answered. */
  public long endIndex() {
    return endIndex;
  }

  /** False if the server was down, or died first. */
  public boolean wasTakenUp() {
    return markIndex >= 0;
  }

  public Outcome outcome() {
    return outcome;
  }

  /** Null unless the broker gave a result. */
  public T value() {
    return value;
  }

  public boolean hasEnded() {
    return endedMs != Long.MAX_VALUE;
  }

  /** Lets the world run until the answer comes. */
  public Outcome await() {
    scheduler.runUntil(this::hasEnded, AWAIT_LIMIT_MS);
    return outcome;
  }

  /** The value, which must come with a yes. */
  public T awaitYes() {
    if (!await().isYes()) {
      throw new AssertionError("expected a yes, and got " + this);
    }
    return value;
  }

  /** Goes on once: at the answer, or when the client's patience ends. */
  public void then(long patienceMs, Runnable next) {
    waiting.add(next);
    scheduler.after(hasEnded() ? 0 : patienceMs, () -> release(next));
  }

  Attempt<T> from(InetAddress address) {
    source = Prefix.of(address);
    return this;
  }

  void begin(long markIndex) {
    beganMs = scheduler.nowMs();
    this.markIndex = markIndex;
  }

  void end(Outcome outcome, T value) {
    endedMs = scheduler.nowMs();
    endIndex = wasTakenUp() ? server.view().index() : -1;
    this.outcome = outcome;
    this.value = value;
    waiting.forEach(next -> scheduler.after(0, () -> release(next)));
  }

  private void release(Runnable next) {
    if (waiting.remove(next)) {
      next.run();
    }
  }

  @Override
  public String toString() {
    return "%s from %s (index %d, %d to %d ms)"
        .formatted(outcome, server, markIndex, beganMs, endedMs);
  }
}
