package latchkey.directory;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import latchkey.consensus.Done;
import latchkey.consensus.GroupClient;
import latchkey.consensus.MemberStatus;
import latchkey.consensus.PageCalls;
import latchkey.consensus.Surroundings;
import latchkey.feed.Fetched;
import latchkey.feed.Knowledge;
import latchkey.feed.PackedNotices;
import latchkey.feed.Page;
import latchkey.feed.View;
import latchkey.feed.Want;
import latchkey.link.Lane;
import latchkey.link.Link;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.credentials.SignIn;
import latchkey.model.layout.Drains;
import latchkey.model.layout.Growth;
import latchkey.model.layout.Layout;
import latchkey.model.marks.Subject;
import latchkey.runtime.Loop;

/** How witnesses and servers ask the directory. Call it on the loop. */
public final class DirectoryClient {
  /** The note of a shard that no growth has added yet. */
  public static final long NOT_ADDED = -1;

  /** Outlasts an election. */
  private static final long MAJORITY_TIMEOUT_MS = 3000;

  private static final long ROLL_CALL_MS = 900;
  private static final long DECISION_TIMEOUT_MS = 5000;
  private static final long DENIALS_TIMEOUT_MS = 30_000;
  private static final long ANSWER_TIMEOUT_MS = 1500;
  private static final long NOTICES_TIMEOUT_MS = 10_000;

  /** The news of a commit reaches this region's member with the leader's reply, if it is well. */
  private static final long NEAR_PATIENCE_MS = 100;

  private final GroupClient<DirectoryRequest> group;
  private final GroupClient<DirectoryRequest> anyMember;
  private final PageCalls<DirectoryRequest> pages;
  private final Loop loop;

  private final String nearMember;

  public DirectoryClient(Surroundings around) {
    this(around, around.link());
  }

  /** {@link #describe} alone does not take this link. */
  public DirectoryClient(Surroundings around, Link forRequests) {
    List<String> members = around.layout().directoryMembers();
    anyMember = new GroupClient<>(around, members, DirectoryRequest.CODEC, Refusal.UNKNOWN_OUTCOME);
    group =
        new GroupClient<>(
            around.on(around.loop(), forRequests),
            members,
            DirectoryRequest.CODEC,
            Refusal.UNKNOWN_OUTCOME);
    pages = new PageCalls<>(group);
    loop = around.loop();

    nearMember = Layout.directoryMember(around.self().region());
  }

  public List<String> members() {
    return group.members();
  }

  public CompletableFuture<MemberStatus> describe(String member) {
    return anyMember.describe(member);
  }

  /**
   * See {@link GroupClient#greet}. A silent member is dialled on one lane only, so that the end of
   * a cut begins with the handshakes that rounds need.
   */
  public void greet(String member) {
    group
        .describe(member)
        .thenRun(
            () -> {
              group.greet(member, Lane.BULK);
              group.greet(member, Lane.NOTICES);
            });
  }

  /** What one member has applied, once that is at least this index or the time is up. */
  public CompletableFuture<Applied> applied(String member, long index, long patienceMs) {
    var request = new DirectoryRequest.AwaitIndex(index, patienceMs);
    return group.ask(member, request, Applied.class, Lane.LIVE, patienceMs + ANSWER_TIMEOUT_MS);
  }

  /** What one member has applied by now. For a witness's round. */
  public CompletableFuture<Applied> applied(String member, Uptake uptake) {
    return group.ask(
        member, new DirectoryRequest.Round(uptake), Applied.class, Lane.LIVE, ANSWER_TIMEOUT_MS);
  }

  /** What another member has applied, asked through this one. */
  public CompletableFuture<PeerApplied> appliedByAPeerOf(String member) {
    var request = new DirectoryRequest.AskAPeer();
    return group.ask(member, request, PeerApplied.class, Lane.LIVE, ANSWER_TIMEOUT_MS);
  }

  /** See {@link DirectoryRequest.NoteShard}. */
  public CompletableFuture<Long> noteShard(
      String member, Layout.Shard shard, long checkedMs, long entryMs) {
    var request = new DirectoryRequest.NoteShard(shard, checkedMs, entryMs);
    return group
        .ask(member, request, DirectoryRequest.ShardNote.class, Lane.LIVE, ANSWER_TIMEOUT_MS)
        .thenApply(DirectoryRequest.ShardNote::entryMs);
  }

  public CompletableFuture<Page> fetch(String member, Want want) {
    return pages.fetch(member, new DirectoryRequest.Fetch(want));
  }

  /**
   * The next notices for one that knows the history up to this index and chain.
   *
   * @param atAnyCost whether they are wanted even if the deltas would come nearly as soon
   */
  public CompletableFuture<Page.Ahead> lookAhead(
      String member, long known, long chain, boolean atAnyCost) {
    var request = new DirectoryRequest.LookAhead(known, chain, atAnyCost);

    var packed = new DirectoryRequest.PackNotices(request);
    return group
        .ask(member, packed, PackedNotices.class, Lane.NOTICES, NOTICES_TIMEOUT_MS)
        .thenApply(PackedNotices::page);
  }

  public CompletableFuture<Page.Outlined> outlineAfter(String member, long index) {
    var request = new DirectoryRequest.Outline(index);
    return group
        .ask(member, request, Fetched.class, Lane.NOTICES, NOTICES_TIMEOUT_MS)
        .thenApply(fetched -> (Page.Outlined) fetched.page());
  }

  public CompletableFuture<LastRounds> roundsAt(String member) {
    var request = new DirectoryRequest.ListRounds();
    return group.ask(member, request, LastRounds.class, Lane.LIVE, ANSWER_TIMEOUT_MS);
  }

  /** How far this region's witness had come when it last asked the member. */
  public CompletableFuture<Uptake> uptakeAt(String member) {
    var request = new DirectoryRequest.FindUptake();
    return group.ask(member, request, Uptake.class, Lane.LIVE, ANSWER_TIMEOUT_MS);
  }

  /**
   * Asks for a leader that can prove its majority. A change is sent only after this, so that in a
   * cut it fails with {@link Refusal#NO_MAJORITY} without having left (P8).
   */
  public CompletableFuture<Majority> checkMajority() {
    return acrossAnElection(new DirectoryRequest.CheckMajority());
  }

  /** The same without waiting out an election, for a caller that has a use for a prompt no. */
  public CompletableFuture<Majority> checkMajorityNow() {
    return read(new DirectoryRequest.CheckMajority(), Majority.class);
  }

  /** For a witness, an index that a majority has reached. */
  public CompletableFuture<Long> indexOfAMajority() {
    return checkMajority().thenApply(Majority::index);
  }

  /**
   * As {@link #checkMajority}, in one round trip from any region, for a caller that does not need
   * the newest index. An answer from another region shows by itself that this one is not cut off.
   */
  public CompletableFuture<Majority> checkReach() {
    return acrossAnElection(new DirectoryRequest.CheckReach());
  }

  /** Between far regions an election outlasts one wait. Members that answer show it is no cut. */
  private CompletableFuture<Majority> acrossAnElection(DirectoryRequest request) {
    var answering = new HashSet<String>();
    Loop.Timer roll =
        loop.schedule(
            MAJORITY_TIMEOUT_MS - ROLL_CALL_MS,
            () ->
                members()
                    .forEach(
                        member ->
                            group
                                .describe(member)
                                .thenAccept(
                                    status -> {
                                      if (status.waitingFor().isEmpty()) {
                                        answering.add(member);
                                      }
                                    })));
    return read(request, Majority.class)
        .whenComplete((_, _) -> roll.cancel())
        .exceptionallyCompose(
            failure ->
                answering.size() >= 2 ? read(request, Majority.class) : failedFuture(failure));
  }

  /** As {@link #propose}, for a change. It is saved once two members have applied it. */
  public CompletableFuture<Saved> save(Proposal change) {
    if (!(change instanceof Proposal.WriteMarks marks)) {
      return propose(change, Saved.class);
    }
    var request = new DirectoryRequest.CommitMarks(marks);
    return Refused.ifUndecided(
            group.call(request, DirectoryRequest.Committed.class, DECISION_TIMEOUT_MS),
            Refusal.UNKNOWN_OUTCOME)
        .thenCompose(
            committed ->
                committed.saved()
                    ? completedFuture(new Saved(committed.index()))
                    : savedOnceAppliedNear(marks, committed.index()));
  }

  /** If this region's member is down or behind, the leader is asked again, and waits for a peer. */
  private CompletableFuture<Saved> savedOnceAppliedNear(Proposal change, long index) {
    var await = new DirectoryRequest.AwaitIndex(index, NEAR_PATIENCE_MS);
    return group
        .ask(nearMember, await, Applied.class, Lane.LIVE, 2 * NEAR_PATIENCE_MS)
        .handle((applied, failure) -> failure == null && applied.index() >= index)
        .thenCompose(
            applied ->
                applied
                    ? completedFuture(new Saved(index))
                    : propose(change, Saved.class)
                        .exceptionallyCompose(
                            _ -> failedFuture(new Refused(Refusal.UNKNOWN_OUTCOME))));
  }

  public CompletableFuture<Locks> locksOn(Subject subject) {
    return read(new DirectoryRequest.ReadLocks(subject), Locks.class);
  }

  /** See {@link DirectoryRequest.ListCodeLocks}. */
  public CompletableFuture<CodeLocks> codeLocksAfter(String subjectId, int most) {
    return read(new DirectoryRequest.ListCodeLocks(subjectId, most), CodeLocks.class);
  }

  /** The decision, or {@link Refusal#UNKNOWN_OUTCOME}: an earlier attempt may have got through. */
  public <T> CompletableFuture<T> propose(Proposal proposal, Class<T> reply) {
    Lane lane = proposal instanceof Proposal.Stage ? Lane.BULK : Lane.LIVE;
    return Refused.ifUndecided(
        group.call(() -> new DirectoryRequest.Propose(proposal), reply, lane, DECISION_TIMEOUT_MS),
        Refusal.UNKNOWN_OUTCOME);
  }

  /** For an added shard, to say which steps of its growth have arrived, and which may begin. */
  public CompletableFuture<Saved> advance(Growth growth) {
    return group.call(new DirectoryRequest.Advance(growth), Saved.class, DECISION_TIMEOUT_MS);
  }

  /** The same for a drain. */
  public CompletableFuture<Saved> advance(Drains.Progress progress) {
    return group.call(
        new DirectoryRequest.AdvanceDrain(progress), Saved.class, DECISION_TIMEOUT_MS);
  }

  /** Reports the calling server, which started at that time. May be repeated. */
  public CompletableFuture<Done> enlist(long startedMs, Optional<ListedServer.Kept> last) {
    return group.call(
        new DirectoryRequest.Enlist(startedMs, last), Done.class, DECISION_TIMEOUT_MS);
  }

  /**
   * The part of the audit log that this server is to read, or nothing if none is left. Fails with
   * {@link Refusal#CONFLICT} while it is another's turn.
   */
  public CompletableFuture<Optional<UnreadAudit.Period>> beginReading() {
    return read(new DirectoryRequest.BeginReading(), DirectoryRequest.Reading.class)
        .thenApply(
            it -> {
              if (it.unread().isPresent() && !it.granted()) {
                throw new Refused(Refusal.CONFLICT);
              }
              return it.unread();
            });
  }

  public CompletableFuture<Saved> deny(AuditedDenials lost) {
    var request = new DirectoryRequest.DenyAudited(lost);
    return group.call(() -> request, Saved.class, Lane.BULK, DENIALS_TIMEOUT_MS);
  }

  public CompletableFuture<Done> endReading(UnreadAudit.Period read) {
    return group.call(
        new DirectoryRequest.EndReading(read.untilMs()), Done.class, DECISION_TIMEOUT_MS);
  }

  /** Every server, with its runs of these times, from the leader or else any member. */
  public CompletableFuture<List<ListedServer>> servers(long fromMs, long untilMs) {

    var request = new DirectoryRequest.ListServers(fromMs, untilMs);
    Class<DirectoryRequest.Servers> reply = DirectoryRequest.Servers.class;
    CompletableFuture<DirectoryRequest.Servers> answer = read(request, reply);
    for (String member :
        Stream.concat(Stream.of(nearMember), members().stream()).distinct().toList()) {
      answer =
          answer.exceptionallyCompose(
              _ -> group.ask(member, request, reply, Lane.LIVE, ANSWER_TIMEOUT_MS));
    }
    return answer.thenApply(DirectoryRequest.Servers::all);
  }

  /** Commits a feature level. This client must send at that level. */
  public CompletableFuture<Saved> raise(SignIn by, int level) {
    return Refused.ifUndecided(
        group.call(new DirectoryRequest.Raise(by, level), Saved.class, DECISION_TIMEOUT_MS),
        Refusal.UNKNOWN_OUTCOME);
  }

  /** As {@link #raise}. See {@link DirectoryRequest.Upgrade}. */
  public CompletableFuture<Saved> upgrade(SignIn by, int level, long basis, List<Subject> retired) {
    var request =
        new DirectoryRequest.Upgrade(new DirectoryRequest.Raise(by, level), basis, retired);
    return Refused.ifUndecided(
        group.call(request, Saved.class, DECISION_TIMEOUT_MS), Refusal.UNKNOWN_OUTCOME);
  }

  /**
   * Has a restored directory deny all that this view of an earlier era does. Gives an index from
   * which on it has done so. May be repeated.
   */
  public CompletableFuture<Long> handOver(View earlier) {
    var find = new DirectoryRequest.FindRestore(earlier.index(), earlier.level());
    return group
        .call(() -> find, DirectoryRequest.FoundRestore.class, Lane.BULK, DECISION_TIMEOUT_MS)
        .thenCompose(
            found ->
                found
                    .restore()
                    .filter(restore -> !restore.hasPassed(earlier))
                    .map(restore -> denyWithOrWithoutAdmins(restore.denialsIn(earlier)))
                    .orElse(CompletableFuture.completedFuture(found.index())));
  }

  /** The same for the notices beyond a view that has been handed over. */
  public CompletableFuture<Long> handOverNotices(Knowledge earlier) {
    var find = new DirectoryRequest.FindRestore(earlier.index(), earlier.view().level());
    return group
        .call(() -> find, DirectoryRequest.FoundRestore.class, Lane.BULK, DECISION_TIMEOUT_MS)
        .thenCompose(
            found ->
                found
                    .restore()
                    .map(restore -> deny(new NoticedDenials(earlier).unknownTo(restore)))
                    .orElse(completedFuture(found.index())));
  }

  /** An admin that does not fit the estate must not hold up the denials. A rescue replaces it. */
  private CompletableFuture<Long> denyWithOrWithoutAdmins(LateDenials late) {
    return deny(late)
        .exceptionallyCompose(
            failure ->
                Refused.reasonOf(failure) == Refusal.CONFLICT
                    ? deny(late.with(late.accounts(), List.of()))
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Long> deny(LateDenials late) {
    CompletableFuture<Saved> saved = completedFuture(new Saved(0));
    for (LateDenials piece : late.pieces()) {
      var request = new DirectoryRequest.Deny(piece);
      saved =
          saved.thenCompose(
              _ -> group.call(() -> request, Saved.class, Lane.BULK, DENIALS_TIMEOUT_MS));
    }
    return saved.thenApply(Saved::index);
  }

  private <T> CompletableFuture<T> read(DirectoryRequest request, Class<T> reply) {
    return Refused.ifUndecided(
        group.call(request, reply, MAJORITY_TIMEOUT_MS), Refusal.NO_MAJORITY);
  }
}
