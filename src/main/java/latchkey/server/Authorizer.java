package latchkey.server;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import latchkey.feed.View;
import latchkey.model.Device;
import latchkey.model.Line;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.Rights;
import latchkey.model.Subject;
import latchkey.store.LineSummary;
import latchkey.store.StoreCommand;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a shell may open and a command may run. Any thread may call it.
 *
 * <p>Every result completes normally within 2 s, and is complete already if the line is cached.
 */
public final class Authorizer {
  /** Nobody waits for a refresh, so those of this much time share one write to the store. */
  private static final long REFRESH_PERIOD_MS = 20;

  private final Core core;
  private final LineCache cache;
  private final Errands refreshes;
  private final LongAdder permits = new LongAdder();

  Authorizer(Core core, LineCache cache) {
    this.core = core;
    this.cache = cache;
    this.refreshes = new Errands(core.loop, REFRESH_PERIOD_MS);
  }

  public CompletableFuture<Authorization> exec(Asker asker) {
    if (asker.device().platform().looksUpBeforeLogin()) {
      return slowly(
          asker, null, () -> core.lease.require(Core.HOLD_MS).thenApply(_ -> lookUp(asker.line())));
    }
    return authorize(asker, null);
  }

  /** The command is its words, joined by spaces. */
  public CompletableFuture<Authorization> command(Asker asker, String command) {
    return authorize(asker, command);
  }

  public long permits() {
    return permits.sum();
  }

  private CompletableFuture<Authorization> authorize(Asker asker, @Nullable String command) {
    Line line = asker.line();
    long nowMs = core.loop.monotonicMs();
    LineCache.Entry live = core.lease.standing().serves() ? cache.get(line, nowMs) : null;
    if (live == null) {
      return slowly(asker, command, () -> afterReading(asker.device(), line, command, nowMs));
    }
    if (live.claimRefresh(nowMs)) {
      refreshes.add(() -> read(asker.device(), line, Core.DEVICE_PATIENCE_MS));
    }
    return completedFuture(
        audited(asker, command, byRules(live.rights(core.view().estate(), line), command)));
  }

  /** The read is sent after the command came and under a lease, so its answer is current enough. */
  private CompletableFuture<Authorization> afterReading(
      Device device, Line line, @Nullable String command, long cameAtMs) {
    return core.lease
        .require(cameAtMs + Core.HOLD_MS - core.loop.monotonicMs())
        .thenCompose(_ -> read(device, line, cameAtMs + Core.HOLD_MS - core.loop.monotonicMs()))
        .thenApply(
            summary ->
                summary.refusal().isPresent()
                    ? new Authorization.Deny(summary.refusal().get())
                    : byRules(core.view().estate().rights(line.user(), line.device()), command));
  }

  private CompletableFuture<LineSummary> read(Device device, Line line, long timeoutMs) {
    long askedAtMs = core.loop.monotonicMs();
    return core.homeOf(device)
        .decide(
            core.mirror.index(), () -> new StoreCommand.Inspect(line), LineSummary.class, timeoutMs)
        .thenApply(
            summary -> {
              cache.put(line, summary, askedAtMs);
              return summary;
            });
  }

  /** No login exists yet, and a yes opens nothing: the device still asks for a token. */
  private Authorization lookUp(Line line) {
    View view = core.view();
    Rights rights = view.estate().rights(line.user(), line.device());
    if (rights != null && view.marks().lockOn(Subject.principal(line.user())) != 0) {
      return new Authorization.Deny(Refusal.LOCKED);
    }
    if (view.marks().lockOn(Subject.device(line.device())) != 0) {
      return new Authorization.Deny(Refusal.DEVICE_LOCKED);
    }
    return byRules(rights, null);
  }

  private CompletableFuture<Authorization> slowly(
      Asker asker, @Nullable String command, Supplier<CompletableFuture<Authorization>> decide) {
    return core.loop
        .call(decide)
        .exceptionally(failure -> new Authorization.Deny(Refused.reasonOf(failure)))
        .thenApply(answer -> audited(asker, command, answer));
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
      core.audit.record(
          "authorize",
          "outcome",
          answer instanceof Authorization.Deny(Refusal reason) ? reason.code() : "ok",
          "device",
          asker.device().name(),
          "user",
          core.loggable(asker.user()),
          "port",
          asker.port(),
          "remote_address",
          asker.remoteAddress(),
          "command",
          command == null ? "" : command);
    }
    return answer;
  }
}
