package latchkey.store.witness;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static latchkey.model.LeaseTimes.COMFORTABLE_LEASE_MS;
import static latchkey.model.LeaseTimes.LEASE_MS;
import static latchkey.model.LeaseTimes.POLL_HOLD_MS;

import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongSupplier;
import latchkey.consensus.Done;
import latchkey.consensus.RecentReply;
import latchkey.consensus.Replica;
import latchkey.consensus.SharedReply;
import latchkey.consensus.Surroundings;
import latchkey.directory.Uptake;
import latchkey.feed.Losses;
import latchkey.feed.Page;
import latchkey.feed.PatchPublisher;
import latchkey.feed.Publisher;
import latchkey.feed.RecentLosses;
import latchkey.feed.View;
import latchkey.feed.Want;
import latchkey.link.Identity;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.Standing;
import latchkey.model.marks.LocalLock;
import latchkey.model.marks.LocalLocks;
import latchkey.runtime.Gate;
import latchkey.runtime.Loop;
import latchkey.store.StoreCommand;
import latchkey.store.StoreRequest;
import latchkey.store.StoreState;
import latchkey.store.locks.LockList;
import latchkey.wire.Feature;
import latchkey.wire.Level;

/** What the first shard of a region does besides: it follows the directory, and renews leases. */
public final class Witness {
  private record Polled(Standing standing, long markIndex, long atMs, int level) {}

  private static final long MAX_FETCH_HOLD_MS = 1000;

  private static final long FORGET_SERVER_MS = 3_600_000;

  /**
   * A report lists every server, and every server asks for one. So it is reused for a millisecond
   * for each so many of them, which keeps its share of the loop the same at any size.
   */
  private static final int SERVERS_PER_MS = 10;

  private final Loop loop;
  private final long ceilingMs;
  private final Replica<StoreCommand> replica;
  private final StoreState state;
  private final String region;
  private final Gate progress;
  private final Publisher publisher;
  private final PatchPublisher<SharedReply> pages;
  private final RecentLosses losses;
  private final RegionLease lease;
  private final Rounds rounds;
  private final Watchers watchers;
  private final RecentReply lastReport;
  public final Pollers pollers;
  public final HandedPages handed;
  private final Guesses guesses = new Guesses();
  private final RegionStrain strain = new RegionStrain();
  private final LongSupplier ownBacklogMs;
  private final Map<String, Polled> servers = new TreeMap<>();
  private final Map<String, ServerNote> notes = new TreeMap<>();

  /** The servers that its peers know of. */
  private final Map<String, Polled> inherited = new TreeMap<>();

  /** Polls that wait here are looked at only when there is news, not at each entry. */
  private final Gate news;

  private long newsSeen;
  private LocalLocks locksSeen = LocalLocks.NONE;
  private long locksChangedAtMs;
  private long ledReign = -1;
  private long ledSinceMs;

  public Witness(
      Surroundings around,
      Replica<StoreCommand> replica,
      StoreState state,
      Function<Page, CompletableFuture<?>> commit,
      Executor encoder,
      Gate progress,
      LongSupplier ownBacklogMs,
      ServerMemory memory) {
    this.ownBacklogMs = ownBacklogMs;
    this.loop = around.loop();
    this.ceilingMs = around.settings().stalenessCeiling().toMillis();
    this.replica = replica;
    this.state = state;
    this.progress = progress;
    region = around.self().region();
    publisher = Publisher.of(state.mirror, loop);
    pages =
        new PatchPublisher<>(
            state.mirror,
            publisher,
            loop,
            encoder,
            around.random(),
            new PageReplies(loop)::of,
            PageReplies::ofAPatch);
    losses = RecentLosses.of(state.mirror);
    news = new Gate(loop);
    lastReport = new RecentReply(loop);
    int ownRegion = around.layout().indexOf(region);
    watchers = new Watchers(this::liveServers, () -> around.layout().shardsIn(ownRegion));
    handed = new HandedPages(loop, replica, state);
    locksChangedAtMs = loop.monotonicMs();
    lease = new RegionLease(loop, state.mirror, this::progressed);
    rounds =
        new Rounds(
            around, replica, state, commit, publisher, handed, lease, progress, this::uptake);
    rounds.start();
    new PeersServers(around, this::inherit).start();
    pollers = new Pollers(loop, memory, FORGET_SERVER_MS);
  }

  public void progressed() {
    handed.progressed();
    rounds.progressed();
    if (replica.isLeader() && ledReign != replica.reign()) {
      ledReign = replica.reign();
      ledSinceMs = loop.monotonicMs();
      notes.clear();
    }
    if (newsSeen != newsCount() || locksSeen != state.localLocks()) {
      newsSeen = newsCount();
      if (locksSeen.fingerprint() != state.localLocks().fingerprint()) {
        locksChangedAtMs = loop.monotonicMs();
      }
      locksSeen = state.localLocks();
      news.recheck();
    }
  }

  /**
   * P9 rests on the barrier for a server that has just started: the reply names every mark that the
   * region had committed when the poll arrived, and so every mark that any of its servers ever
   * enforced. Once it has met such a reply, its leases need not wait for the log.
   */
  public CompletableFuture<Renewal> poll(Identity caller, StoreRequest.Poll poll) {
    long arrivedAtMs = loop.monotonicMs();
    if (caller.kind() == Identity.Kind.SERVER) {
      servers.put(
          caller.id(), new Polled(poll.standing(), poll.markIndex(), arrivedAtMs, caller.level()));
      pollers.heard(caller.id(), state.mirror.view());
    }
    strain.heard(caller, poll.strain(), poll.standing().serves(), arrivedAtMs);
    boolean behind =
        heldBy(poll) < state.mirror.index()
            || lacksNotices(caller, poll)
            || !outlinesFor(poll).isEmpty();
    boolean eager =
        !poll.patient()
            && lease.endMs() - arrivedAtMs > COMFORTABLE_LEASE_MS
            && !mayOweMarks()
            && !isAhead(caller, poll);
    long seen = newsCount();
    CompletableFuture<?> complete =
        poll.caughtUp() || poll.standing().serves()
            ? completedFuture(Done.DONE)
            : replica.barrier();
    CompletableFuture<?> found = handed.commit(poll.found());
    return news.await(
            () ->
                !replica.isLeader()
                    || behind
                    || eager
                    || newsCount() != seen
                    || lacksLocks(caller, poll),
            POLL_HOLD_MS)
        .thenCompose(_ -> complete)
        .thenCompose(_ -> found)
        .thenCompose(_ -> backLease())
        .thenApply(_ -> renewalFor(caller, poll, arrivedAtMs));
  }

  private Renewal renewalFor(Identity caller, StoreRequest.Poll poll, long arrivedAtMs) {
    Optional<Losses> lost =
        poll.covered() == 0 ? Optional.empty() : losses.after(poll.covered(), poll.coveredChain());
    return new Renewal(
        state.mirror.index(),
        newsFor(caller, heldBy(poll), lost.isPresent()),
        leaseEndMs(caller, poll) - arrivedAtMs,
        rounds.confirmationAgeMs() - (loop.monotonicMs() - arrivedAtMs),
        lease.seemsCut(rounds.confirmationAgeMs()),
        replica.nowMs(),
        backlogMs(),
        strain.isOverShare(caller, loop.monotonicMs()),
        lacksLocks(caller, poll)
            ? Optional.of(new LockList(state.localLocks().all()))
            : Optional.empty(),
        state.deposits.oldestWaitMs(replica.nowMs()),
        notes.containsKey(caller.id()),
        state.outages.lastEntryMs(),
        lacksNotices(caller, poll)
            ? Optional.of(state.mirror.noticed().after(poll.known()))
            : Optional.empty(),
        state.closedAtMs(),
        mayCatchUp(),
        outlinesFor(poll),
        lost,
        ceilingMs,
        strain.mostOthersAreWell(caller, loop.monotonicMs()),
        watchers.unwatchedBy(caller.id(), loop.monotonicMs()));
  }

  private List<String> liveServers() {
    long sinceMs = loop.monotonicMs() - RegionReport.Server.SILENT_MS;
    return servers.entrySet().stream()
        .filter(it -> it.getValue().atMs() >= sinceMs)
        .map(Map.Entry::getKey)
        .toList();
  }

  private static long heldBy(StoreRequest.Poll poll) {
    return Math.max(poll.markIndex(), poll.held());
  }

  /**
   * Whatever goes with a reply is encoded and encrypted on this loop, once for each server. So a
   * server that lacks much gets none of it, and fetches it from another member. The shards are few,
   * and logins wait for them.
   */
  private Page.Deltas newsFor(Identity caller, long held, boolean isLeasedWithout) {
    boolean fetchesBulk =
        caller.kind() == Identity.Kind.SERVER && caller.level() >= Level.of(Losses.class);
    int mostBytes = isLeasedWithout ? PatchPublisher.LEAST_BYTES : Publisher.PAGE_BYTES;
    return publisher.deltas(
        held, fetchesBulk && publisher.workAfter(held) > mostBytes ? 0 : Publisher.PAGE_BYTES);
  }

  private boolean mayCatchUp() {
    long quietMs =
        Math.min(loop.monotonicMs() - locksChangedAtMs, replica.nowMs() - state.closedAtMs());
    return quietMs > 2 * LocalLock.LIST_HOLDS_MS && !mayOweMarks();
  }

  /** A server that has no lease holds no writer back. */
  private Uptake uptake(boolean needsAnOutline) {
    long sinceMs = loop.monotonicMs() - LEASE_MS;
    LongSummaryStatistics current =
        servers.values().stream()
            .filter(it -> it.standing() == Standing.CURRENT && it.atMs() > sinceMs)
            .mapToLong(Polled::markIndex)
            .summaryStatistics();
    View view = state.mirror.view();
    return new Uptake(
        view.index(),
        view.chain(),
        Math.min(view.index(), current.getMin()),
        (int) current.getCount(),
        handed.outlined(),
        needsAnOutline);
  }

  /**
   * Only the region's present leader can say that the region is cut, and not just itself, or that
   * it has no more local locks.
   */
  private CompletableFuture<?> backLease() {
    boolean ledLately = lease.endMs() <= replica.ledAtMs() + LocalLock.LIST_HOLDS_MS;
    return replica.isLeader() && lease.isConfirmed() && ledLately
        ? completedFuture(Done.DONE)
        : replica.barrier();
  }

  /**
   * Such a server's snapshots may be of another history, and no chain here could show that (P9). A
   * witness that has lost its disks may rightly be behind those that were running, and gives the
   * others no lease to serve by until it has been confirmed.
   */
  private boolean isAhead(Identity caller, StoreRequest.Poll poll) {
    return caller.kind() == Identity.Kind.SERVER
        && !poll.caughtUp()
        && state.confirmedAtMs() > 0
        && poll.markIndex() > state.mirror.outlined();
  }

  /** A server that has yet to learn the feature level cannot be told of local locks or notices. */
  private long leaseEndMs(Identity caller, StoreRequest.Poll poll) {
    boolean untold =
        caller.kind() == Identity.Kind.SERVER
            && poll.locksHeard() == 0
            && !state.localLocks().all().isEmpty();
    boolean deaf =
        (poll.known() == 0 && !state.mirror.outlook().isEmpty())
            || (poll.outlined() == 0 && state.mirror.outlined() > state.mirror.known());
    return untold || deaf || isAhead(caller, poll) || mayOweMarks()
        ? Long.MIN_VALUE / 2
        : Math.min(lease.endMs(), replica.ledAtMs() + LocalLock.LIST_HOLDS_MS);
  }

  /**
   * It may have {@link OverdueChanges}. And if its disks are backups, then in a cut only those who
   * follow it can show what they lack.
   */
  private boolean mayOweMarks() {
    long listenedMs =
        Math.max(loop.monotonicMs() - ledSinceMs, replica.nowMs() - state.outages.restartedAtMs());
    return !lease.isConfirmed()
        && (state.mirror.outlined() < state.owedIndex()
            || (state.mayLackMarks() && listenedMs < RegionReport.Server.SILENT_MS));
  }

  /** Below level 6, servers give other shards the marks that a read needs. */
  private boolean lacksNotices(Identity caller, StoreRequest.Poll poll) {
    return (caller.kind() == Identity.Kind.SERVER
            || Feature.NOTICES_EVERYWHERE.isOnAt(state.level()))
        && !state.mirror.noticed().isEmpty()
        && poll.known() != 0
        && poll.known() < state.mirror.known();
  }

  private List<Page.Outlined> outlinesFor(StoreRequest.Poll poll) {
    return poll.outlined() == 0 ? List.of() : state.mirror.outlinesAfter(poll.outlined());
  }

  private boolean lacksLocks(Identity caller, StoreRequest.Poll poll) {
    return (caller.kind() == Identity.Kind.SERVER
            || Feature.LOCAL_LOCKS_THAT_FOLLOW.isOnAt(state.level()))
        && poll.locksHeard() != 0
        && poll.locksHeard() != state.localLocks().fingerprint();
  }

  /** Whether this member leads, and its rounds find the region cut off. */
  public boolean isCut() {
    return replica.isLeader() && lease.isCut();
  }

  public long backlogMs() {
    return Math.max(ownBacklogMs.getAsLong(), strain.backlogMs(loop.monotonicMs()));
  }

  /** The leader names a change to its region a moment before the other members have applied it. */
  public CompletableFuture<SharedReply> fetch(Identity caller, Want want) {
    long waitMs = caller.region().equals(region) ? MAX_FETCH_HOLD_MS : 0;
    return progress
        .await(() -> state.mirror.index() > want.after(), waitMs)
        .thenCompose(_ -> pages.page(want));
  }

  public Done countGuess(StoreRequest.CountGuess guess) {
    if (guess.right()) {
      guesses.giveBack(guess.guesser());
    } else if (!guesses.take(guess.guesser(), loop.monotonicMs())) {
      throw new Refused(Refusal.THROTTLED);
    }
    return Done.DONE;
  }

  public Done told(Identity server, ServerNote note) {
    notes.put(server.id(), note);
    return Done.DONE;
  }

  private void inherit(RegionReport peers, long askedAtMs) {
    for (RegionReport.Server it : peers.servers()) {
      long atMs = askedAtMs - it.silentForMs();
      keepNewer(inherited, it.id(), new Polled(it.standing(), it.markIndex(), atMs, it.level()));
    }
  }

  private static void keepNewer(Map<String, Polled> known, String server, Polled polled) {
    known.merge(server, polled, (one, other) -> one.atMs() >= other.atMs() ? one : other);
  }

  /** For a server. Its index and its locks are the present ones, since refusals rest on those. */
  public SharedReply recentReport(Identity server) {
    return lastReport.orElse(
        servers.size() / SERVERS_PER_MS,
        List.of(state.mirror.index(), state.localLocks().fingerprint(), replica.reign()),
        () -> report(server));
  }

  public RegionReport report(Identity caller) {
    long now = loop.monotonicMs();
    servers.values().removeIf(polled -> now - polled.atMs() > FORGET_SERVER_MS);
    inherited.values().removeIf(polled -> now - polled.atMs() > FORGET_SERVER_MS);
    var known = new TreeMap<>(servers);
    // Until each live server has polled this leader, an operator would take it for a silent one.
    if (now - ledSinceMs >= RegionReport.Server.SILENT_MS || caller.kind() == Identity.Kind.STORE) {
      inherited.forEach((server, polled) -> keepNewer(known, server, polled));
    }
    notes.keySet().retainAll(servers.keySet());
    var listed = new ArrayList<RegionReport.Server>();
    known.forEach(
        (id, polled) ->
            listed.add(
                new RegionReport.Server(
                    id,
                    polled.standing(),
                    polled.markIndex(),
                    now - polled.atMs(),
                    polled.level(),
                    Optional.ofNullable(notes.get(id)))));
    Standing standing =
        Standing.of(
            now < lease.endMs(),
            rounds.confirmationAgeMs() >= ceilingMs,
            lease.seemsCut(rounds.confirmationAgeMs()));
    return new RegionReport(
        standing,
        state.mirror.index(),
        rounds.confirmationAgeMs(),
        listed,
        now - ledSinceMs,
        ceilingMs,
        state.localLocks().all().size());
  }

  /** Rises with each new delta, finished round and change of leader. */
  private long newsCount() {
    return state.mirror.index()
        + state.mirror.known()
        + state.mirror.outlined()
        + lease.renewals()
        + replica.reign();
  }
}
