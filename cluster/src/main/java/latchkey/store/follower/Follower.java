package latchkey.store.follower;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import latchkey.consensus.Done;
import latchkey.consensus.Surroundings;
import latchkey.feed.Chain;
import latchkey.feed.Download;
import latchkey.feed.Losses;
import latchkey.feed.Mirror;
import latchkey.feed.Page;
import latchkey.feed.Unbuilt;
import latchkey.feed.View;
import latchkey.model.Standing;
import latchkey.model.marks.LocalLock;
import latchkey.model.marks.LocalLocks;
import latchkey.runtime.Loop;
import latchkey.store.StoreClient;
import latchkey.store.StoreRequest;
import latchkey.store.witness.Renewal;
import latchkey.store.witness.Strain;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a mirror up with its region's witness. Servers do this, and the other shards' leaders.
 *
 * <p>A reply gives a lease in one of two ways. If it tells the {@link Losses} of all that the
 * mirror lacks, the owner enforces those and has its lease at once, and the polls go on while the
 * deltas are fetched and built. Otherwise the lease and the next poll wait for the mirror.
 *
 * <p>A witness that is late also sends notices, which a mirror that lacks earlier deltas cannot
 * take. That reply gives no lease by its losses, but the next one may, so the polls go on.
 */
public final class Follower {
  /** The process whose mirror it is. */
  public interface Owner {
    /** Puts a page into the mirror. */
    CompletableFuture<?> accept(Page page);

    /** It enforces all that the reply to a poll sent at this time named. */
    void renewed(Renewal renewal, long sentAtMs);

    /** The mirror has all that such a reply named. This follows {@link #renewed}. */
    default void reached(Renewal renewal, long sentAtMs) {}

    /** The changes that it enforces by their losses alone. Null if it cannot do that. */
    default @Nullable Unbuilt unbuilt() {
      return null;
    }

    /** Enforces these from now on, in place of their deltas. */
    default void enforce(Losses losses, Renewal renewal) {}

    /**
     * The witness's leader, or a majority of it, has answered a question that was sent at this
     * time.
     *
     * @param catchingUp see {@link Renewal#mayCatchUp}
     */
    default void inTouch(long sentAtMs, boolean catchingUp) {}

    /** Whether that is worth asking the members for, while no poll is answered. */
    default boolean wantsToStayInTouch() {
      return false;
    }

    /** After how long a silence of the witness to run its {@link StandbyFetcher}. */
    default long standbyAfterMs() {
      return NEVER;
    }

    /** These stand in the region. They come before any renewal that rests on them. */
    default void heardOf(List<LocalLock> locks) {}

    /** These were all that stood at an index which the mirror has reached. */
    void listed(List<LocalLock> locks);

    /** The mirror holds changes that the witness never had, or lacks some below its own index. */
    void diverged();

    Standing standing();

    Strain strain();

    /** Whether there is time to wait for news. If not, the witness answers as soon as it can. */
    boolean isPatient();

    boolean isActive();
  }

  public static final long NEVER = Long.MAX_VALUE;

  /** A reply, and whether its lease was given already. */
  private record Answered(Renewal renewal, long sentAtMs, List<LocalLock> locks, boolean leased) {}

  private static final long RETRY_MS = 50;
  private static final long RETRY_WHEN_DIVERGED_MS = 1000;

  /** Longer than the witness holds a poll. */
  private static final long SILENCE_MS = 700;

  /** A process's first handshakes are slow. */
  private static final long FIRST_SILENCE_MS = 4000;

  private static final long SILENT_PERIOD_MS = 250;

  /** Between polls whose notices the mirror cannot take. The witness answers those at once. */
  private static final long UNFIT_PERIOD_MS = 250;

  /** With more pages than this still to be built, the next poll waits for them. */
  private static final int MOST_PAGES_WAITING = 256;

  private final Surroundings around;
  private final StoreClient witness;
  private final Mirror mirror;
  private final Owner owner;
  private final Download download;
  private final PageSource source;
  private final StandbyFetcher standby;

  /** Replies that name more than the mirror has. Under a stream of changes, every reply may. */
  private final Deque<Answered> unmet = new ArrayDeque<>();

  private Loop.Timer silence = () -> {};
  private long sentAtMs;
  private long answeredAtMs;
  private List<Page> sentPages = List.of();
  private boolean caughtUp;

  /** Whether the last reply gave its lease by its losses. */
  private boolean runsAhead;

  /** Whether it told any. */
  private boolean wasToldLosses;

  /** Whether the next poll waits for the owner to take the pages of the last reply. */
  private boolean awaitsTheOwner;

  /** The pages that the owner has yet to put into the mirror. */
  private int pagesWaiting;

  /** The index that those of them which came with replies will lead to, or 0. */
  private long waitingTo;

  private CompletableFuture<?> lastPage = completedFuture(Done.DONE);
  private long entryMs;
  private List<LocalLock> locks = List.of();
  private long locksHeard = LocalLocks.NONE.fingerprint();

  public Follower(
      Surroundings around, StoreClient witness, Mirror mirror, Finds finds, Owner owner) {
    this.around = around;
    this.witness = witness;
    this.mirror = mirror;
    this.owner = owner;
    Download.Fetch fetch = mirror.takesPatches() ? witness::fetchPatches : witness::fetch;
    download = new Download(mirror, fetch, this::accept, null);
    source = new PageSource(around, witness, mirror, download);
    standby = new StandbyFetcher(around, mirror, finds);
  }

  /** Call it once, on the loop. */
  public void start() {
    answeredAtMs = around.loop().monotonicMs();
    awaitAReply(FIRST_SILENCE_MS);
    poll();
  }

  private void poll() {
    if (download.isRunning() && pagesWaiting == 0) {
      source.watch();
    }
    long askedAtMs = around.loop().monotonicMs();
    boolean mayRunAhead = runsAhead || (wasToldLosses && askedAtMs - sentAtMs >= UNFIT_PERIOD_MS);
    if (!owner.isActive() || (download.isRunning() && !mayRunAhead)) {
      around.loop().schedule(RETRY_MS, this::poll);
      return;
    }
    witness
        .poll(this::attempt)
        .thenCompose(this::take)
        .exceptionally(
            _ -> {
              long tookMs = around.loop().monotonicMs() - askedAtMs;
              awaitsTheOwner = false;
              around.loop().schedule(Math.max(0, RETRY_MS - tookMs), this::poll);
              return null;
            });
  }

  /**
   * A poll that goes on to a new leader counts from then, or its lease would be over on arrival.
   *
   * <p>P9 rests on a run's first lease waiting for the mirror, so no losses are asked for before.
   */
  private StoreRequest attempt() {
    sentAtMs = around.loop().monotonicMs();
    sentPages = standby.found();
    View view = mirror.view();
    Unbuilt unbuilt = caughtUp && pagesWaiting < MOST_PAGES_WAITING ? owner.unbuilt() : null;
    return new StoreRequest.Poll(
        view.index(),
        owner.isPatient(),
        owner.standing(),
        owner.strain(),
        caughtUp,
        locksHeard,
        entryMs,
        mirror.known(),
        sentPages,
        Math.max(takenTo(), source.fetchingTo()),
        mirror.outlined(),
        unbuilt == null ? 0 : unbuilt.reachOver(view),
        unbuilt == null ? Chain.UNKNOWN : unbuilt.chainOver(view));
  }

  /** Acts on a reply, and sees to the next poll. */
  private CompletableFuture<Void> take(Renewal renewal) {
    takeLocks(renewal);
    Losses losses = renewal.losses().orElse(null);
    if (losses != null) {
      noticesIn(renewal).forEach(owner::accept);
    }
    wasToldLosses = losses != null;
    runsAhead = losses != null && hasAllButTheDeltasOf(renewal);
    if (losses != null && runsAhead) {
      runAhead(renewal, losses);
      return completedFuture(null);
    }
    awaitsTheOwner = true;
    CompletableFuture<?> taken = takeNews(renewal.news());
    for (Page page : noticesIn(renewal)) {
      taken = taken.thenCompose(_ -> owner.accept(page));
    }
    return (wasToldLosses ? orAfterAPeriod(taken) : taken).thenRun(() -> leaseOnceMet(renewal));
  }

  private CompletableFuture<?> orAfterAPeriod(CompletableFuture<?> work) {
    CompletableFuture<?> either = work.copy();
    Loop.Timer timer = around.loop().schedule(UNFIT_PERIOD_MS, () -> either.complete(null));
    return either.whenComplete((_, _) -> timer.cancel());
  }

  private void runAhead(Renewal renewal, Losses losses) {
    assert losses.reach() == renewal.markIndex();
    owner.enforce(losses, renewal);
    owner.renewed(renewal, sentAtMs);
    // A lease from an earlier reply would now only undo some of this one.
    unmet.removeIf(it -> !it.leased());
    keep(new Answered(renewal, sentAtMs, locks, true));
    heardFromTheWitness(renewal);
    var _ = takeNews(renewal.news());
    if (takenTo() < renewal.markIndex()) {
      var _ = source.fetchUpTo(renewal.markIndex());
    }
    poll();
  }

  private void leaseOnceMet(Renewal renewal) {
    awaitsTheOwner = false;
    if (mirror.isContradictedBy(renewal.news())) {
      unmet.clear();
      silence.cancel();
      owner.diverged();
      around.loop().schedule(RETRY_WHEN_DIVERGED_MS, this::poll);
      return;
    }
    if (hasAllButTheDeltasOf(renewal)) {
      keep(new Answered(renewal, sentAtMs, locks, false));
    }
    heardFromTheWitness(renewal);
    if (takenTo() < renewal.markIndex() && renewal.news().deltas().isEmpty()) {
      source.fetchUpTo(renewal.markIndex()).thenRun(this::poll);
    } else {
      poll();
    }
  }

  /**
   * The witness must have what this server found meanwhile, and the mirror the witness's notices.
   */
  private boolean hasAllButTheDeltasOf(Renewal renewal) {
    return standby.passedOn(sentPages)
        && renewal.ahead().filter(it -> it.reach() > mirror.known()).isEmpty()
        && renewal.outlines().stream().allMatch(it -> it.reach() <= mirror.outlined());
  }

  private void heardFromTheWitness(Renewal renewal) {
    answeredAtMs = around.loop().monotonicMs();
    standby.witnessAnswered(renewal.cut());
    renewAsFarAsMet();
    owner.inTouch(sentAtMs, renewal.mayCatchUp());
    awaitAReply(SILENCE_MS);
  }

  private void awaitAReply(long patienceMs) {
    long dueMs = around.loop().monotonicMs() + patienceMs;
    silence.cancel();
    silence =
        around
            .loop()
            .schedule(
                patienceMs,
                () -> {
                  if (owner.wantsToStayInTouch()) {
                    askTheMembers();
                  }
                  long nowMs = around.loop().monotonicMs();
                  // A process that is late itself may only have yet to read the reply.
                  if (nowMs - answeredAtMs >= owner.standbyAfterMs()
                      && !download.isRunning()
                      && !awaitsTheOwner
                      && nowMs - dueMs < SILENT_PERIOD_MS) {
                    standby.look();
                  }
                  if (owner.wantsToStayInTouch() || owner.standbyAfterMs() != NEVER) {
                    awaitAReply(SILENT_PERIOD_MS);
                  }
                });
  }

  private void askTheMembers() {
    long askedAtMs = around.loop().monotonicMs();
    var answered = new HashSet<String>();
    for (String member : witness.members()) {
      witness
          .describe(member)
          .thenRun(
              () -> {
                if (answered.add(member) && 2 * answered.size() > witness.members().size()) {
                  owner.inTouch(askedAtMs, false);
                }
              });
    }
  }

  private CompletableFuture<?> accept(Page page) {
    pagesWaiting++;
    lastPage =
        owner
            .accept(page)
            .whenComplete((_, _) -> waitingTo = --pagesWaiting == 0 ? 0 : waitingTo)
            .thenRun(this::renewAsFarAsMet);
    return lastPage;
  }

  /** Completes once the owner has these deltas, and every page that it was given before. */
  private CompletableFuture<?> takeNews(Page.Deltas news) {
    if (news.deltas().isEmpty() || news.after() > takenTo()) {
      return pagesWaiting == 0 ? completedFuture(Done.DONE) : lastPage;
    }
    waitingTo = Math.max(waitingTo, news.reach());
    return accept(news);
  }

  /** Every delta up to this index is in the mirror, or waits for the owner to put it there. */
  private long takenTo() {
    return Math.max(mirror.index(), waitingTo);
  }

  /** Earlier replies stay only if they ask for less, and their leases still run. */
  private void keep(Answered latest) {
    long nowMs = around.loop().monotonicMs();
    unmet.removeIf(
        old ->
            old.renewal().markIndex() >= latest.renewal().markIndex()
                || old.sentAtMs() + old.renewal().leaseMs() <= nowMs);
    unmet.add(latest);
  }

  private void renewAsFarAsMet() {
    while (!unmet.isEmpty() && unmet.element().renewal().markIndex() <= mirror.index()) {
      Answered met = unmet.remove();
      caughtUp |= met.renewal().leaseMs() > 0;
      owner.listed(met.locks());
      if (!met.leased()) {
        owner.renewed(met.renewal(), met.sentAtMs());
      }
      owner.reached(met.renewal(), met.sentAtMs());
    }
  }

  private void takeLocks(Renewal renewal) {
    renewal
        .localLocks()
        .ifPresent(
            list -> {
              locks = list.locks();
              entryMs = locks.isEmpty() ? entryMs : renewal.entryMs();
              owner.heardOf(locks);
              locksHeard = LocalLocks.fingerprintOf(list.locks());
            });
  }

  private static List<? extends Page> noticesIn(Renewal renewal) {
    return Stream.<Page>concat(renewal.ahead().stream(), renewal.outlines().stream()).toList();
  }
}
