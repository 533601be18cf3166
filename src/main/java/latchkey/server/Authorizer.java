package latchkey.server;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import latchkey.feed.View;
import latchkey.model.ArgumentLists;
import latchkey.model.Device;
import latchkey.model.Estate;
import latchkey.model.Layout;
import latchkey.model.Line;
import latchkey.model.LineKind;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.Rights;
import latchkey.runtime.Pauses;
import latchkey.store.LineSummary;
import latchkey.store.StoreClient;
import latchkey.store.StoreCommand;
import latchkey.wire.Feature;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a shell may open and a command may run. Any thread may call it.
 *
 * <p>Every result completes normally within 2 s, unless the process is paused meanwhile, and is
 * complete already if the line is cached.
 */
public final class Authorizer {
  /** An answer, and the request as it was named for that. */
  private record Decided(Asker asker, Authorization answer) {}

  /** Every try at one exec goes under the same number, so that its shell counts once. */
  private final class ExecId {
    private long number;

    /** Call it on the loop. */
    long get() {
      number = number == 0 ? core.around.random().nextLong() | 1 : number;
      return number;
    }
  }

  private final Core core;
  private final LineCache cache;
  private final Naming naming;
  private final Pauses pauses;
  private final Map<Layout.Shard, LineReads> reads = new ConcurrentHashMap<>();
  private final LongAdder permits = new LongAdder();

  Authorizer(Core core, LineCache cache) {
    this.core = core;
    this.cache = cache;
    naming = new Naming(core);
    pauses = new Pauses(core.loop::monotonicMs);
    core.loop.every(Pauses.ASK_EVERY_MS, pauses::count);
  }

  public CompletableFuture<Authorization> exec(Asker asker) {
    return asker.device().platform().looksUpBeforeLogin() || isCounted(asker.line())
        ? later(asker, null)
        : authorize(asker, null);
  }

  /** The command is its words, joined by spaces, or on Linux as {@link ArgumentLists} spells it. */
  public CompletableFuture<Authorization> command(Asker asker, String command) {
    return authorize(asker, command);
  }

  public long permits() {
    return permits.sum();
  }

  public Pauses pauses() {
    return pauses;
  }

  private CompletableFuture<Authorization> authorize(Asker asker, @Nullable String command) {
    Line line = asker.line();
    long nowMs = core.loop.monotonicMs();
    LineCache.Entry live = core.lease.standing().serves() ? cache.get(line, nowMs) : null;
    Estate estate = core.view().estate();
    Rights rights = live == null ? null : live.rights(estate, asker);
    if (live == null || rights == null) {
      return later(asker, command);
    }
    if (live.claimRefresh(nowMs)) {
      readsOf(asker.device()).refresh(line);
    }
    return completedFuture(audited(asker, command, byRules(rights, command)));
  }

  /** Every time limit counts a pause, so a request that has run out in one is asked once more. */
  private CompletableFuture<Authorization> later(Asker asker, @Nullable String command) {
    int pausesBefore = pauses.count();
    var id = new ExecId();
    return decide(asker, command, id)
        .exceptionallyCompose(
            failure ->
                Refused.reasonOf(failure).undecided() && pauses.count() != pausesBefore
                    ? decide(asker, command, id)
                    : failedFuture(failure))
        .exceptionally(failure -> new Decided(asker, denial(asker, Refused.reasonOf(failure))))
        .thenApply(decided -> audited(decided.asker(), command, decided.answer()));
  }

  private CompletableFuture<Decided> decide(Asker asker, @Nullable String command, ExecId id) {
    return naming.ask(
        asker,
        Core.HOLD_MS,
        named ->
            ask(named, command, id)
                .thenApply(
                    answer -> {
                      naming.requireProven(named);
                      return new Decided(named, answer);
                    }));
  }

  private CompletableFuture<Authorization> ask(Asker asker, @Nullable String command, ExecId id) {
    Line line = asker.line();
    long startMs = core.loop.monotonicMs();
    if (command == null && asker.device().platform().looksUpBeforeLogin()) {
      return naming
          .whileUnchanged(asker, () -> core.loop.call(() -> core.lease.require(Core.HOLD_MS)))
          .thenCompose(
              _ -> {
                Authorization answer = lookUp(line);
                return answer instanceof Authorization.Permit && countsALookUp(line)
                    ? countInTurn(asker, id, startMs).thenApply(_ -> answer)
                    : completedFuture(answer);
              });
    }
    if (command == null && isCounted(line)) {
      return countInTurn(asker, id, startMs);
    }
    return naming
        .whileUnchanged(asker, () -> readsOf(asker.device()).read(line))
        .thenApply(
            summary ->
                summary.refusal().isEmpty() && !naming.hasARecord(asker)
                    ? new Authorization.Deny(Refusal.UNKNOWN_SUBJECT)
                    : byLine(summary, rightsOn(line), command));
  }

  /**
   * A look-up also comes before a further session of an open login, so its shard must hear of it.
   */
  private boolean countsALookUp(Line line) {
    return line.kind() == LineKind.SHARED && Feature.SHELLS_IN_DOUBT.isOnAt(core.mirror.level());
  }

  private CompletableFuture<Authorization> countInTurn(Asker asker, ExecId id, long startMs) {
    StoreClient home = core.homeOf(asker.device());
    return core.turns.call(
        Turns.Rank.EXEC, () -> core.held(startMs, home, count(asker, id, home, startMs)));
  }

  private Authorization denial(Asker asker, Refusal reason) {
    boolean isGone = reason == Refusal.NO_STORE && !naming.hasARecord(asker);
    return new Authorization.Deny(isGone ? Refusal.UNKNOWN_SUBJECT : reason);
  }

  /** With no lease this server cannot yet say what the level or the user's rights are. */
  private boolean isCounted(Line line) {
    return line.kind() == LineKind.SHARED
        && (!core.lease.standing().serves()
            || (Feature.COUNTED_SHELLS.isOnAt(core.mirror.level()) && rightsOn(line) != null));
  }

  /**
   * One login can carry several shells, so a shared line counts each before it may open. A shell
   * that was counted and then denied would stay counted, so its rights are read before the count.
   */
  private CompletableFuture<Authorization> count(
      Asker asker, ExecId id, StoreClient home, long startMs) {
    Line line = asker.line();
    long endMs = startMs + Core.DEVICE_PATIENCE_MS;
    long permit = id.get();
    return core.lease
        .require(endMs - core.loop.monotonicMs())
        .thenCompose(
            _ -> {
              naming.requireProven(asker);
              core.localLocks().checkClear(line.user(), line.device());
              Rights rights = rightsOn(line);
              long untilMs = core.lease.timeMs() + endMs - core.loop.monotonicMs();
              // A shard that finds it late while this server still waits has a clock that is ahead.
              return sendExec(asker, home, permit, untilMs, endMs)
                  .exceptionallyCompose(
                      failure ->
                          isTooLate(failure) && core.loop.monotonicMs() < endMs
                              ? sendExec(asker, home, permit, 0, endMs)
                              : failedFuture(failure))
                  .thenApply(
                      summary -> {
                        cache.put(line, summary, startMs);
                        return byLine(summary, rights, null);
                      });
            });
  }

  private CompletableFuture<LineSummary> sendExec(
      Asker asker, StoreClient home, long permit, long untilMs, long endMs) {
    StoreCommand.FromServer exec =
        Feature.COUNTED_SHELLS.isOnAt(core.mirror.level())
            ? new StoreCommand.Exec(asker.line(), asker.address(), permit, untilMs)
            : new StoreCommand.Inspect(asker.line());
    long leftMs = endMs - core.loop.monotonicMs();
    return home.decide(core.mirror.index(), () -> exec, LineSummary.class, leftMs);
  }

  private static boolean isTooLate(Throwable failure) {
    Refused refused = Refused.in(failure);
    return refused != null && refused.refusal() == Refusal.CONFLICT;
  }

  private @Nullable Rights rightsOn(Line line) {
    return core.view().estate().rights(line.user(), line.device());
  }

  private LineReads readsOf(Device device) {
    return reads.computeIfAbsent(
        core.around.layout().homeOf(device), it -> new LineReads(core, core.shard(it), cache));
  }

  private Authorization byLine(
      LineSummary summary, @Nullable Rights rights, @Nullable String command) {
    return summary.refusal().isPresent()
        ? new Authorization.Deny(summary.refusal().get())
        : byRules(rights, command);
  }

  /** No login exists yet, and a yes opens nothing: the device still asks for a token. */
  private Authorization lookUp(Line line) {
    Refusal lockedHere = core.localLocks().against(line);
    View view = core.view();
    Rights rights = view.estate().rights(line.user(), line.device());
    if (rights != null && lockedHere != null) {
      return new Authorization.Deny(lockedHere);
    }
    Refusal refusal = view.againstALookUp(line);
    return refusal != null ? new Authorization.Deny(refusal) : byRules(rights, null);
  }

  private static Authorization byRules(@Nullable Rights rights, @Nullable String command) {
    if (rights == null) {
      return new Authorization.Deny(Refusal.NO_ROLE);
    }
    return command == null || rights.permits(command)
        ? new Authorization.Permit(rights)
        : new Authorization.Deny(Refusal.RULE);
  }

  private Authorization audited(Asker asker, @Nullable String command, Authorization answer) {
    if (answer instanceof Authorization.Permit) {
      permits.increment();
    }
    if (answer instanceof Authorization.Deny || core.settings.auditCommands()) {
      String outcome = answer instanceof Authorization.Deny(Refusal reason) ? reason.code() : "ok";
      String[] fields =
          asker.auditFields(
              "outcome",
              outcome,
              core.loggable(asker.user()),
              "command",
              command == null ? "" : ArgumentLists.plain(command));
      boolean lookUp = command == null && asker.device().platform().looksUpBeforeLogin();
      if (lookUp && answer instanceof Authorization.Deny) {
        core.audit.noteStranger(asker.device().name(), "authorize", fields);
      } else {
        core.audit.note("authorize", fields);
      }
    }
    return answer;
  }
}
