package latchkey.simulation.world;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import latchkey.audit.Health;
import latchkey.server.Audit;

/** A server's audit log, which keeps each record at once unless it is told otherwise. */
public final class SimulatedAudit implements Audit {
  /** What becomes of records. */
  public enum State {
    WORKING,
    /** Only vital ones are kept. */
    IN_RESERVE,
    /** None is kept, and the server knows that it has no room. */
    BRIMFUL,
    /** None is kept, and the server had no warning. */
    FAILING,
    /** None is answered. */
    HUNG
  }

  private State state = State.WORKING;

  public void become(State next) {
    state = next;
  }

  @Override
  public CompletableFuture<Void> record(String event, String... fields) {
    return answer(state == State.WORKING);
  }

  @Override
  public CompletableFuture<Void> recordVital(String event, String... fields) {
    return answer(state == State.WORKING || state == State.IN_RESERVE);
  }

  @Override
  public Health.Room room() {
    return state == State.IN_RESERVE || state == State.BRIMFUL ? Health.Room.FULL : Health.Room.OK;
  }

  private CompletableFuture<Void> answer(boolean kept) {
    if (state == State.HUNG) {
      return new CompletableFuture<>();
    }
    return kept
        ? CompletableFuture.completedFuture(null)
        : CompletableFuture.failedFuture(new IOException("not kept"));
  }
}
