package latchkey.server.api;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import latchkey.api.Replay;
import latchkey.audit.ClusterSearch;
import latchkey.linux.Priority;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.estate.Estate;
import latchkey.model.policy.Need;
import latchkey.server.Broker;
import latchkey.server.api.http.Call;
import latchkey.server.api.replay.Trial;
import latchkey.wire.Feature;

/** Runs the replays of dry runs, a few at a time and on the CPU that requests leave. */
final class Trials implements AutoCloseable {
  private static final int MOST_AT_ONCE = 4;

  private final Broker broker;
  private final ClusterSearch audit;
  private final Semaphore turns = new Semaphore(MOST_AT_ONCE);
  private final ExecutorService threads =
      Executors.newFixedThreadPool(
          Runtime.getRuntime().availableProcessors(),
          Priority.lowered(new DefaultThreadFactory("api-replay", true)));

  Trials(Broker broker, ClusterSearch audit) {
    this.broker = broker;
    this.audit = audit;
  }

  /** It shows what the audit log holds, so it needs the right to search that, and is recorded. */
  CompletableFuture<Replay> run(Call call, Duration period, Estate before, Estate after) {
    if (!Feature.AUDIT_COLUMNS.isOnAt(broker.view().level())) {
      throw Refused.invalid("A replay needs feature level 7. Run: latchkey upgrade");
    }
    return broker
        .bearers()
        .judge(call.bearer(), Need.READ, AuditEndpoints.EVENT, call.source())
        .thenCompose(
            by -> {
              if (!turns.tryAcquire()) {
                throw new Refused(Refusal.OVERLOADED);
              }
              AuditEndpoints.noteSearch(broker, by, "against=" + period.toSeconds() + "s", call);
              long nowMs = broker.timeMs();
              return CompletableFuture.supplyAsync(() -> new Trial(before, after, nowMs), threads)
                  .thenComposeAsync(
                      trial ->
                          trial.since(
                              Math.max(0, nowMs - period.toMillis()),
                              (census, reader) -> audit.tally(census, reader, threads)),
                      threads)
                  .whenComplete((_, _) -> turns.release());
            });
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
