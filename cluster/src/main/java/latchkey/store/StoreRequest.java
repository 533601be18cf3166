package latchkey.store;

import java.util.List;
import java.util.Optional;
import latchkey.feed.Notice;
import latchkey.feed.Page;
import latchkey.feed.Want;
import latchkey.model.Digest;
import latchkey.model.Standing;
import latchkey.model.credentials.SignIn;
import latchkey.model.estate.Lineage;
import latchkey.model.layout.Growth;
import latchkey.model.marks.LocalLock;
import latchkey.model.marks.Minted;
import latchkey.model.marks.Target;
import latchkey.model.platforms.Line;
import latchkey.store.locks.LockList;
import latchkey.store.locks.TakenLocks;
import latchkey.store.logins.BusyLines;
import latchkey.store.logins.LiveLines;
import latchkey.store.logins.LoginPage;
import latchkey.store.logins.LoginQuery;
import latchkey.store.moves.Parcel;
import latchkey.store.tokens.Redemption;
import latchkey.store.tokens.Stranded;
import latchkey.store.witness.Extension;
import latchkey.store.witness.Noticed;
import latchkey.store.witness.Pollers;
import latchkey.store.witness.RegionReport;
import latchkey.store.witness.Renewal;
import latchkey.store.witness.ServerNote;
import latchkey.store.witness.Strain;
import latchkey.wire.Codec;
import latchkey.wire.Since;

/** What other processes ask of a store member. */
public sealed interface StoreRequest {
  Codec<StoreRequest> CODEC = Codec.of(StoreRequest.class);

  /** Decided only by a shard that has caught up with the sender's mark index. */
  record Decide(long markIndex, StoreCommand.FromServer command) implements StoreRequest {}

  record KeepRecord(StoreCommand.FromDirectory command) implements StoreRequest {}

  /**
   * Gives a {@link Renewal}.
   *
   * @param patient whether the witness may hold the poll until it has something new
   * @param caughtUp whether the follower has, in this run, met a reply that gave a lease
   * @param locksHeard the {@link LocalLocks#fingerprint} of the last list that it was sent
   * @param entryMs the {@link Renewal#entryMs} that came with its newest local locks, which move no
   *     index
   * @param known the follower's {@link latchkey.feed.Mirror#known}
   * @param found what a server has fetched while the witness was silent. See {@code StandbyFetcher}
   * @param held the follower needs no delta up to this index sent again.
   * @param outlined the follower's {@link latchkey.feed.Mirror#outlined}
   * @param covered a server enforces every change up to this index, if only by its losses, and asks
   *     for those of the later ones. 0 if it asks for none
   * @param coveredChain the {@link latchkey.feed.Chain} at that index
   */
  record Poll(
      long markIndex,
      boolean patient,
      Standing standing,
      @Since(3) Strain strain,
      @Since(3) boolean caughtUp,
      @Since(3) long locksHeard,
      @Since(5) long entryMs,
      @Since(5) long known,
      @Since(6) List<Page> found,
      @Since(6) long held,
      @Since(6) long outlined,
      @Since(7) long covered,
      @Since(7) long coveredChain)
      implements StoreRequest {}

  /**
   * Gives {@link Fetched}. Any member answers: what it has applied is committed. One that has
   * nothing new for its own region waits a moment.
   */
  record Fetch(Want want) implements StoreRequest {}

  /** Gives a {@link RegionReport}. */
  record Report() implements StoreRequest {}

  /** Gives a {@link LoginPage}, from the login after this number. */
  record ListLogins(long markIndex, LoginQuery query, long after, int limit)
      implements StoreRequest {}

  /** Gives {@link Done}, or refuses a guesser. With {@code right}, takes the attempt back. */
  record CountGuess(Digest guesser, boolean right) implements StoreRequest {}

  /** Gives {@link LiveLines}, from a shard that has caught up with the sender's mark index. */
  record ReadLines(long markIndex, List<Line> lines) implements StoreRequest {
    public ReadLines {
      if (lines.size() > LiveLines.MAX_LINES) {
        throw new IllegalArgumentException("too many lines");
      }
    }
  }

  /** Gives a {@link latchkey.store.migration.shells.Bequest}, from the line after this number. */
  @Since(2)
  record Bequeath(Lineage.Origin origin, long after) implements StoreRequest {}

  /** Gives {@link Done}. */
  @Since(3)
  record Tell(ServerNote note) implements StoreRequest {}

  /** Gives {@link BusyLines}, from the lines whose numbers are below this one. */
  @Since(3)
  record ReadBusyLines(long markIndex, long before) implements StoreRequest {}

  @Since(3)
  record Settle(StoreCommand.Settle command) implements StoreRequest {}

  /** Gives {@link Stranded}, for the deposits that were decided in these times. */
  @Since(3)
  record FindStranded(long fromMs, long untilMs) implements StoreRequest {}

  /** Gives {@link TakenLocks}. */
  @Since(3)
  record LockHere(SignIn by, String requestId, List<Target> targets) implements StoreRequest {}

  /** Gives a {@link LockList}. */
  @Since(3)
  record ListLocks() implements StoreRequest {}

  /** Gives a {@link Parcel}. */
  @Since(3)
  record FetchParcel(Growth.Step step, int number) implements StoreRequest {}

  /** Gives a {@link Loss}, once the shard knows whether it was restored from backups. */
  @Since(3)
  record ReadLoss() implements StoreRequest {}

  /** Gives a {@link Redemption}, for a token that moved here in this step. */
  @Since(3)
  record Forward(long markIndex, Growth.Step step, StoreCommand.Redeem redeem)
      implements StoreRequest {}

  /** Gives {@link Done}. From another region's witness, where these stand at this index. */
  @Since(4)
  record PassLocks(long markIndex, List<LocalLock> locks) implements StoreRequest {}

  /**
   * Gives {@link LiveLines} with denials too, which no deposed leader could have given. The marks
   * in {@code ahead} count as if the shard had them.
   *
   * @param known the shard must know every mark up to this index, if only by notices
   */
  @Since(5)
  record ConfirmLines(ReadLines read, List<Notice> ahead, @Since(6) long known)
      implements StoreRequest {}

  /** Decided only by a shard that has caught up with the sender's mark index. */
  @Since(5)
  record Account(long markIndex, StoreCommand.Account command) implements StoreRequest {}

  /** Gives {@link FoundToken}. */
  @Since(5)
  record FindToken(Digest hash) implements StoreRequest {}

  record FoundToken(Optional<Minted> unspent) {}

  /** Gives {@link Pollers.Known}. Any member of a witness answers. */
  @Since(5)
  record ListPollers() implements StoreRequest {}

  /** Gives a {@link Parcel} of the drain's step that began at this index. */
  @Since(5)
  record FetchDrained(long markIndex, int number) implements StoreRequest {}

  /**
   * The same as {@link Forward}, for a token that moved here in a step of a drain.
   *
   * @param crossings how often the request has been passed between regions
   */
  @Since(5)
  record ForwardAbroad(Forward forward, int crossings) implements StoreRequest {}

  /** Gives {@link Noticed}. Any member of a witness answers. */
  @Since(6)
  record ReadNotices() implements StoreRequest {}

  /** Gives {@link Done}. From a directory member, to any member of a witness. */
  @Since(6)
  record Hand(List<Page> pages, long owed) implements StoreRequest {}

  /** Gives {@link Done}, once the sender answers no more for the step that began at this index. */
  @Since(6)
  record ReleaseStep(long markIndex) implements StoreRequest {}

  /** Gives the {@link Extension} that this leaves. */
  @Since(7)
  record Extend(Extension.Request request) implements StoreRequest {}

  /** Gives the {@link Extension} of the present cut. */
  @Since(7)
  record ReadExtension() implements StoreRequest {}
}
