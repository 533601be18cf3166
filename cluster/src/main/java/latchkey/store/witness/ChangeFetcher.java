package latchkey.store.witness;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static latchkey.model.LeaseTimes.MISSES_FOR_A_CUT;
import static latchkey.model.LeaseTimes.ROUND_PERIOD_MS;
import static latchkey.model.LeaseTimes.ROUND_TIMEOUT_MS;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import latchkey.consensus.Replica;
import latchkey.consensus.Surroundings;
import latchkey.directory.DirectoryClient;
import latchkey.feed.Chain;
import latchkey.feed.Download;
import latchkey.feed.Mirror;
import latchkey.feed.Page;
import latchkey.feed.Want;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.layout.Layout;
import latchkey.runtime.Gate;
import latchkey.runtime.Loop;
import latchkey.store.StoreClient;
import latchkey.store.StoreCommand;

/**
 * Fetches the changes that a witness's leader has heard of, and commits them. Call it on the loop.
 *
 * <p>A committed mark is a fact, whoever tells it. So the sources are the other regions' witnesses
 * too, and directory members below their floors. A leader that dies may have told its own region of
 * a change that no other member yet knows to be committed, and that region's servers then ask this
 * one's shards to catch up with it (P12).
 */
final class ChangeFetcher {
  /** A local member that is well has a change within moments of the others. */
  private static final long LOCAL_PATIENCE_MS = 100;

  /** Long enough for the next round to bring newer answers. */
  private static final long AGREEMENT_PATIENCE_MS = ROUND_PERIOD_MS + ROUND_TIMEOUT_MS;

  /** A source whose image was refused is left alone for this long, so that it holds up no other. */
  private static final long UNBACKED_MS = 60_000;

  private static final long WATCH_MS = 2000;

  private final Loop loop;
  private final Replica<StoreCommand> replica;
  private final Mirror mirror;
  private final DirectoryClient directory;
  private final RegionLease lease;
  private final Divergence divergence;
  private final BooleanSupplier anyMemberIsSilent;
  private final String localMember;
  private final Gate agreement;
  private final ImageCheck images;
  private final Download download;
  private final NoticeFetcher notices;

  /** Every member that may have marks for this region, and how to fetch from it. */
  private final Map<String, Download.Fetch> sources = new LinkedHashMap<>();

  /** The highest index that two directory members have been seen to reach. */
  private long agreedIndex;

  /** When each source last had an image that went beyond that. */
  private final Map<String, Long> unbacked = new HashMap<>();

  /** For this many rounds in a row, pages were awaited and no source that has them was heard. */
  private int silentRounds;

  private boolean watching;

  ChangeFetcher(
      Surroundings around,
      Replica<StoreCommand> replica,
      Mirror mirror,
      Function<Page, CompletableFuture<?>> commit,
      DirectoryClient directory,
      RegionLease lease,
      Divergence divergence,
      BooleanSupplier anyMemberIsSilent) {
    loop = around.loop();
    this.replica = replica;
    this.mirror = mirror;
    this.directory = directory;
    this.lease = lease;
    this.divergence = divergence;
    this.anyMemberIsSilent = anyMemberIsSilent;
    localMember = Layout.directoryMember(around.self().region());
    agreement = new Gate(loop);
    directory.members().forEach(member -> sources.put(member, this::fromTheDirectory));
    for (Layout.Region region : around.layout().regions()) {
      if (!region.name().equals(around.self().region())) {
        var witness = new StoreClient(around, around.layout().witnessOf(region.name()));
        witness.members().forEach(member -> sources.put(member, witness::fetch));
      }
    }
    images = new ImageCheck(loop, mirror, commit);
    var crossing = new EraCrossing(mirror, directory, this::pageFrom);
    download = new Download(mirror, crossing, images::accept, localMember);
    notices = new NoticeFetcher(loop, mirror, directory, commit);
  }

  Set<String> sources() {
    return sources.keySet();
  }

  long agreedIndex() {
    return agreedIndex;
  }

  /** Two directory members have reached this index. */
  void agreedOn(long index) {
    agreedIndex = Math.max(agreedIndex, index);
    agreement.recheck();
  }

  /** This source has reached this index. */
  void offer(String source, long index) {
    if (images.shuns(source)) {
      return;
    }
    if (directory.members().contains(source)) {
      notices.offer(source, index);
    }
    if (unbacked.getOrDefault(source, Long.MIN_VALUE) <= loop.monotonicMs() - UNBACKED_MS
        || index <= agreedIndex
        || lease.isCut()) {
      download.offer(source, index);
    }
  }

  /**
   * A lease waits for this index, so a far member is asked too unless it comes at once. If nothing
   * has come at all, even a local member that has the marks may not be sending them.
   */
  void hurryTo(long index, RoundAnswers answers) {
    if (mirror.known() < index) {
      long reached = mirror.index();
      loop.schedule(
          LOCAL_PATIENCE_MS,
          () ->
              answers
                  .firstAt(index, localMember)
                  .ifPresent(far -> download.overtake(far, index, mirror.index() == reached)));
    }
  }

  /**
   * Gives up the sources that a round did not hear from.
   *
   * @param couldFetch whether it heard from some that can take over
   */
  void roundEnded(Set<String> heard, boolean couldFetch) {
    if (couldFetch) {
      // A source that answers again may never have got the requests from before its silence.
      boolean wasSilent = silentRounds >= MISSES_FOR_A_CUT;
      sources().stream().filter(it -> wasSilent || !heard.contains(it)).forEach(download::abandon);
    }
    silentRounds = couldFetch || !download.isRunning() ? 0 : silentRounds + 1;
  }

  /** Has the local member tell of a new mark at once, ahead of the next round. */
  void watchTheLocalMember() {
    if (!watching && replica.isLeader()) {
      watching = true;
      watchFrom(mirror.index());
    }
  }

  private void watchFrom(long index) {
    directory
        .applied(localMember, index + 1, WATCH_MS)
        .whenComplete(
            (applied, failure) -> {
              watching = failure == null && replica.isLeader();
              if (watching) {
                offer(localMember, applied.index());
                // A far member may have told of it a moment sooner.
                if (download.awaitsAFarSource()) {
                  download.overtake(localMember, applied.index(), true);
                }
                watchFrom(Math.max(index, applied.index()));
              }
            });
  }

  private CompletableFuture<Page> fromTheDirectory(String member, Want want) {
    return directory
        .fetch(member, want)
        .thenApply(
            page -> {
              if (page instanceof Page.Deltas deltas && mirror.isContradictedBy(deltas)) {
                divergence.found();
              }
              return page;
            });
  }

  /**
   * An image cannot be checked against this mirror's history, and its sender may have diverged. So
   * while the directory answers, one is taken only once two of its members have come as far.
   * Otherwise the sender is asked to compare the two histories.
   */
  private CompletableFuture<Page> pageFrom(String source, Want want) {
    images.fetchingFrom(source);
    boolean compared = lease.isCut();
    long chain = compared && want.after() == mirror.index() ? mirror.view().chain() : Chain.UNKNOWN;
    return requireNonNull(sources.get(source))
        .page(source, new Want(want.after(), want.image(), want.part(), chain))
        .thenCompose(
            page ->
                page instanceof Page.Part part
                    ? awaitAgreement(source, part.index(), compared)
                        .thenApply(agreed -> agreed ? page : refuseImageOf(source))
                    : completedFuture(page));
  }

  /**
   * Where the link to the leader's region is cut, the local member lags for good. The leader can
   * then be asked through the third, and speaks for two.
   */
  private CompletableFuture<Boolean> awaitAgreement(String source, long index, boolean compared) {
    BooleanSupplier agreed = () -> agreedIndex >= index || (compared && lease.isCut());
    if (anyMemberIsSilent.getAsBoolean() && !agreed.getAsBoolean()) {
      directory
          .indexOfAMajority()
          .thenAccept(
              reached -> {
                if (Math.max(agreedIndex, reached) >= index) {
                  unbacked.remove(source);
                }
                agreedOn(reached);
              });
    }
    return agreement.await(agreed, AGREEMENT_PATIENCE_MS);
  }

  private Page refuseImageOf(String source) {
    unbacked.put(source, loop.monotonicMs());
    throw new Refused(Refusal.CONFLICT);
  }
}
