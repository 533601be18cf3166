package latchkey.server.decide;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import latchkey.feed.Knowledge;
import latchkey.feed.ServiceRules;
import latchkey.feed.View;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.commands.ArgumentLists;
import latchkey.model.estate.Device;
import latchkey.model.layout.Layout;
import latchkey.model.platforms.Line;
import latchkey.model.policy.Occasion;
import latchkey.model.policy.Rights;
import latchkey.runtime.Pauses;
import latchkey.server.Core;
import latchkey.server.decide.PortExecs.ExecId;
import latchkey.server.login.Naming;
import latchkey.store.logins.LineSummary;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a shell may open and a command may run. Any thread may call it.
 *
 * <p>Every result completes normally within 2 s, unless the process is paused meanwhile, and is
 * complete already if the line's shard has lately said yes, or has said no for good.
 */
public final class Authorizer {
  /** An answer, and the request as it was named for that. */
  private record Decided(Asker asker, Authorization answer) {}

  /** An idle shell waits this long for its shard. A whole hold may follow, within the 2 s. */
  private static final long SECOND_OPINION_MS = 50;

  /** The longest round trip between regions, and a commit. */
  private static final long FAR_HOME_MS = 600;

  private final Core core;
  private final LineCache cache;
  private final Naming naming;

  private final Pauses pauses;
  private final PortExecs portExecs;
  private final UpstreamGuard upstreamGuard;
  private final Map<Layout.Shard, LineReads> reads = new ConcurrentHashMap<>();
  private final LongAdder permits = new LongAdder();

  public Authorizer(Core core, LineCache cache) {
    this.core = core;
    this.cache = cache;
    naming = new Naming(core);
    upstreamGuard = new UpstreamGuard(core, this::readsOf);

    pauses = new Pauses(core.loop);
    portExecs = new PortExecs(core, pauses);
  }

  public CompletableFuture<Authorization> exec(Asker asker) {
    return asker.device().platform().looksUpBeforeLogin()
        ? later(asker, null, false)
        : authorize(asker, null, false);
  }

  /** The command is its words, joined by spaces, or on Linux as {@link ArgumentLists} spells it. */
  public CompletableFuture<Authorization> command(Asker asker, String command) {
    return authorize(asker, command, false);
  }

  /**
   * The answer of {@link #command}, if the line's shard has lately said yes. Otherwise it is null,
   * and nothing has been done. It does not keep the text.
   */
  public @Nullable Authorization commandIfCached(
      Asker asker, LineCache.Bookmark ofItsLine, CharSequence command) {
    return ifCached(asker, ofItsLine, command, false);
  }

  /** Whether {@link #commandIfCached} would permit it now. It records nothing. */
  public boolean isPermittedByTheCache(Asker asker, String command) {
    return fromTheCache(asker, command)
        .filter(it -> it.answer() instanceof Authorization.Permit)
        .isPresent();
  }

  /** Whether no rule, mark or lock that this server knows speaks against it. It is no permit. */
  public boolean seemsGood(Asker asker, @Nullable String command) {
    return lacksOnlyALease(asker, command)
        || (isUnmarked(asker.line())
            && lookUp(asker) instanceof Authorization.Permit(Rights rights)
            && byRules(rights, command) instanceof Authorization.Permit);
  }

  /** A mark retires each standing name that it may hit, so one that still stands is newer. */
  private boolean isUnmarked(Line line) {
    Knowledge known = core.knowledge();
    View view = known.view();
    return !known.concerns(line)
        && (view.marks().newestOnLogins(line.user(), line.device()) == 0 || hasACurrentName(line));
  }

  private boolean lacksOnlyALease(Asker asker, @Nullable String command) {
    LineCache.Entry live = cache.get(asker.line(), core.loop.monotonicMs());
    return live != null
        && byRules(live.rights(core.view().estate(), asker, core.lease.timeMs()), command)
            instanceof Authorization.Permit;
  }

  /** Whether the device surely asks its next server after an error, and runs nothing. */
  public boolean hasNoFallback(Device device) {
    return core.lease.wasEverGiven() && core.knowledge().hasNoFallback(device);
  }

  public long permits() {
    return permits.sum();
  }

  public UpstreamGuard upstreamGuard() {
    return upstreamGuard;
  }

  public LineCache cache() {
    return cache;
  }

  public Pauses pauses() {
    return pauses;
  }

  private CompletableFuture<Authorization> authorize(
      Asker asker, @Nullable String command, boolean oldWillDo) {
    Authorization cached = ifCached(asker, new LineCache.Bookmark(), command, oldWillDo);
    if (cached != null) {
      return completedFuture(cached);
    }
    long nowMs = core.loop.monotonicMs();
    LineCache.Entry live = underALease(asker.line(), nowMs);
    if (!oldWillDo && live != null && rightsIfEnough(live, asker, command, nowMs) != null) {
      // The yes is only old. The read renews the entry or drops it.
      return core.failingAfter(
              SECOND_OPINION_MS, Refusal.NO_STORE, readsOf(asker).read(asker.line()))
          .handle((_, _) -> asker)
          .thenCompose(_ -> authorize(asker, command, true));
    }
    Refusal known = knownAgainst(asker, command);
    return known != null
        ? completedFuture(audited(asker, command, new Authorization.Deny(known)))
        : later(asker, command, lacksOnlyALease(asker, command));
  }

  private @Nullable Authorization ifCached(
      Asker asker,
      LineCache.Bookmark ofItsLine,
      @Nullable CharSequence command,
      boolean oldWillDo) {
    long nowMs = core.loop.monotonicMs();
    LineCache.Entry live = underALease(asker.line(), ofItsLine, nowMs);
    if (live == null || (live.isOld(nowMs) && !oldWillDo)) {
      return null;
    }
    Rights rights = rightsIfEnough(live, asker, command, nowMs);
    if (rights == null) {
      return null;
    }
    if (live.claimRefresh(nowMs)) {
      readsOf(asker).refresh(asker.line());
    }
    return audited(asker, command, byRules(rights, command));
  }

  /** Null unless a live line and its rights are all that this request needs. */
  private @Nullable Rights rightsIfEnough(
      LineCache.Entry live, Asker asker, @Nullable CharSequence command, long nowMs) {
    return command == null && live.countsExecs()
        ? null
        : live.rights(core.foresight.estate(), asker, core.lease.timeAt(nowMs));
  }

  /**
   * A denial that needs no shard, or null. A server may have no time to ask one. But a shard must
   * hear of a shell that a close has missed.
   */
  private @Nullable Refusal knownAgainst(Asker asker, @Nullable String command) {
    Line line = asker.line();
    Refusal last = cache.lastMarkOn(line);
    if (last != null && DeadLines.isFinal(line, last, core.view())) {
      return last;
    }
    Rights rights =
        command != null
                && core.lease.standing().serves()
                && !core.knowledge().doubts(line.user(), line.device())
                && !core.view().names().isBackAfterAClose(line)
            ? mostRightsOn(asker)
            : null;
    return rights != null && byRules(rights, command) instanceof Authorization.Deny(Refusal rule)
        ? rule
        : null;
  }

  private CompletableFuture<Authorization> later(
      Asker asker, @Nullable String command, boolean cached) {
    var id = new ExecId();
    Supplier<CompletableFuture<Decided>> attempt =
        () -> cached ? orFromTheCache(asker, command, id) : decide(asker, command, id);
    return pauses
        .watchDuring(
            beforeASecondStop(asker, despitePauses(attempt, () -> seemsGood(asker, command), null)))
        .exceptionally(failure -> new Decided(asker, denial(asker, Refused.reasonOf(failure))))
        .thenApply(decided -> audited(decided.asker(), command, decided.answer()));
  }

  /**
   * A woken server may stop again at any moment. So if a mark ended the line's last known login,
   * the shard has only a moment to tell of a newer one.
   */
  private CompletableFuture<Decided> beforeASecondStop(
      Asker asker, CompletableFuture<Decided> decided) {
    Refusal last = cache.lastMarkOn(asker.line());
    long leftMs = last == null ? -1 : pauses.read().leftOfALoneWakeMs();
    return last == null || leftMs < 0 ? decided : core.failingAfter(leftMs, last, decided);
  }

  /**
   * Every time limit counts a pause, so a request that has run out in one is asked once more. One
   * that seems good is asked for as long as that keeps happening and its device may wait.
   *
   * @param firstFailure null for the first attempt
   */
  private CompletableFuture<Decided> despitePauses(
      Supplier<CompletableFuture<Decided>> attempt,
      BooleanSupplier seemsGood,
      Pauses.@Nullable Reading firstFailure) {
    Pauses.Reading before = pauses.read();
    return attempt
        .get()
        .exceptionallyCompose(
            failure -> {
              Pauses.Reading now = pauses.read();
              if (!Refused.reasonOf(failure).undecided() || !now.pausedSince(before)) {
                return failedFuture(failure);
              }
              if (firstFailure == null) {
                return despitePauses(attempt, seemsGood, now);
              }
              return seemsGood.getAsBoolean() && !now.isLongAfter(firstFailure)
                  ? despitePauses(attempt, seemsGood, firstFailure)
                  : failedFuture(failure);
            });
  }

  /**
   * For a request that lacks only a lease. A woken server has thousands, so its shard is asked only
   * about those that the cache cannot answer then.
   */
  private CompletableFuture<Decided> orFromTheCache(
      Asker asker, @Nullable String command, ExecId id) {
    long startMs = core.loop.monotonicMs();
    LineCache.Entry known = cache.get(asker.line(), startMs);
    if (command == null && known != null && known.countsExecs()) {
      CompletableFuture<Decided> asked = decide(asker, null, id);
      return core.failingAfter(PortExecs.PATIENCE_MS, Refusal.NO_STORE, asked)
          .exceptionallyCompose(
              _ -> fromTheCache(asker, null).map(CompletableFuture::completedFuture).orElse(asked));
    }
    Supplier<CompletableFuture<Decided>> byTheShard =
        () -> {
          long leftMs = startMs + Core.DEVICE_PATIENCE_MS - core.loop.monotonicMs();
          return core.failingAfter(leftMs, Refusal.NO_STORE, decide(asker, command, id));
        };
    return readsOf(asker)
        .whenLeased(asker.line())
        .thenCompose(
            _ ->
                fromTheCache(asker, command)
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(byTheShard));
  }

  private Optional<Decided> fromTheCache(Asker asker, @Nullable String command) {
    long nowMs = core.loop.monotonicMs();
    return Optional.ofNullable(underALease(asker.line(), nowMs))
        .filter(live -> !live.isOld(nowMs))
        .map(live -> live.rights(core.foresight.estate(), asker, core.lease.timeAt(nowMs)))
        .map(rights -> new Decided(asker, byRules(rights, command)));
  }

  private LineCache.@Nullable Entry underALease(Line line, long nowMs) {
    return underALease(line, new LineCache.Bookmark(), nowMs);
  }

  private LineCache.@Nullable Entry underALease(
      Line line, LineCache.Bookmark bookmark, long nowMs) {
    return core.lease.standing().serves() ? cache.get(line, bookmark, nowMs) : null;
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
          .whileUnchanged(asker, () -> underALeaseAndNoDoubt(line, startMs))
          .thenCompose(
              _ -> {
                Authorization answer = lookUp(asker);
                if (answer instanceof Authorization.Deny) {
                  return completedFuture(answer);
                }

                return hasACurrentName(line)
                    ? unlessLockedAtHome(asker, answer)
                    : lookUpAtHome(asker, startMs);
              });
    }

    return naming
        .whileUnchanged(
            asker,
            () ->
                (command == null
                        ? portExecs.counting(asker, id, startMs, () -> readForAnExec(asker))
                        : read(asker))
                    .thenCompose(it -> following(asker, it, startMs)))
        .thenApply(
            summary ->
                summary.refusal().isEmpty() && !naming.hasARecord(asker)
                    ? new Authorization.Deny(Refusal.UNKNOWN_SUBJECT)
                    : byLine(summary, rightsOn(asker, summary), command));
  }

  private CompletableFuture<?> underALeaseAndNoDoubt(Line line, long startMs) {
    return core.loop
        .call(() -> core.emergency.requireLeaseFor(line, Core.HOLD_MS))
        .thenCompose(
            _ -> core.foresight.outwaitDoubts(line.user(), line.device(), startMs + Core.HOLD_MS));
  }

  /** For a request of an open shell's, which a look-up is not. */
  private CompletableFuture<LineSummary> following(Asker asker, LineSummary read, long startMs) {
    readsOf(asker).reportIfMissed(asker.line(), read);
    return new FormerPorts(core, asker).settle(read, startMs + Core.HOLD_MS, () -> read(asker));
  }

  private Authorization denial(Asker asker, Refusal reason) {
    boolean isGone = reason == Refusal.NO_STORE && !naming.hasARecord(asker);
    return new Authorization.Deny(isGone ? Refusal.UNKNOWN_SUBJECT : reason);
  }

  private @Nullable Rights rightsOn(Asker asker) {
    Line line = asker.line();
    return core.foresight
        .estate()
        .rights(line.user(), line.device(), asker.occasion(core.lease.timeMs()));
  }

  private @Nullable Rights rightsOn(Asker asker, LineSummary summary) {
    return new LoginAddresses(summary.from(), core.foresight.estate(), asker, core.lease.timeMs())
        .rights();
  }

  /** Only its shard knows where a shell is from that asks for itself. */
  private @Nullable Rights mostRightsOn(Asker asker) {
    Line line = asker.line();
    return asker.device().platform().checksAreAdvice()
        ? core.foresight
            .estate()
            .rights(
                line.user(),
                line.device(),
                Occasion.at(core.lease.timeMs()).inAnEmergency(line.isForAnEmergency()))
        : rightsOn(asker);
  }

  /** Just after a stop there may be time for only one round trip. */
  private CompletableFuture<LineSummary> read(Asker asker) {
    Line line = asker.line();
    boolean doubted =
        cache.lastMarkOn(line) != null || (pauses.read().hasJustWoken() && !isUnmarked(line));
    var atHome = readsOf(asker).read(line, doubted);
    return LoginSearch.orAtTheSender(core, asker, atHome, this::readsOf);
  }

  private CompletableFuture<LineSummary> readForAnExec(Asker asker) {
    return asker.line().mayBeKeptAnywhere()
        ? new LoginSearch(core, asker, this::readsOf).run()
        : read(asker);
  }

  /**
   * Only the home knows its local locks. A silent one holds no look-up back, as with a stand-in.
   */
  private CompletableFuture<Authorization> unlessLockedAtHome(Asker asker, Authorization answer) {
    if (asker.device().region().equals(core.around.self().region())) {
      return completedFuture(answer);
    }
    return core.failingAfter(FAR_HOME_MS, Refusal.NO_STORE, readsOf(asker).read(asker.line(), true))
        .thenApply(
            it ->
                it.refusal()
                    .filter(why -> why == Refusal.LOCKED || why == Refusal.DEVICE_LOCKED)
                    .<Authorization>map(Authorization.Deny::new)
                    .orElse(answer))
        .exceptionally(_ -> answer);
  }

  private LineReads readsOf(Asker asker) {
    return readsOf(core.around.layout().holderOf(asker.device(), asker.line()));
  }

  private LineReads readsOf(Layout.Shard shard) {
    return reads.computeIfAbsent(shard, it -> new LineReads(core, core.shard(it), cache));
  }

  private static Authorization byLine(
      LineSummary summary, @Nullable Rights rights, @Nullable String command) {
    return summary.refusal().isPresent()
        ? new Authorization.Deny(summary.refusal().get())
        : byRules(rights, command);
  }

  /** No login exists yet, and a yes opens nothing: the device still asks for a token. */
  private Authorization lookUp(Asker asker) {
    Line line = asker.line();
    Refusal lockedHere = core.localLocks().against(line);
    lockedHere = lockedHere != null ? lockedHere : core.foresight.lockOn(line);
    Rights rights = rightsOn(asker);
    if (rights != null && lockedHere != null) {
      return new Authorization.Deny(lockedHere);
    }
    Occasion occasion = asker.occasion(core.lease.timeMs());
    Refusal refusal = core.knowledge().inView(view -> view.againstALookUp(line, occasion));
    return refusal != null ? new Authorization.Deny(refusal) : byRules(rights, null);
  }

  /** A device that looks users up may keep an account for each name that it is told of. */
  private boolean hasACurrentName(Line line) {
    Knowledge known = core.knowledge();
    return (known.view().names().isStanding(line.loginName(), line.device())
            || ServiceRules.hasAPasswordsName(line, known.forLogins()))
        && !known.unbuilt().doubtsLogins(line.user(), line.device(), known.view());
  }

  /**
   * For a name that is not current here. The shard that offered it may have newer marks or a good
   * login under it, or may be a stand-in.
   */
  private CompletableFuture<Authorization> lookUpAtHome(Asker asker, long startMs) {
    Line line = asker.line();
    return naming
        .whileUnchanged(asker, () -> readsOf(asker).read(line))
        .thenCompose(
            summary ->
                core.progress
                    .await(
                        () ->
                            core.mirror.index() >= summary.markIndex()
                                || (isInUse(summary)
                                    && lookUp(asker) instanceof Authorization.Permit),
                        startMs + Core.HOLD_MS - core.loop.monotonicMs())
                    .thenApply(
                        caughtUp ->
                            isInUse(summary) || hasACurrentName(line)
                                ? lookUp(asker)
                                : new Authorization.Deny(
                                    caughtUp ? Refusal.BARRED : Refusal.NO_LEASE)));
  }

  private static boolean isInUse(LineSummary summary) {
    return summary.refusal().isEmpty() || summary.offered();
  }

  static Authorization byRules(@Nullable Rights rights, @Nullable CharSequence command) {
    if (rights == null) {
      return new Authorization.Deny(Refusal.NO_ROLE);
    }
    return command == null || rights.permits(command)
        ? new Authorization.Permit(rights)
        : new Authorization.Deny(Refusal.RULE);
  }

  private Authorization audited(Asker asker, @Nullable CharSequence command, Authorization answer) {
    if (answer instanceof Authorization.Permit) {
      permits.increment();
    }
    if (answer instanceof Authorization.Deny || core.settings.auditCommands()) {
      String outcome = answer instanceof Authorization.Deny(Refusal reason) ? reason.code() : "ok";
      String[] fields =
          asker.auditFields(
              "outcome",
              outcome,
              core.userNames.loggable(asker.user()),
              "command",
              command == null ? "" : ArgumentLists.plain(command.toString()));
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
