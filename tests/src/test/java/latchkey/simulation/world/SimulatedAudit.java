package latchkey.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

  /** The records that were kept since {@link #remember}: by default, of mints and logins. */
  public final List<Map<String, String>> kept = new ArrayList<>();

  /** The sources whose records are subject to the limit for strangers. */
  public final Set<String> rationedBy = new HashSet<>();

  private List<String> remembered = List.of();

  public void remember() {
    remember("mint", "redeem");
  }

  public void remember(String... events) {
    remembered = List.of(events);
  }

  public void become(State next) {
    state = next;
  }

  @Override
  public CompletableFuture<Void> record(String event, String... fields) {
    return answer(state == State.WORKING, event, fields);
  }

  @Override
  public CompletableFuture<Void> recordVital(String event, String... fields) {
    return answer(state == State.WORKING || state == State.IN_RESERVE, event, fields);
  }

  @Override
  public CompletableFuture<Void> recordLate(long wallMs, String event, String... fields) {
    String[] all = Arrays.copyOf(fields, fields.length + 2);
    all[fields.length] = "time";
    all[fields.length + 1] = Long.toString(wallMs);
    return recordVital(event, all);
  }

  @Override
  public void noteStranger(String source, String event, String... fields) {
    rationedBy.add(source);
    note(event, fields);
  }

  @Override
  public Health.Room room() {
    return state == State.IN_RESERVE || state == State.BRIMFUL ? Health.Room.FULL : Health.Room.OK;
  }

  private CompletableFuture<Void> answer(boolean isKept, String event, String[] fields) {
    if (state == State.HUNG) {
      return new CompletableFuture<>();
    }
    if (isKept && remembered.contains(event)) {
      var record = new HashMap<>(Map.of("event", event));
      for (int i = 0; i < fields.length; i += 2) {
        if (!fields[i + 1].isEmpty()) {
          assertThat(record.put(fields[i], fields[i + 1])).isNull();
        }
      }
      kept.add(record);
    }
    return isKept
        ? CompletableFuture.completedFuture(null)
        : CompletableFuture.failedFuture(new IOException("not kept"));
  }
}
