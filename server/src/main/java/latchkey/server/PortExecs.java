package latchkey.server;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import latchkey.model.Line;
import latchkey.model.Refusal;
import latchkey.runtime.Pauses;
import latchkey.store.Accounted;
import latchkey.store.LineSummary;
import latchkey.store.StoreCommand;
import latchkey.store.logins.SessionRecord;

/**
 * Tells a shard of an exec on a port that two logins may have to share. A late copy of a login
 * brings no exec, so as many execs as logins show that the newest has the port.
 */
record PortExecs(Core core, Pauses pauses) {
  /** The longest that a count may hold a shell up. Three round trips between far regions. */
  static final long PATIENCE_MS = 1200;

  /** No device sends an exec again sooner than this. */
  private static final long SHORTEST_TIME_OUT_MS = 1000;

  /**
   * Reads the line for an exec, which can be of no later login than that read shows. One that
   * cannot be counted leaves the answer as it was.
   */
  CompletableFuture<LineSummary> counting(
      Asker asker,
      CountedExecs.ExecId id,
      long startMs,
      Supplier<CompletableFuture<LineSummary>> reading) {
    boolean mayHaveBeenResent = pauses.read().longestWaitMs(0) > SHORTEST_TIME_OUT_MS;
    return reading
        .get()
        .thenCompose(
            read ->
                read.counted() == 0 || mayHaveBeenResent
                    ? completedFuture(read)
                    : count(asker, id, read, startMs, reading));
  }

  private CompletableFuture<LineSummary> count(
      Asker asker,
      CountedExecs.ExecId id,
      LineSummary read,
      long startMs,
      Supplier<CompletableFuture<LineSummary>> readAgain) {
    boolean refused = read.refusal().isPresent();
    long leftMs = startMs + (refused ? Core.HOLD_MS : PATIENCE_MS) - core.loop.monotonicMs();
    var counted =
        core.loop
            .call(
                () ->
                    send(
                        asker,
                        asker.exchange().id() != 0 ? asker.exchange().id() : id.get(),
                        read.counted()))
            .thenCompose(_ -> refused ? readAgain.get() : completedFuture(read));
    return core.failingAfter(leftMs, Refusal.NO_STORE, counted).exceptionally(_ -> read);
  }

  private CompletableFuture<Accounted> send(Asker asker, long id, long newest) {
    Line line = asker.line();
    var exec = new SessionRecord(SessionRecord.Kind.EXEC, line, Long.toString(newest), id, 0);
    return core.shard(core.around.layout().holderOf(asker.device(), line))
        .account(core.mirror.index(), new StoreCommand.Account(List.of(exec)), Core.HOLD_MS);
  }
}
