package latchkey.store;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import latchkey.consensus.Done;
import latchkey.consensus.Surroundings;
import latchkey.feed.Download;
import latchkey.feed.Mirror;
import latchkey.feed.Page;
import latchkey.model.LocalLock;
import latchkey.model.LocalLocks;
import latchkey.model.Standing;

/** Keeps a mirror up with its region's witness. Servers do this, and the other shards' leaders. */
public final class Follower {
  /** The process whose mirror it is. */
  public interface Owner {
    /** Puts a page into the mirror. */
    CompletableFuture<?> accept(Page page);

    /** The mirror has all that the reply to a poll sent at this time named. */
    void renewed(Renewal renewal, long sentAtMs);

    /** These stand in the region. They come before any renewal that rests on them. */
    default void heardOf(List<LocalLock> locks) {}

    /** These were all that stood at an index which the mirror has reached. Before each renewal. */
    void listed(List<LocalLock> locks);

    /** The mirror holds changes that the witness never had, or lacks some below its own index. */
    void diverged();

    Standing standing();

    Strain strain();

    /** Whether there is time to wait for news. If not, the witness answers as soon as it can. */
    boolean isPatient();

    boolean isActive();
  }

  /** With more lease than this left, a follower can wait for the next round. */
  public static final long COMFORTABLE_LEASE_MS = 1000;

  private record Answered(Renewal renewal, long sentAtMs, List<LocalLock> locks) {}

  private static final long RETRY_MS = 50;
  private static final long RETRY_WHEN_DIVERGED_MS = 1000;

  private final Surroundings around;
  private final StoreClient witness;
  private final Mirror mirror;
  private final Owner owner;
  private final Download download;
  private final ImageSource images;

  /** Replies that name more than the mirror has. Under a stream of changes, every reply may. */
  private final Deque<Answered> unmet = new ArrayDeque<>();

  private long sentAtMs;
  private boolean caughtUp;
  private long entryMs;
  private List<LocalLock> locks = List.of();
  private long locksHeard = LocalLocks.NONE.fingerprint();

  public Follower(Surroundings around, StoreClient witness, Mirror mirror, Owner owner) {
    this.around = around;
    this.witness = witness;
    this.mirror = mirror;
    this.owner = owner;
    download = new Download(mirror, witness::fetch, this::accept, null);
    images = new ImageSource(around, witness, mirror, download);
  }

  /** Call it once, on the loop. */
  public void start() {
    poll();
  }

  private void poll() {
    if (download.isRunning()) {
      images.watch();
    }
    if (!owner.isActive() || download.isRunning()) {
      around.loop().schedule(RETRY_MS, this::poll);
      return;
    }
    witness
        .poll(this::attempt)
        .thenCompose(renewal -> take(renewal).thenApply(_ -> renewal))
        .whenComplete(
            (renewal, failure) -> {
              if (failure != null) {
                around.loop().schedule(RETRY_MS, this::poll);
                return;
              }
              if (mirror.isContradictedBy(renewal.news())) {
                unmet.clear();
                owner.diverged();
                around.loop().schedule(RETRY_WHEN_DIVERGED_MS, this::poll);
                return;
              }
              if (renewal.ahead().filter(it -> it.reach() > mirror.known()).isEmpty()) {
                keep(new Answered(renewal, sentAtMs, locks));
              }
              renewAsFarAsMet();
              if (mirror.index() < renewal.markIndex() && renewal.news().deltas().isEmpty()) {
                images.fetchUpTo(renewal.markIndex()).thenRun(this::poll);
              } else {
                poll();
              }
            });
  }

  /**
   * A poll that goes on to a new leader counts from then, or its lease would be over on arrival.
   */
  private StoreRequest attempt() {
    sentAtMs = around.loop().monotonicMs();
    return new StoreRequest.Poll(
        mirror.index(),
        owner.isPatient(),
        owner.standing(),
        owner.strain(),
        caughtUp,
        locksHeard,
        entryMs,
        mirror.known());
  }

  private CompletableFuture<?> accept(Page page) {
    return owner.accept(page).thenRun(this::renewAsFarAsMet);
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
      owner.renewed(met.renewal(), met.sentAtMs());
    }
  }

  private CompletableFuture<?> take(Renewal renewal) {
    renewal
        .localLocks()
        .ifPresent(
            list -> {
              locks = list.locks();
              entryMs = locks.isEmpty() ? entryMs : renewal.entryMs();
              owner.heardOf(locks);
              locksHeard = LocalLocks.fingerprintOf(list.locks());
            });
    CompletableFuture<?> taken =
        renewal.news().deltas().isEmpty()
            ? completedFuture(Done.DONE)
            : owner.accept(renewal.news());
    return renewal.ahead().isEmpty()
        ? taken
        : taken.thenCompose(_ -> owner.accept(renewal.ahead().get()));
  }
}
