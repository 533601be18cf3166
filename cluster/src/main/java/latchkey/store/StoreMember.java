package latchkey.store;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import latchkey.consensus.Done;
import latchkey.consensus.GroupService;
import latchkey.consensus.NotLeaderException;
import latchkey.consensus.Replica;
import latchkey.consensus.ReplicatedLog;
import latchkey.consensus.Surroundings;
import latchkey.feed.Notice;
import latchkey.feed.Page;
import latchkey.feed.Prebuilder;
import latchkey.feed.View;
import latchkey.feed.Want;
import latchkey.link.Identity;
import latchkey.link.Service;
import latchkey.model.Decision;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.Standing;
import latchkey.model.estate.Lineage;
import latchkey.model.layout.Growth;
import latchkey.model.layout.Layout;
import latchkey.model.marks.LocalLock;
import latchkey.model.marks.LocalLocks;
import latchkey.model.marks.Minted;
import latchkey.model.platforms.Line;
import latchkey.runtime.Gate;
import latchkey.runtime.HealthLog;
import latchkey.store.follower.Finds;
import latchkey.store.follower.Follower;
import latchkey.store.locks.LocalLockDesk;
import latchkey.store.locks.LockCourier;
import latchkey.store.locks.LockList;
import latchkey.store.logins.BusyLines;
import latchkey.store.logins.LineSummary;
import latchkey.store.logins.LiveLines;
import latchkey.store.logins.LoginPage;
import latchkey.store.logins.LoginQuery;
import latchkey.store.logins.SessionRecord;
import latchkey.store.migration.HandOvers;
import latchkey.store.migration.shells.Bequest;
import latchkey.store.moves.DrainImporter;
import latchkey.store.moves.Importer;
import latchkey.store.moves.RenameFence;
import latchkey.store.tokens.MintGate;
import latchkey.store.tokens.Redemption;
import latchkey.store.tokens.Tokens;
import latchkey.store.tokens.Unsettled;
import latchkey.store.witness.Renewal;
import latchkey.store.witness.ServerMemory;
import latchkey.store.witness.ServerNote;
import latchkey.store.witness.Strain;
import latchkey.store.witness.Witness;
import latchkey.wire.Feature;
import org.jspecify.annotations.Nullable;

/** One of a shard's three members. Everything here runs on the loop. */
public final class StoreMember implements GroupService.Handler<StoreRequest> {
  /** Most of a commit is hand-offs between threads, which the next entries can overlap. */
  private static final Replica.Pace PACE = new Replica.Pace(3, 1, 2, 250);

  /** Leaves a sender that is ahead the time to hear that nothing was decided. */
  public static final long CATCH_UP_MS = 1000;

  /**
   * For a device that is moving here: as long as its server waits for a record, or for the rest.
   */
  private static final long RECORD_PATIENCE_MS = 30_000;

  private static final long PATIENCE_MS = 1750;

  /** Two regions may each take a token for the other's, if a step was called off. */
  private static final int MOST_CROSSINGS = 3;

  private final Surroundings around;
  private final Layout.Shard shard;
  private final StoreState state;
  private final HandOvers handOvers;
  private final Importer importer;
  private final DrainImporter drainImporter;
  private final RenameFence fence;
  private final Map<Layout.Shard, StoreClient> shards = new HashMap<>();
  private final Replica<StoreCommand> replica;
  private final GroupService<StoreRequest> service;
  private final Gate progress;
  private final Prebuilder views;
  private final Ceiling ceiling;
  private final MintGate mintGate;
  private @Nullable Witness witness;
  private @Nullable LockCourier courier;
  private @Nullable RestoreWatch restoreWatch;
  private long indexSeen;
  private long knownSeen;
  private long heardBacklogMs;

  private StoreMember(
      Surroundings direct,
      Layout.Shard shard,
      ReplicatedLog log,
      Executor builder,
      long heapBytes) {
    List<String> members = direct.layout().members(shard);
    around = direct.withDetoursThrough(members);
    this.shard = shard;
    state = new StoreState(shard, around.layout());
    around.layouts().follow(() -> state.mirror.view().growths());
    around.level().follow(state::level);
    replica = new Replica<>(around.loop(), log, state, StoreCommand.CODEC, PACE, around.random());
    service = new GroupService<>(direct, members, replica, StoreRequest.CODEC, this);
    progress = new Gate(around.loop());
    views = new Prebuilder(state.mirror, around.loop(), builder);
    handOvers = new HandOvers(around, replica, state, this::clientOf);
    importer = new Importer(around, shard, replica, state, this::sibling);
    fence = new RenameFence(around, shard, replica, state, this::clientOf);
    drainImporter = new DrainImporter(around, shard, replica, state, progress, this::clientOf);
    ceiling = new Ceiling(around, shard, replica, state);
    mintGate =
        new MintGate(
            around.loop(),
            around.self().region(),
            state,
            heapBytes,
            replica::surplusWaitMs,
            () -> witness == null ? heardBacklogMs : witness.backlogMs());
  }

  /**
   * Starts a member, and returns what answers its links. Call it from any thread.
   *
   * @param builder the thread of its {@link Prebuilder}
   * @param encoder the thread that makes its servers' patches
   */
  public static Service start(
      Surroundings around,
      Layout.Shard shard,
      ReplicatedLog log,
      Executor builder,
      Executor encoder,
      long heapBytes,
      ServerMemory servers) {
    var member = new StoreMember(around, shard, log, builder, heapBytes);
    around.loop().execute(() -> member.join(encoder, servers));
    return member.service;
  }

  private void join(Executor encoder, ServerMemory servers) {
    Layout layout = around.layout();
    service.compareClocks(
        shard.isWitness() ? layout.directoryMembers() : layout.members(shard.witness()));
    if (shard.isWitness()) {
      witness =
          new Witness(
              around,
              replica,
              state,
              this::commit,
              encoder,
              progress,
              mintGate::backlogMs,
              servers);
      courier = new LockCourier(around, replica, state, this::clientOf);
    } else {
      new Follower(
              around,
              new StoreClient(around, shard.witness()),
              state.mirror,
              Finds.NOWHERE,
              new WhileLeading())
          .start();
    }
    handOvers.start();
    restoreWatch = new RestoreWatch(around, shard, replica, state, ceiling);
    replica.start(this::progressed);
  }

  private CompletableFuture<?> commit(Page page) {
    return views.buildAndCommit(page, it -> replica.submit(new StoreCommand.Accept(it)));
  }

  private void progressed() {
    // First, so that a loss which it finds is in the log ahead of the requests that wait.
    requireNonNull(restoreWatch).progressed();
    if (indexSeen != markIndex() || knownSeen != state.mirror.known() + state.mirror.outlined()) {
      indexSeen = markIndex();
      knownSeen = state.mirror.known() + state.mirror.outlined();
      progress.recheck();
    }
    importer.progressed();
    drainImporter.progressed();
    handOvers.progressed();
    ceiling.progressed();
    if (witness != null) {
      witness.progressed();
      requireNonNull(courier).progressed();
    }
  }

  @Override
  public boolean allows(Identity caller, StoreRequest request) {
    boolean server = caller.kind() == Identity.Kind.SERVER;
    boolean ownWitness = shard.isWitness() && caller.region().equals(around.self().region());
    return switch (request) {
      case StoreRequest.Decide _,
          StoreRequest.ConfirmLines _,
          StoreRequest.FindToken _,
          StoreRequest.Account _,
          StoreRequest.ReadBusyLines _,
          StoreRequest.ListLogins _,
          StoreRequest.FindStranded _,
          StoreRequest.Settle _ ->
          server;
      case StoreRequest.ReadLines read -> server || read.lines().isEmpty();
      case StoreRequest.KeepRecord _ -> ownWitness && caller.kind() == Identity.Kind.DIRECTORY;
      case StoreRequest.Hand _ -> shard.isWitness() && caller.kind() == Identity.Kind.DIRECTORY;
      case StoreRequest.Poll _ -> ownWitness && caller.kind() != Identity.Kind.DIRECTORY;
      case StoreRequest.Fetch _ -> shard.isWitness() && caller.kind() != Identity.Kind.DIRECTORY;
      case StoreRequest.ListLocks _, StoreRequest.ListPollers _, StoreRequest.ReadNotices _ ->
          shard.isWitness() && server;
      case StoreRequest.Report _ ->
          shard.isWitness() && (server || around.layout().members(shard).contains(caller.id()));
      case StoreRequest.CountGuess _,
          StoreRequest.Tell _,
          StoreRequest.LockHere _,
          StoreRequest.Extend _,
          StoreRequest.ReadExtension _ ->
          ownWitness && server;
      case StoreRequest.PassLocks _ ->
          shard.isWitness()
              && around
                  .layout()
                  .members(around.layout().witnessOf(caller.region()))
                  .contains(caller.id());
      case StoreRequest.Bequeath _,
          StoreRequest.ReadLoss _,
          StoreRequest.FetchDrained _,
          StoreRequest.ReleaseStep _,
          StoreRequest.ForwardAbroad _ ->
          caller.kind() == Identity.Kind.STORE;
      case StoreRequest.FetchParcel _, StoreRequest.Forward _ ->
          caller.kind() == Identity.Kind.STORE && caller.region().equals(around.self().region());
    };
  }

  @Override
  public CompletableFuture<?> handle(Identity caller, StoreRequest request) {
    if (request instanceof StoreRequest.Report && caller.kind() == Identity.Kind.STORE) {
      return completedFuture(witness().report(caller));
    }
    if (!replica.isLeader()
        && !(asksOnlyForFacts(request)
            || request instanceof StoreRequest.ReadNotices
            || request instanceof StoreRequest.ListPollers)) {
      return failedFuture(new NotLeaderException());
    }
    return switch (request) {
      case StoreRequest.Decide(long markIndex, StoreCommand.FromServer command) ->
          decide(caller, markIndex, command);
      case StoreRequest.ReadLines(long markIndex, List<Line> lines) ->
          forLines(markIndex, lines, () -> completedFuture(liveAmong(lines, markIndex)));
      case StoreRequest.ConfirmLines(
              StoreRequest.ReadLines(long markIndex, List<Line> lines),
              var ahead,
              long known) ->
          forLines(
              markIndex,
              lines,
              () -> knowing(known).thenCompose(_ -> confirm(lines, markIndex, ahead)));
      case StoreRequest.ReadNotices() -> completedFuture(state.noticed());
      case StoreRequest.FindToken(var hash) ->
          completedFuture(new StoreRequest.FoundToken(state.tokens.unspent(hash)));
      case StoreRequest.Account(long markIndex, StoreCommand.Account account) ->
          atIndex(markIndex, () -> replica.submit(account));
      case StoreRequest.ReadBusyLines(long markIndex, long before) ->
          atIndex(markIndex, () -> completedFuture(busyBefore(before)));
      case StoreRequest.KeepRecord(StoreCommand.FromDirectory command) -> replica.submit(command);
      case StoreRequest.Settle(StoreCommand.Settle settle) ->
          state.deposits.wouldChange(settle, replica.nowMs())
              ? (settle.added().isEmpty() && settle.failed().isEmpty()
                  ? replica.submitInCompany(settle)
                  : replica.submit(settle))
              : completedFuture(new Unsettled(List.of()));
      case StoreRequest.FindStranded(long fromMs, long untilMs) ->
          replica.barrier().thenApply(_ -> state.deposits.decidedIn(fromMs, untilMs));
      case StoreRequest.Poll poll -> {
        requireNonNull(restoreWatch).heard(caller.id(), poll);
        yield witness().poll(caller, poll);
      }
      case StoreRequest.Fetch(Want want) -> witness().fetch(caller, want);
      case StoreRequest.Hand(List<Page> pages, long owed) -> {
        witness().handed.keep(pages, owed);
        yield completedFuture(Done.DONE);
      }
      case StoreRequest.Report() -> replica.barrier().thenApply(_ -> witness().report(caller));
      case StoreRequest.ListPollers() -> completedFuture(witness().pollers.known());
      case StoreRequest.Extend(var asked) -> replica.submit(new StoreCommand.Extend(asked));
      case StoreRequest.ReadExtension() ->
          replica.barrier().thenApply(_ -> state.extension.after(state.confirmedAtMs()));
      case StoreRequest.LockHere lock -> lockDesk().take(lock);
      case StoreRequest.PassLocks passed ->
          atIndex(passed.markIndex(), () -> lockDesk().take(passed));
      case StoreRequest.ListLocks() ->
          replica.barrier().thenApply(_ -> new LockList(state.localLocks().all()));
      case StoreRequest.Tell(ServerNote note) ->
          replica.isLeader()
              ? completedFuture(witness().told(caller, note))
              : CompletableFuture.failedFuture(new NotLeaderException());
      case StoreRequest.ListLogins list -> atIndex(list.markIndex(), () -> page(list));
      case StoreRequest.Bequeath(Lineage.Origin origin, long after) ->
          atIndex(origin.leftAt(), () -> bequest(origin, after));
      case StoreRequest.FetchParcel(Growth.Step step, int number) ->
          progress
              .await(() -> state.transfers.hasSeen(step), CATCH_UP_MS)
              .thenCompose(
                  seen ->
                      seen
                          ? completedFuture(state.transfers.parcel(step, number))
                          : failedFuture(behind()));
      case StoreRequest.ReadLoss() -> onceChecked(state.transfers::loss);
      case StoreRequest.FetchDrained(long markIndex, int number) ->
          atIndex(markIndex, () -> completedFuture(state.drains.parcel(markIndex, number)));
      case StoreRequest.ReleaseStep(long markIndex) ->
          atIndex(markIndex, () -> replica.submit(new StoreCommand.Release(markIndex)));
      case StoreRequest.Forward forward ->
          forwarded(forward, () -> state.transfers.hasReceived(forward.step()), 0);
      case StoreRequest.ForwardAbroad(StoreRequest.Forward forward, int crossings) ->
          forwarded(
              forward,
              () -> markIndex() >= forward.markIndex() && !state.drains.awaits(forward.step()),
              crossings);
      case StoreRequest.CountGuess guess -> completedFuture(guess).thenApply(witness()::countGuess);
    };
  }

  @Override
  public boolean asksOnlyForFacts(StoreRequest request) {
    return request instanceof StoreRequest.Fetch || request instanceof StoreRequest.Hand;
  }

  /** A region that has diverged offers its marks to nobody, and has caught up with no sender. */
  @Override
  public long markIndex() {
    return ceiling.hasDiverged() ? 0 : state.mirror.index();
  }

  private CompletableFuture<Decision> decide(
      Identity caller, long markIndex, StoreCommand.FromServer command) {
    mintGate.noteRequest();
    return switch (command) {
      case StoreCommand.Redeem redeem -> redeem(markIndex, redeem, 0);
      case StoreCommand.Mint mint ->
          mintGate
              .admit(caller, mint)
              .thenCompose(_ -> ceiling.requireWithinFor(mint.signIn()))
              .thenCompose(_ -> atIndex(markIndex, () -> submitOnceInherited(mint)));
      case StoreCommand.Inspect(Line line) ->
          atIndex(markIndex, () -> submitOnceInherited(command))
              .thenCompose(
                  summary ->
                      state.isMisnamed(line, markIndex)
                          ? failedFuture(Home.outdated())
                          : completedFuture(summary));
      default -> atIndex(markIndex, () -> submitOnceInherited(command));
    };
  }

  private CompletableFuture<LoginPage> page(StoreRequest.ListLogins list) {
    return importer
        .await(
            () ->
                list.query().toDisconnect()
                    || (!state.transfers.isDue() && !state.drains.isDueAt(list.markIndex())),
            CATCH_UP_MS)
        .thenCompose(
            _ -> {
              CompletableFuture<?> handedOver =
                  list.query().equals(LoginQuery.BARS)
                      ? handOvers.requireNoneDue()
                      : completedFuture(null);
              return handedOver;
            })
        .thenCompose(_ -> replica.barrier())
        .thenApply(_ -> state.page(list));
  }

  private CompletableFuture<Bequest> bequest(Lineage.Origin origin, long after) {
    String device = origin.from().place().name();
    return importer
        .await(() -> !state.transfers.awaits(device), PATIENCE_MS)
        .thenRun(() -> requireHeld(device))
        .thenCompose(_ -> handOvers.settlements.prepareToBequeath(origin.from()))
        .thenCompose(
            _ ->
                onceChecked(
                    () -> {
                      requireHeld(device);
                      return requireNonNull(state.inheritance()).bequest(origin, after);
                    }));
  }

  private void requireHeld(String device) {
    if (!state.transfers.holds(device) || state.inheritance() == null) {
      throw Home.outdated();
    }
  }

  /** A shard that was restored must find that out first, or it would hand over too little. */
  private <T> CompletableFuture<T> onceChecked(Supplier<T> answer) {
    return replica
        .barrier()
        .thenCompose(
            _ ->
                requireNonNull(restoreWatch).hasChecked()
                    ? completedFuture(answer.get())
                    : failedFuture(new Refused(Refusal.NO_STORE)));
  }

  private CompletableFuture<Decision> submitOnceInherited(StoreCommand.FromServer command) {
    String device = command.device();
    if (awaits(command)) {
      boolean isRecord =
          command instanceof StoreCommand.Start
              || command instanceof StoreCommand.End
              || command instanceof StoreCommand.Restart;
      return importer
          .await(() -> !awaits(command), isRecord ? RECORD_PATIENCE_MS : PATIENCE_MS)
          .thenCompose(_ -> handOvers.await(device))
          .thenCompose(_ -> replica.submit(command));
    }
    return handOvers.await(command.device()).thenCompose(_ -> replica.submit(command));
  }

  private boolean awaits(StoreCommand.FromServer command) {
    return state.transfers.awaits(command.device()) || state.drains.awaits(command);
  }

  /** Until the token is here, it would be taken for one that was never minted. */
  private CompletableFuture<Decision> forwarded(
      StoreRequest.Forward forward, BooleanSupplier arrived, int crossings) {
    return importer
        .await(arrived, PATIENCE_MS)
        .thenCompose(
            _ ->
                arrived.getAsBoolean()
                    ? redeem(forward.markIndex(), forward.redeem(), crossings)
                    : failedFuture(behind()));
  }

  private CompletableFuture<Decision> forward(
      long markIndex, StoreCommand.Redeem redeem, Tokens.Forwarded to, int crossings) {
    if (to.abroad().isPresent()) {
      var forward =
          new StoreRequest.Forward(
              Math.max(markIndex, markIndex()), to.step(), redeem.withoutRecord());
      return crossings >= MOST_CROSSINGS
          ? failedFuture(new Refused(Refusal.NO_STORE))
          : clientOf(to.abroad().get())
              .forward(new StoreRequest.ForwardAbroad(forward, crossings + 1))
              .thenApply(answer -> answer);
    }
    return sibling(to.shard())
        .forward(new StoreRequest.Forward(markIndex, to.step(), redeem.withoutRecord()))
        .thenApply(answer -> answer);
  }

  private StoreClient sibling(int number) {
    return clientOf(new Layout.Shard(shard.region(), number));
  }

  private StoreClient clientOf(Layout.Shard other) {
    return shards.computeIfAbsent(other, it -> new StoreClient(around, it));
  }

  /** A receipt answers whatever the sender's index or standing (P2). */
  private CompletableFuture<Decision> redeem(
      long markIndex, StoreCommand.Redeem asked, int crossings) {
    StoreCommand.Redeem redeem = mayHaveBeenSpent(asked) ? asked.fromNowhere() : asked;
    Redemption decided = state.tokens.decided(redeem);
    if (decided != null) {
      return completedFuture(decided);
    }
    if (wasMintedBy(state.outages.firstLevelRestartMs(), redeem)) {
      return failedFuture(new Refused(Refusal.UNKNOWN_TOKEN));
    }
    Tokens.Forwarded moved = state.tokens.forwarded(redeem.hash());
    if (moved != null) {
      return forward(markIndex, redeem, moved, crossings);
    }
    return reach(markIndex)
        .thenCompose(
            caughtUp ->
                caughtUp && ceiling.backs(redeem.standing())
                    ? fence
                        .before(redeem.line())
                        .thenCompose(_ -> submitOnceInherited(unlessHealed(redeem)))
                    : submitUnsure(redeem, caughtUp))
        .thenCompose(
            answer ->
                answer instanceof Tokens.Forwarded to
                    ? forward(markIndex, redeem, to, crossings)
                    : completedFuture(
                        isNotFound(answer) && mayHaveForgottenAMove()
                            ? Redemption.unknownOrForgotten()
                            : answer));
  }

  private StoreCommand.Redeem unlessHealed(StoreCommand.Redeem redeem) {
    Minted token = state.tokens.unspent(redeem.hash()).orElse(null);
    return token != null && ceiling.hasHealedSince(token.signIn())
        ? redeem.forbidden(Refusal.NOT_CUT)
        : redeem;
  }

  /** Levels 2 and 3 end no token when they go on from disks that may be old. */
  private boolean mayHaveBeenSpent(StoreCommand.Redeem redeem) {
    return state.outages.earlyRestart().filter(it -> wasMintedBy(it.fromMs(), redeem)).isPresent();
  }

  private boolean wasMintedBy(long timeMs, StoreCommand.Redeem redeem) {
    return timeMs != 0
        && state.tokens.expiresBy(
            redeem.hash(), timeMs + around.settings().tokenLifetime().toMillis());
  }

  /** A shard that is behind its sender may not know of a drain that has moved the token. */
  private CompletableFuture<Decision> submitUnsure(StoreCommand.Redeem redeem, boolean caughtUp) {
    return replica
        .submit(redeem.unsure())
        .thenCompose(
            answer ->
                !caughtUp && isNotFound(answer) ? failedFuture(behind()) : completedFuture(answer));
  }

  private static boolean isNotFound(Decision answer) {
    return answer instanceof Redemption it && !it.isFound() && !it.hasMovedOn();
  }

  private boolean mayHaveForgottenAMove() {
    long keptForMs = around.settings().tokenLifetime().toMillis() + Tokens.FORWARDING_MS;
    return state.drains.mayHaveForgottenAMove(
        state.outages.restartedAtMs(), replica.nowMs() - keptForMs);
  }

  /**
   * A yes needs no log entry. Each login that a mark could hit was opened before this member
   * applied that mark, so even a deposed leader that has the sender's marks knows of it.
   */
  private LiveLines liveAmong(List<Line> lines, long markIndex) {
    listAgain(lines);
    return read(
        lines, markIndex, state.knowledge().forLogins(), summary -> summary.refusal().isEmpty());
  }

  /** A request shows that its line has a session, whatever the records have said. */
  private void listAgain(List<Line> lines) {
    List<SessionRecord> uses =
        lines.stream()
            .filter(state.lines()::seemsStopped)
            .map(line -> new SessionRecord(SessionRecord.Kind.USE, line, "", 0, 0))
            .toList();
    if (!uses.isEmpty()) {
      var _ = replica.submit(new StoreCommand.Account(uses));
    }
  }

  /** A deposed leader may not know of a new login, and a device may be on its way here. */
  private CompletableFuture<LiveLines> confirm(
      List<Line> lines, long markIndex, List<Notice> ahead) {
    return importer
        .await(
            () ->
                lines.stream().map(Line::device).noneMatch(state.transfers::awaits)
                    && lines.stream().noneMatch(state.drains::awaits),
            PATIENCE_MS)
        .thenCompose(_ -> replica.barrier())
        .thenApply(_ -> read(lines, markIndex, viewWith(ahead), _ -> true));
  }

  /** Below level 6 only a witness has notices, so a server sends those that bear on its lines. */
  private View viewWith(List<Notice> sent) {
    return sent.isEmpty() ? state.knowledge().forLogins() : state.mirror.view().withMarksOf(sent);
  }

  /**
   * Another region's server may be far ahead. For lines that stay where they are, notices will do.
   */
  private <T> CompletableFuture<T> forLines(
      long markIndex, List<Line> lines, Supplier<CompletableFuture<T>> then) {
    BooleanSupplier noticed =
        () ->
            Feature.NOTICES_EVERYWHERE.isOnAt(state.level())
                && !ceiling.hasDiverged()
                && state.mirror.outlined() >= markIndex
                && lines.stream().noneMatch(it -> state.mirror.outlook().moves(it, markIndex()));
    return progress
        .await(() -> markIndex() >= markIndex || noticed.getAsBoolean(), CATCH_UP_MS)
        .thenCompose(ready -> ready ? then.get() : failedFuture(behind()));
  }

  private CompletableFuture<Void> knowing(long index) {
    return progress
        .await(() -> state.mirror.outlined() >= index, CATCH_UP_MS)
        .thenCompose(knows -> knows ? completedFuture(null) : failedFuture(behind()));
  }

  private LiveLines read(List<Line> lines, long markIndex, View by, Predicate<LineSummary> wanted) {
    long nowMs = replica.nowMs();
    long known = state.mirror.outlook().reach();
    return new LiveLines(
        lines.stream()
            .map(
                line ->
                    Optional.of(state.lines().summary(line, by, nowMs).knowing(known))
                        .filter(wanted)
                        .filter(_ -> !state.transfers.isElsewhere(line.device()))
                        .filter(summary -> state.drains.mayGive(line, summary))
                        .or(() -> state.drains.yesForOutgoing(line, by, nowMs))
                        .filter(
                            it ->
                                markIndex <= state.mirror.index()
                                    || !it.refusal().equals(Optional.of(Refusal.NO_LOGIN)))
                        .filter(_ -> !state.isMisnamed(line, markIndex))
                        .filter(_ -> !state.knowledge().doubts(line.user(), line.device())))
            .toList());
  }

  /** Hundreds of servers may start at once, and none of them needs this. */
  private BusyLines busyBefore(long number) {
    mintGate.noteRequest();
    return mintGate.backlogMs() == 0
        ? state.lines().busyBefore(number, replica.nowMs())
        : BusyLines.NONE;
  }

  private <T> CompletableFuture<T> atIndex(long markIndex, Supplier<CompletableFuture<T>> then) {
    return reach(markIndex).thenCompose(caughtUp -> caughtUp ? then.get() : failedFuture(behind()));
  }

  /** A deposed leader is behind for good, and the sender should look for the new one. */
  private RuntimeException behind() {
    return replica.isLeader() ? new Refused(Refusal.NO_STORE) : new NotLeaderException();
  }

  private CompletableFuture<Boolean> reach(long markIndex) {
    return progress.await(() -> markIndex() >= markIndex, CATCH_UP_MS);
  }

  private LocalLockDesk lockDesk() {
    return new LocalLockDesk(replica, state, around.settings().stalenessCeiling().toMillis());
  }

  private Witness witness() {
    return requireNonNull(witness);
  }

  /** Another shard takes its marks from the witness, through its own log. It needs no lease. */
  private final class WhileLeading implements Follower.Owner {
    private final HealthLog divergence = new HealthLog(around.loop(), around.self().id());

    @Override
    public CompletableFuture<?> accept(Page page) {
      return commit(page);
    }

    @Override
    public void renewed(Renewal renewal, long sentAtMs) {
      divergence.well();
      ceiling.renewed(renewal, sentAtMs);
      heardBacklogMs = renewal.backlogMs();
    }

    @Override
    public void listed(List<LocalLock> locks) {
      LocalLocks held = state.localLocks();
      if (Feature.LOCAL_LOCKS_THAT_FOLLOW.isOnAt(state.level())
          && !held.following(locks, state.mirror.view().marks()).equals(held)) {
        var _ = replica.submit(new StoreCommand.HoldLocks(locks)); // Or else at the next renewal.
      }
    }

    @Override
    public void diverged() {
      divergence.unwell(
          "its marks have diverged from its witness's. See 'Marks that have diverged' in the runbook");
    }

    @Override
    public Standing standing() {
      return Standing.UNSURE;
    }

    @Override
    public Strain strain() {
      return new Strain(mintGate.backlogMs(), 0);
    }

    @Override
    public boolean isPatient() {
      return true;
    }

    @Override
    public boolean isActive() {
      return replica.isLeader();
    }
  }
}
