package latchkey.feed;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Builds the views that a page leads to on another thread, before a shard's leader commits that
 * page. Its loop then only adopts them, so a large change holds up no lease and no login.
 *
 * <p>Only a cache: a member's mirror still moves by its log alone, and builds a view itself unless
 * this has one from the very same view and delta. Call it on the loop.
 */
public final class Prebuilder {
  /** A delta's step, whose view has its chain, and its {@link LossFinder losses}. */
  record Built(View before, byte[] delta, View.Step step, @Nullable LossKeys losses) {
    static Built of(View before, byte[] delta, Drafts drafts, boolean withLosses) {
      Delta decoded = Delta.CODEC.decode(delta);
      View.Step step = before.after(decoded, drafts);
      View next = step.view().withChain(Chain.after(before.chain(), delta));
      drafts.advance(next);
      return new Built(
          before,
          delta,
          new View.Step(next, step.marks(), step.editedDevices()),
          withLosses ? LossFinder.of(before, decoded, step) : null);
    }
  }

  /** Each holds a view. Only small deltas come in such numbers, and the loop builds the rest. */
  private static final int MOST_AHEAD = 2048;

  private final Mirror mirror;
  private final Executor loop;
  private final Executor thread;

  /** In their order. */
  private final Deque<Built> ready = new ArrayDeque<>();

  private int pagesUnderWay;

  // Only the other thread uses these.
  private final Drafts drafts = new Drafts();
  private View last = View.EMPTY;

  /**
   * @param thread runs one task at a time, in order. Leases wait for it, so its priority must be
   *     the loop's
   */
  public Prebuilder(Mirror mirror, Executor loop, Executor thread) {
    this.mirror = mirror;
    this.loop = loop;
    this.thread = thread;
    mirror.takeViewsFrom(this);
  }

  /** Builds the page's views, and then commits it. Only notices and outlines pass earlier pages. */
  public <T> CompletableFuture<T> buildAndCommit(
      Page page, Function<Page, CompletableFuture<T>> commit) {
    if (page instanceof Page.Ahead || page instanceof Page.Outlined) {
      return commit.apply(page);
    }
    forgetUnlessTheyFollow(mirror.view());
    View restart = pagesUnderWay++ == 0 && ready.isEmpty() ? mirror.view() : null;
    long mostIndex = mirror.index() + MOST_AHEAD;
    boolean withLosses = mirror.keepsLosses();
    var built = new CompletableFuture<Page>();
    CompletableFuture<T> committed = built.thenCompose(commit);
    thread.execute(
        () -> {
          last = restart == null ? last : restart;
          var steps = new ArrayList<Built>();
          try {
            if (page instanceof Page.Deltas deltas) {
              build(deltas, mostIndex, withLosses, steps);
            }
          } finally {
            // A delta that cannot be built fails again on the loop, which stops the process.
            loop.execute(() -> handOver(steps, () -> built.complete(page)));
          }
        });
    return committed;
  }

  private void build(Page.Deltas page, long mostIndex, boolean withLosses, List<Built> steps) {
    if (page.contradicts(last)) {
      return;
    }
    while (page.after() <= last.index() && last.index() < Math.min(page.reach(), mostIndex)) {
      byte[] delta = page.deltas().get((int) (last.index() - page.after()));
      steps.add(Built.of(last, delta, drafts, withLosses));
      last = steps.getLast().step().view();
    }
  }

  private void handOver(List<Built> steps, Runnable then) {
    pagesUnderWay--;
    ready.addAll(steps);
    then.run();
  }

  /** The step from this view by this delta, or null if it was not built. */
  @Nullable Built take(View view, byte[] delta) {
    forgetUnlessTheyFollow(view);
    Built next = ready.poll();
    return next != null && Arrays.equals(next.delta(), delta) ? next : null;
  }

  /** The mirror may have moved by an image, or by pages that came some other way. */
  @SuppressWarnings("ReferenceEquality")
  private void forgetUnlessTheyFollow(View view) {
    if (!ready.isEmpty() && ready.element().before() != view) {
      ready.clear();
    }
  }
}
