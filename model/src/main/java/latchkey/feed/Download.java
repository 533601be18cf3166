package latchkey.feed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Brings a mirror up to what some source has, from one source at a time. */
public final class Download {
  /** Where pages come from. */
  public interface Fetch {
    CompletableFuture<Page> page(String source, Want want);
  }

  private final class Transfer {
    final String offerer;
    ReadAhead pages;
    long target;

    Transfer(String offerer, long target) {
      this.offerer = offerer;
      this.pages = new ReadAhead(fetch, offerer);
      this.target = target;
    }

    void next() {
      Want want = mirror.want();
      String source = sourceFor(want);
      pages = source.equals(pages.source) ? pages : new ReadAhead(fetch, source);
      pagesFrom(want, new ArrayDeque<>())
          .whenComplete(
              (_, failure) -> {
                if (this != running) {
                  return;
                }
                if (failure == null && mirror.index() < target && !mirror.want().equals(want)) {
                  next();
                } else {
                  running = null;
                  if (failure != null) {
                    abandon(source);
                  }
                }
              });
    }

    /** Goes on while earlier pages are being committed, so that they share a slow disk's syncs. */
    private CompletableFuture<?> pagesFrom(Want want, Queue<CompletableFuture<?>> underWay) {
      return pages
          .page(want, target)
          .thenCompose(
              page -> this == running ? take(page, want, underWay) : completedFuture(null));
    }

    private CompletableFuture<?> take(Page page, Want want, Queue<CompletableFuture<?>> underWay) {
      CompletableFuture<?> accepted = accept.apply(page);
      Want following = wantAfter(page, want);
      if (accepted.isDone() || following == null) {
        return accepted;
      }
      underWay.add(accepted);
      CompletableFuture<?> room =
          underWay.size() < MOST_UNCOMMITTED_PAGES ? completedFuture(null) : underWay.remove();
      return room.thenCompose(
          _ ->
              (isStillWanted(following) ? pagesFrom(following, underWay) : accepted)
                  .thenRun(() -> {}));
    }

    /** Null if only the mirror can say. */
    private @Nullable Want wantAfter(Page page, Want want) {
      return switch (page) {
        case Page.Deltas some when some.reach() > want.after() && !mirror.isContradictedBy(some) ->
            new Want(some.reach(), 0, 0);
        case Page.Part part when part.number() + 1 < part.count() ->
            new Want(want.after(), part.index(), part.number() + 1);
        case Page.Patched part when part.number() + 1 < part.count() ->
            new Want(want.after(), part.id(), part.number() + 1);
        default -> null;
      };
    }

    private boolean isStillWanted(Want want) {
      return this == running
          && mirror.index() <= want.after()
          && want.after() < target
          && sourceFor(want).equals(pages.source);
    }

    /** An image comes from one source, so a change of source starts it again. */
    private String sourceFor(Want want) {
      if (near == null) {
        return offerer;
      }
      boolean begunNear = want.image() != 0 && pages.source.equals(near);
      return begunNear || (nearIndex > want.after() && nearIndex >= want.image()) ? near : offerer;
    }
  }

  /** Logins share the log, and must not wait behind many more. */
  private static final int MOST_UNCOMMITTED_PAGES = 12;

  private final Mirror mirror;
  private final Fetch fetch;
  private final Function<Page, CompletableFuture<?>> accept;
  private final @Nullable String near;
  private final Set<String> overtakers = new HashSet<>();
  private long nearIndex;
  private @Nullable Transfer running;

  /**
   * @param accept puts a page into the mirror, which for a member means through its log
   * @param near a source that is asked for every page that it has, since a page from any other
   *     costs a round trip between regions
   */
  public Download(
      Mirror mirror,
      Fetch fetch,
      Function<Page, CompletableFuture<?>> accept,
      @Nullable String near) {
    this.near = near;
    this.mirror = mirror;
    this.fetch = fetch;
    this.accept = accept;
  }

  /** Notes that the source has reached this index. After a failure, say so again. */
  public void offer(String source, long index) {
    if (source.equals(near)) {
      nearIndex = index;
    }
    if (running != null) {
      running.target = Math.max(running.target, index);
    } else if (index > mirror.index()) {
      running = new Transfer(source, index);
      running.next();
    }
  }

  /**
   * Fetches one page of deltas beside the transfer, if the near source lacks this index. A near
   * source that is slow, and yet always has a little more, would otherwise set the pace.
   *
   * @param stalled whether to fetch it whatever the near source has, since nothing comes from there
   */
  public void overtake(String source, long index, boolean stalled) {
    Want want = mirror.want();
    if (index > Math.max(want.after(), stalled ? 0 : nearIndex)
        && want.image() == 0
        && overtakers.add(source)) {
      fetch
          .page(source, want)
          .whenComplete((_, _) -> overtakers.remove(source))
          .thenCompose(
              page ->
                  page instanceof Page.Deltas deltas && deltas.reach() > mirror.index()
                      ? accept.apply(page)
                      : completedFuture(null));
    }
  }

  /** Stops waiting for a source that has gone quiet, so that another can take over. */
  public void abandon(String source) {
    if (source.equals(near)) {
      nearIndex = 0;
    }
    if (running != null && running.pages.source.equals(source)) {
      running = null;
    }
  }

  /** Whether the page that is awaited costs a round trip between regions. */
  public boolean awaitsAFarSource() {
    return running != null && !running.pages.source.equals(near);
  }

  public boolean isRunning() {
    return running != null;
  }
}
