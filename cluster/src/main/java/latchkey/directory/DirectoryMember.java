package latchkey.directory;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import latchkey.consensus.GroupClient;
import latchkey.consensus.GroupService;
import latchkey.consensus.Position;
import latchkey.consensus.Replica;
import latchkey.consensus.ReplicatedLog;
import latchkey.consensus.Surroundings;
import latchkey.feed.Fetched;
import latchkey.feed.Notices;
import latchkey.feed.PackedNotices;
import latchkey.feed.Publisher;
import latchkey.feed.Want;
import latchkey.link.Identity;
import latchkey.link.Lane;
import latchkey.link.Service;
import latchkey.model.Decision;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.estate.Account;
import latchkey.model.layout.Drains;
import latchkey.model.layout.Growth;
import latchkey.model.layout.Layout;
import latchkey.model.marks.Subject;
import latchkey.runtime.Gate;
import latchkey.runtime.Loop;
import latchkey.wire.Feature;
import latchkey.wire.Level;
import org.slf4j.LoggerFactory;

/** One of the directory's three members. Everything here runs on the loop. */
public final class DirectoryMember implements GroupService.Handler<DirectoryRequest> {
  private static final Replica.Pace PACE = new Replica.Pace(Tail.ENTRIES_IN_FLIGHT, 2, 0, 500);
  private static final long MAX_PATIENCE_MS = 3000;
  private static final long PEER_TIMEOUT_MS = 500;
  private static final long READING_MS = 20_000;
  private static final long PROMPT_COMMIT_MS = 500;
  private static final long MAX_PRUNE_PERIOD_MS = 600_000;

  /** Covers a lease, and clocks that disagree between regions. */
  private static final long PRUNE_SLACK_MS = 60_000;

  private final Loop loop;
  private final DirectoryState state = new DirectoryState();
  private final Replica<DirectoryCommand> replica;
  private final GroupService<DirectoryRequest> service;
  private final GroupClient<DirectoryRequest> group;
  private final List<String> peers;
  private final Publisher publisher;
  private final Notices notices = Notices.of(state.mirror());
  private final NamesUpgrade upgrade;
  private final MarkWindow markWindow;
  private final SilentRegions silentRegions;
  private final Gate progress;
  private final AdminRescue rescue;
  private final DirectoryCommand.Found founding;
  private final Layout layout;
  private final String region;
  private final BiConsumer<String, List<String>> audit;

  /** In memory only. The other regions' members keep theirs while one region is restored. */
  private final Map<Layout.Shard, Long> shardNotesMs = new HashMap<>();

  private final RandomGenerator random;
  private boolean salting;
  private long nextReadingMs = Long.MIN_VALUE;
  private long foundingReign = -1;

  private DirectoryMember(
      Surroundings around,
      ReplicatedLog log,
      DirectoryCommand.Found founding,
      BiConsumer<String, List<String>> audit,
      AdminRescue.KeyDrop drop,
      SilentRegions.Post post) {
    this.audit = audit;
    random = around.random();
    this.loop = around.loop();
    layout = around.layout();
    region = around.self().region();
    this.founding = founding;
    around.level().follow(state::level);
    around.layouts().follow(() -> state.mirror().view().growths());
    List<String> members = around.layout().directoryMembers();
    peers = members.stream().filter(id -> !id.equals(around.self().id())).toList();
    group = new GroupClient<>(around, members, DirectoryRequest.CODEC, Refusal.UNKNOWN_OUTCOME);
    replica = new Replica<>(loop, log, state, DirectoryCommand.CODEC, PACE, around.random());
    service = new GroupService<>(around, members, replica, DirectoryRequest.CODEC, this);
    publisher = Publisher.of(state.mirror(), loop);
    upgrade = new NamesUpgrade(replica, state.mirror(), publisher);
    markWindow = new MarkWindow(loop, state::level);
    silentRegions = new SilentRegions(around, state.mirror(), publisher, notices, post);
    progress = new Gate(loop);
    rescue = new AdminRescue(around, replica, state.mirror(), drop, audit);
  }

  /**
   * Starts a member, and returns what answers its links. Call it from any thread.
   *
   * @param firstAdmin used only while the directory has no principal at all
   * @param firstLevel that of a new directory. A test may found one as an older release did
   * @param audit is told which witness added what to a restore. It must not block
   */
  public static Service start(
      Surroundings around,
      ReplicatedLog log,
      Account firstAdmin,
      int firstLevel,
      BiConsumer<String, List<String>> audit,
      AdminRescue.KeyDrop drop,
      SilentRegions.Post post) {
    var member =
        new DirectoryMember(
            around, log, new DirectoryCommand.Found(firstAdmin, firstLevel), audit, drop, post);
    around.loop().execute(() -> member.join(around));
    return member.service;
  }

  private void join(Surroundings around) {
    service.compareClocks(layout.members(layout.witnessOf(around.self().region())));
    long markLifetimeMs = around.settings().markLifetime().toMillis() + PRUNE_SLACK_MS;
    loop.every(
        Math.min(MAX_PRUNE_PERIOD_MS, markLifetimeMs / 10),
        () -> submit(new DirectoryCommand.Prune(markLifetimeMs)));
    replica.start(this::progressed);
  }

  private void progressed() {
    progress.recheck();
    if (replica.isLeader() && !salting && state.needsSalt()) {
      salting = true;
      replica
          .submit(new DirectoryCommand.AddSalt(random.nextLong()))
          .whenComplete((_, _) -> salting = false);
    }
    if (replica.isLeader() && foundingReign != replica.reign()) {
      foundingReign = replica.reign();
      // In a later era an empty directory is one that was lost, and witnesses would copy it.
      if (!state.isFounded() && replica.term() >>> Position.ERA_SHIFT == 0) {
        replica.submit(founding, founding.level());
      } else if (replica.term() >>> Position.ERA_SHIFT != 0) {
        rescue.startIfDue();
      }
    }
  }

  @Override
  public boolean allows(Identity caller, DirectoryRequest request) {
    return switch (request) {
      case DirectoryRequest.AwaitIndex _ -> caller.kind() != Identity.Kind.SERVER || isNear(caller);
      case DirectoryRequest.AskAPeer _, DirectoryRequest.LookAhead _ ->
          caller.kind() == Identity.Kind.STORE;
      case DirectoryRequest.Fetch _, DirectoryRequest.PackNotices _, DirectoryRequest.Outline _ ->
          caller.kind() != Identity.Kind.DIRECTORY;
      case DirectoryRequest.FindRestore _, DirectoryRequest.Deny _, DirectoryRequest.Round _ ->
          isWitness(caller);
      case DirectoryRequest.CheckMajority _ ->
          caller.kind() == Identity.Kind.SERVER || isWitness(caller);
      case DirectoryRequest.Advance(Growth growth) ->
          growth.added().stream().anyMatch(shard -> layout.members(shard).contains(caller.id()));
      case DirectoryRequest.AdvanceDrain _ -> caller.kind() == Identity.Kind.STORE;
      case DirectoryRequest.NoteShard note ->
          Layout.POSSIBLE_SHARDS.contains(note.shard())
              && layout.members(note.shard()).contains(caller.id());
      case DirectoryRequest.BeginReading _,
          DirectoryRequest.DenyAudited _,
          DirectoryRequest.EndReading _,
          DirectoryRequest.CheckReach _,
          DirectoryRequest.CommitMarks _,
          DirectoryRequest.Enlist _,
          DirectoryRequest.FindUptake _,
          DirectoryRequest.ListCodeLocks _,
          DirectoryRequest.ListRounds _,
          DirectoryRequest.ListServers _,
          DirectoryRequest.Propose _,
          DirectoryRequest.Raise _,
          DirectoryRequest.Upgrade _,
          DirectoryRequest.ReadLocks _ ->
          caller.kind() == Identity.Kind.SERVER;
    };
  }

  @Override
  public CompletableFuture<?> handle(Identity caller, DirectoryRequest request) {
    return switch (request) {
      case DirectoryRequest.AwaitIndex(long index, long patienceMs) ->
          progress
              .await(() -> markIndex() >= index, Math.min(patienceMs, MAX_PATIENCE_MS))
              .thenApply(_ -> applied());
      case DirectoryRequest.Round(Uptake uptake) -> {
        // Before the upgrade nobody serves, and the level has no form for notices or outlines.
        if (state.level() >= Level.OLDEST_SERVED) {
          markWindow.heard(caller.region(), uptake);
          silentRegions.heard(caller, uptake);
        }
        yield completedFuture(applied());
      }
      case DirectoryRequest.Fetch _ when !state.isFounded() || state.needsSalt() ->
          failedFuture(new Refused(Refusal.NO_MAJORITY));
      case DirectoryRequest.Fetch(Want want) -> completedFuture(new Fetched(publisher.page(want)));
      case DirectoryRequest.LookAhead(long after, long chain, boolean begun) ->
          completedFuture(new Fetched(notices.after(after, chain, begun)));
      case DirectoryRequest.PackNotices(
              DirectoryRequest.LookAhead(long after, long chain, boolean begun)) ->
          completedFuture(PackedNotices.of(notices.after(after, chain, begun), state.level()));
      case DirectoryRequest.Outline(long after) ->
          completedFuture(new Fetched(notices.outlineAfter(after, state.level())));
      case DirectoryRequest.FindUptake() ->
          silentRegions
              .uptakeOf(caller.region())
              .map(CompletableFuture::completedFuture)
              .orElseGet(() -> failedFuture(new Refused(Refusal.NO_STORE)));
      case DirectoryRequest.NoteShard note -> completedFuture(noteShard(note));
      case DirectoryRequest.ListRounds() -> completedFuture(silentRegions.lastRounds());
      case DirectoryRequest.AskAPeer() ->
          firstPeerToApply(0, 0, Refusal.NO_MAJORITY).thenCompose(this::onceAppliedHere);
      case DirectoryRequest.CheckMajority() ->
          replica.barrier().thenApply(_ -> new Majority(replica.nowMs(), markIndex()));
      case DirectoryRequest.CheckReach() ->
          !isNear(caller) && replica.commitsWithin(PROMPT_COMMIT_MS)
              ? completedFuture(new Majority(replica.nowMs(), markIndex()))
              : handle(caller, new DirectoryRequest.CheckMajority());
      case DirectoryRequest.CommitMarks(Proposal.WriteMarks marks) -> commit(caller, marks);
      case DirectoryRequest.ReadLocks(Subject subject) ->
          replica.barrier().thenApply(_ -> state.locksOn(subject));
      case DirectoryRequest.ListCodeLocks(String after, int most) ->
          replica.barrier().thenApply(_ -> state.codeLocksAfter(after, most));
      case DirectoryRequest.Enlist(long startedMs, var last) ->
          replica.submit(
              new DirectoryCommand.Enlist(caller.id(), caller.region(), startedMs, last));
      case DirectoryRequest.ListServers(long fromMs, long untilMs) ->
          completedFuture(state.servers.during(fromMs, untilMs));
      case DirectoryRequest.FindRestore(long index, int level) ->
          onceAtLevel(level, index)
              .thenApply(
                  _ ->
                      new DirectoryRequest.FoundRestore(
                          state.lastRestore().lacking(index, state.mirror().view()), markIndex()));
      case DirectoryRequest.Deny(LateDenials late) -> deny(caller, new DirectoryCommand.Deny(late));
      case DirectoryRequest.BeginReading() -> replica.barrier().thenApply(_ -> beginReading());
      case DirectoryRequest.DenyAudited(AuditedDenials lost) ->
          deny(caller, new DirectoryCommand.DenyAudited(lost));
      case DirectoryRequest.EndReading(long untilMs) ->
          replica.submit(new DirectoryCommand.EndReading(untilMs));
      case DirectoryRequest.Advance(Growth growth) ->
          submit(new DirectoryCommand.Advance(growth))
              .thenCompose(saved -> appliedByAPeer((Saved) saved));
      case DirectoryRequest.AdvanceDrain(Drains.Progress news) ->
          submit(new DirectoryCommand.AdvanceDrain(news))
              .thenCompose(saved -> appliedByAPeer((Saved) saved));
      case DirectoryRequest.Raise raise -> replica.barrier().thenCompose(_ -> raise(raise));
      case DirectoryRequest.Upgrade asked ->
          upgrade.commit(asked).thenCompose(saved -> appliedByAPeer((Saved) saved));
      case DirectoryRequest.Propose(Proposal proposal) ->
          submit(new DirectoryCommand.Proposed(proposal))
              .thenCompose(
                  result ->
                      result instanceof Saved saved
                          ? appliedByAPeer(saved)
                          : completedFuture(result));
    };
  }

  @Override
  public boolean asksOnlyForFacts(DirectoryRequest request) {
    return request instanceof DirectoryRequest.Fetch
        || request instanceof DirectoryRequest.LookAhead
        || request instanceof DirectoryRequest.PackNotices
        || request instanceof DirectoryRequest.Outline;
  }

  @Override
  public long markIndex() {
    return state.isFounded() ? state.mirror().index() : 0;
  }

  private CompletableFuture<Decision> submit(DirectoryCommand change) {
    Supplier<CompletableFuture<Decision>> save = () -> upgrade.inTurn(() -> replica.submit(change));
    return change instanceof DirectoryCommand.Proposed(Proposal.WriteMarks marks)
        ? markWindow.inTurn(marks, save)
        : save.get();
  }

  private Applied applied() {
    return new Applied(markIndex(), state.mirror().view().chain(), state.nowMs());
  }

  private boolean isWitness(Identity caller) {
    return layout.members(layout.witnessOf(caller.region())).contains(caller.id());
  }

  private boolean isNear(Identity caller) {
    return caller.region().equals(region);
  }

  /** A far caller's own member hears of the commit as soon as the caller does. */
  private CompletableFuture<DirectoryRequest.Committed> commit(
      Identity caller, Proposal.WriteMarks marks) {
    if (isNear(caller)) {
      return handle(caller, new DirectoryRequest.Propose(marks))
          .thenApply(saved -> new DirectoryRequest.Committed(((Saved) saved).index(), true));
    }
    return submit(new DirectoryCommand.Proposed(marks))
        .thenApply(
            saved -> {
              tellFollowers();
              return new DirectoryRequest.Committed(((Saved) saved).index(), false);
            });
  }

  /** The next entry is what tells the followers of a commit. */
  private void tellFollowers() {
    replica.barrier();
  }

  /** A restore or an override may have lost the commit of a level that a witness has reached. */
  private CompletableFuture<Decision> onceAtLevel(int level, long index) {
    return level > state.level() && state.isFounded()
        ? replica.submit(new DirectoryCommand.Regain(level, index), level)
        : replica.barrier();
  }

  private CompletableFuture<Decision> raise(DirectoryRequest.Raise raise) {
    ChangeRules.checkAdmin(raise.by(), state.mirror().view(), replica.nowMs());
    return replica
        .submit(new DirectoryCommand.Raise(raise.level()), raise.level())
        .thenCompose(saved -> appliedByAPeer((Saved) saved));
  }

  /** One server at a time, since a whole crowd would search for the same records. */
  private DirectoryRequest.Reading beginReading() {
    boolean granted = state.unreadAudit.period().isPresent() && loop.monotonicMs() >= nextReadingMs;
    if (granted) {
      nextReadingMs = loop.monotonicMs() + READING_MS;
    }
    return new DirectoryRequest.Reading(state.unreadAudit.period(), granted);
  }

  private CompletableFuture<Decision> deny(Identity caller, DirectoryCommand denials) {
    return submit(denials)
        .thenCompose(
            result -> {
              var taken = (LastRestore.Taken) result;
              if (!taken.lines().isEmpty()) {
                audit.accept(caller.id(), taken.lines());
                if (AdminRescue.isDue(state.mirror().view())) {
                  rescue.startIfDue();
                } else if (!ChangeRules.hasAnAdmin(state.mirror().view())) {
                  LoggerFactory.getLogger(DirectoryMember.class)
                      .error(
                          "No admin can sign in any more. Stop all three directory members, and run 'latchkey restore', which adds one. See 'Restore the directory' in the runbook");
                }
              }
              return appliedByAPeer(new Saved(taken.index()));
            });
  }

  /** A shard holds nothing until it is added, and until then its members may be thrown away. */
  private DirectoryRequest.ShardNote noteShard(DirectoryRequest.NoteShard note) {
    if (!layout.has(note.shard()) && state.mirror().view().growths().adding(note.shard()) == null) {
      return new DirectoryRequest.ShardNote(
          Feature.CAUTIOUS_RESTORES.isOnAt(state.level())
              ? DirectoryClient.NOT_ADDED
              : note.entryMs());
    }
    return new DirectoryRequest.ShardNote(
        shardNotesMs.merge(
            note.shard(),
            note.entryMs(),
            (noted, offered) -> noted == note.checkedMs() ? Math.max(noted, offered) : noted));
  }

  /** Once two members have applied a change, any two reveal it, even with no leader (P5, P6). */
  private CompletableFuture<Decision> appliedByAPeer(Saved saved) {
    tellFollowers();
    return firstPeerToApply(saved.index(), MAX_PATIENCE_MS, Refusal.UNKNOWN_OUTCOME)
        .thenApply(_ -> saved);
  }

  /**
   * The witness can fetch only from this member. An index that it could not fetch would leave its
   * region with no lease, where it should count as cut and serve (P7).
   */
  private CompletableFuture<PeerApplied> onceAppliedHere(PeerApplied peer) {
    return progress
        .await(() -> markIndex() >= peer.applied().index(), PEER_TIMEOUT_MS)
        .thenApply(
            reached -> {
              if (!reached) {
                throw new Refused(Refusal.NO_MAJORITY);
              }
              return peer;
            });
  }

  private CompletableFuture<PeerApplied> firstPeerToApply(
      long index, long patienceMs, Refusal ifNeither) {
    var result = new CompletableFuture<PeerApplied>();
    var await = new DirectoryRequest.AwaitIndex(index, patienceMs);
    var answers =
        peers.stream()
            .map(
                peer ->
                    group
                        .ask(peer, await, Applied.class, Lane.LIVE, patienceMs + PEER_TIMEOUT_MS)
                        .thenAccept(
                            applied -> {
                              if (applied.index() >= index) {
                                result.complete(new PeerApplied(peer, applied));
                              }
                            }))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture.allOf(answers)
        .whenComplete((_, _) -> result.completeExceptionally(new Refused(ifNeither)));
    return result;
  }
}
