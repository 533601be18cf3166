package latchkey.store;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import latchkey.consensus.Done;
import latchkey.consensus.GroupClient;
import latchkey.consensus.MemberStatus;
import latchkey.consensus.PageCalls;
import latchkey.consensus.Surroundings;
import latchkey.directory.SilentRegions;
import latchkey.feed.Knowledge;
import latchkey.feed.Notice;
import latchkey.feed.Page;
import latchkey.feed.Patch;
import latchkey.feed.View;
import latchkey.feed.Want;
import latchkey.link.Lane;
import latchkey.model.Digest;
import latchkey.model.Refusal;
import latchkey.model.credentials.SignIn;
import latchkey.model.estate.Lineage;
import latchkey.model.layout.Drain;
import latchkey.model.layout.Growth;
import latchkey.model.layout.Layout;
import latchkey.model.marks.LocalLock;
import latchkey.model.marks.Minted;
import latchkey.model.marks.Target;
import latchkey.model.platforms.Line;
import latchkey.store.locks.LockList;
import latchkey.store.locks.TakenLocks;
import latchkey.store.logins.Accounted;
import latchkey.store.logins.BusyLines;
import latchkey.store.logins.LiveLines;
import latchkey.store.logins.LoginPage;
import latchkey.store.logins.LoginQuery;
import latchkey.store.logins.Loss;
import latchkey.store.migration.shells.Bequest;
import latchkey.store.moves.Parcel;
import latchkey.store.tokens.Deposit;
import latchkey.store.tokens.Redemption;
import latchkey.store.tokens.Stranded;
import latchkey.store.tokens.Unsettled;
import latchkey.store.witness.Extension;
import latchkey.store.witness.Noticed;
import latchkey.store.witness.RegionReport;
import latchkey.store.witness.Renewal;
import latchkey.store.witness.ServerNote;
import latchkey.wire.Feature;
import org.jspecify.annotations.Nullable;

/**
 * How other processes ask one shard. Call it on the loop. No answer is {@link Refusal#NO_STORE}.
 */
public final class StoreClient {
  private static final long POLL_TIMEOUT_MS = 3000;

  private static final long READ_TIMEOUT_MS = 1800;
  private static final long NOTICES_TIMEOUT_MS = 10_000;

  private final GroupClient<StoreRequest> group;
  private final PageCalls<StoreRequest> pages;
  private final Surroundings around;
  private @Nullable PageCalls<StoreRequest> patches;

  public StoreClient(Surroundings around, Layout.Shard shard) {
    this.around = around;
    List<String> members = around.layout().members(shard);
    group = new GroupClient<>(around, members, StoreRequest.CODEC, Refusal.NO_STORE);
    pages = new PageCalls<>(group);
  }

  /** For a directory member. */
  public static SilentRegions.Post postOf(Surroundings around) {
    var any = new StoreClient(around, around.layout().witnessOf(around.self().region()));
    return (member, pages, owed, timeoutMs) ->
        any.group.ask(
            member, new StoreRequest.Hand(pages, owed), Done.class, Lane.NOTICES, timeoutMs);
  }

  public List<String> members() {
    return group.members();
  }

  /** See {@link GroupClient#showsLife}. */
  public boolean showsLife() {
    return group.showsLife();
  }

  /** See {@link GroupClient#hasLatelyAnswered}. */
  public boolean hasLatelyAnswered() {
    return group.hasLatelyAnswered();
  }

  public CompletableFuture<MemberStatus> describe(String member) {
    return group.describe(member);
  }

  /** {@code command} is called for each attempt, and the reply is to the last one. */
  public <T> CompletableFuture<T> decide(
      long markIndex, Supplier<StoreCommand.FromServer> command, Class<T> reply, long timeoutMs) {
    return group.call(
        () -> new StoreRequest.Decide(markIndex, command.get()), reply, Lane.LIVE, timeoutMs);
  }

  /** The same, as {@link GroupClient#prepare} does it. Any thread may call this one. */
  public <T> Supplier<CompletableFuture<T>> prepare(
      long markIndex,
      Supplier<StoreCommand.FromServer> command,
      Class<T> reply,
      int rank,
      long deadlineMs) {
    return group.prepare(
        () -> new StoreRequest.Decide(markIndex, command.get()), reply, rank, deadlineMs);
  }

  public CompletableFuture<Unsettled> settle(StoreCommand.Settle settle, long timeoutMs) {
    return group.call(new StoreRequest.Settle(settle), Unsettled.class, timeoutMs);
  }

  /** Each member is told too: a server that hears no replies finds no leader, but may reach one. */
  public CompletableFuture<?> correct(List<Deposit.Failed> attempts, long timeoutMs) {
    var request = new StoreRequest.Settle(new StoreCommand.Settle(List.of(), attempts));
    members().forEach(it -> group.ask(it, request, Unsettled.class, Lane.LIVE, timeoutMs));
    return group.call(request, Unsettled.class, timeoutMs);
  }

  /** Whether it holds records of these times that may not be in the audit log. */
  public CompletableFuture<Stranded> deposits(long fromMs, long untilMs) {
    var request = new StoreRequest.FindStranded(fromMs, untilMs);
    return group.call(request, Stranded.class, READ_TIMEOUT_MS);
  }

  public CompletableFuture<LiveLines> liveLines(long markIndex, List<Line> lines, long timeoutMs) {
    return group.read(new StoreRequest.ReadLines(markIndex, lines), LiveLines.class, timeoutMs);
  }

  /** Succeeds if the shard has reached this index, or soon does. */
  public CompletableFuture<LiveLines> reach(long markIndex) {
    return liveLines(markIndex, List.of(), READ_TIMEOUT_MS);
  }

  /** Gives denials too. A line gets no summary only if its device's record has just changed. */
  public CompletableFuture<LiveLines> confirmLines(
      long markIndex, List<Line> lines, List<Notice> ahead, long timeoutMs) {
    var read = new StoreRequest.ReadLines(markIndex, lines);
    return group.read(new StoreRequest.ConfirmLines(read, ahead, 0), LiveLines.class, timeoutMs);
  }

  /** The same, by every mark that the caller knows of. */
  public CompletableFuture<LiveLines> confirmLines(Knowledge by, List<Line> lines, long timeoutMs) {
    View view = by.view();
    if (!Feature.NOTICES_EVERYWHERE.isOnAt(view.level())) {
      return confirmLines(view.index(), lines, by.outlook().marksAbout(lines, view), timeoutMs);
    }
    var read = new StoreRequest.ReadLines(view.index(), lines);
    long known =
        lines.stream()
            .mapToLong(it -> by.indexFor(it.user(), it.device()))
            .reduce(by.index(), Math::max);
    return group.read(
        new StoreRequest.ConfirmLines(read, List.of(), known), LiveLines.class, timeoutMs);
  }

  /** Of a witness. */
  public CompletableFuture<Noticed> noticesOf(String member) {
    return group.ask(
        member, new StoreRequest.ReadNotices(), Noticed.class, Lane.BULK, NOTICES_TIMEOUT_MS);
  }

  /** What the token with this hash was minted for, if it is unspent and here. */
  public CompletableFuture<Optional<Minted>> findToken(Digest hash, long timeoutMs) {
    return group
        .call(new StoreRequest.FindToken(hash), StoreRequest.FoundToken.class, timeoutMs)
        .thenApply(StoreRequest.FoundToken::unspent);
  }

  /** A batch that is sent twice counts once. */
  public CompletableFuture<Accounted> account(
      long markIndex, StoreCommand.Account batch, long timeoutMs) {
    var request = new StoreRequest.Account(markIndex, batch);
    return group.call(request, Accounted.class, timeoutMs);
  }

  public CompletableFuture<BusyLines> busyLines(long markIndex, long before, long timeoutMs) {
    return group.call(
        new StoreRequest.ReadBusyLines(markIndex, before), BusyLines.class, timeoutMs);
  }

  public CompletableFuture<LoginPage> logins(
      long markIndex, LoginQuery query, long after, int limit) {
    var request = new StoreRequest.ListLogins(markIndex, query, after, limit);
    return group.call(() -> request, LoginPage.class, Lane.BULK, READ_TIMEOUT_MS);
  }

  /** Of a witness. */
  public CompletableFuture<RegionReport> report() {
    return group.call(new StoreRequest.Report(), RegionReport.class, READ_TIMEOUT_MS);
  }

  /** What one member of a witness knows, for its peers. */
  public CompletableFuture<RegionReport> reportOf(String member) {
    return group.ask(
        member, new StoreRequest.Report(), RegionReport.class, Lane.LIVE, READ_TIMEOUT_MS);
  }

  /** Of a witness. */
  public CompletableFuture<TakenLocks> lockHere(SignIn by, String requestId, List<Target> targets) {
    return group.call(
        new StoreRequest.LockHere(by, requestId, targets), TakenLocks.class, POLL_TIMEOUT_MS);
  }

  /** Of a witness. */
  public CompletableFuture<Extension> extend(Extension.Request request) {
    return group.call(new StoreRequest.Extend(request), Extension.class, POLL_TIMEOUT_MS);
  }

  /** Of a witness. */
  public CompletableFuture<Extension> extension(long timeoutMs) {
    return group.call(new StoreRequest.ReadExtension(), Extension.class, timeoutMs);
  }

  /** Of a witness. */
  public CompletableFuture<LockList> localLocks() {
    return group.call(new StoreRequest.ListLocks(), LockList.class, READ_TIMEOUT_MS);
  }

  /** Of a witness. */
  public CompletableFuture<Done> tell(ServerNote note) {
    return group.call(new StoreRequest.Tell(note), Done.class, READ_TIMEOUT_MS);
  }

  /** Of a witness. Fails with {@link Refusal#THROTTLED} if the guesser has no attempt left. */
  public CompletableFuture<Done> countGuess(Digest guesser, boolean right) {
    return group.call(new StoreRequest.CountGuess(guesser, right), Done.class, READ_TIMEOUT_MS);
  }

  /** Of a witness. */
  public CompletableFuture<Done> passLocks(long markIndex, List<LocalLock> locks) {
    return group.call(new StoreRequest.PassLocks(markIndex, locks), Done.class, READ_TIMEOUT_MS);
  }

  public CompletableFuture<Bequest> bequest(Lineage.Origin origin, long after) {
    var request = new StoreRequest.Bequeath(origin, after);
    return group.call(() -> request, Bequest.class, Lane.BULK, POLL_TIMEOUT_MS);
  }

  public CompletableFuture<Parcel> parcel(Growth.Step step, int number) {
    var request = new StoreRequest.FetchParcel(step, number);
    return group.call(() -> request, Parcel.class, Lane.BULK, READ_TIMEOUT_MS);
  }

  /** Of the step that is under way. */
  public CompletableFuture<Parcel> parcel(Drain drain, int number) {
    var request = new StoreRequest.FetchDrained(drain.movedAt(), number);
    return group.call(() -> request, Parcel.class, Lane.BULK, POLL_TIMEOUT_MS);
  }

  public CompletableFuture<Done> release(Drain drain) {
    return group.call(new StoreRequest.ReleaseStep(drain.movedAt()), Done.class, READ_TIMEOUT_MS);
  }

  CompletableFuture<Redemption> forward(StoreRequest.ForwardAbroad request) {
    return group.call(request, Redemption.class, READ_TIMEOUT_MS);
  }

  public CompletableFuture<Loss> loss() {
    return group.call(new StoreRequest.ReadLoss(), Loss.class, READ_TIMEOUT_MS);
  }

  CompletableFuture<Redemption> forward(StoreRequest.Forward request) {
    return group.call(request, Redemption.class, READ_TIMEOUT_MS);
  }

  /** {@code poll} is called for each attempt, and the reply is to the last one. */
  public CompletableFuture<Renewal> poll(Supplier<StoreRequest> poll) {
    return group.call(poll, Renewal.class, Lane.LIVE, POLL_TIMEOUT_MS);
  }

  /** Of a witness. */
  public CompletableFuture<Page> fetch(String member, Want want) {
    return pages.fetch(member, new StoreRequest.Fetch(want));
  }

  /** The same for a server, which with no snapshot does not know the committed level yet. */
  public CompletableFuture<Page> fetchPatches(String member, Want want) {
    if (around.link().levelOf(member) < Patch.FIRST_LEVEL) {
      return fetch(member, want);
    }
    if (patches == null) {
      Surroundings raised = around.sendingAt(Patch.FIRST_LEVEL);
      patches =
          new PageCalls<>(
              new GroupClient<>(raised, members(), StoreRequest.CODEC, Refusal.NO_STORE));
    }
    return patches.fetch(member, new StoreRequest.Fetch(want.orPatches()));
  }

  public <T> CompletableFuture<T> record(
      StoreCommand.FromDirectory command, Class<T> reply, long timeoutMs) {
    return group.call(new StoreRequest.KeepRecord(command), reply, timeoutMs);
  }
}
