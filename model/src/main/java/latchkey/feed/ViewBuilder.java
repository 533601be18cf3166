package latchkey.feed;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Builds a server's views on a thread of their own, so that a large change holds up neither its
 * lease nor its requests.
 *
 * <p>That thread moves a second mirror, which nobody else sees. The loop then adopts each finished
 * view, so the mirror that serves still changes only on the loop.
 */
public final class ViewBuilder {
  /** The loop hears of a long page's views this many at a time, or at each large delta. */
  private static final int MOST_UNADOPTED = 128;

  private static final int LARGE_DELTA_BYTES = 16 << 10;

  /** A finished view, and what its listeners are to hear of it. */
  private record Move(View view, Consumer<Mirror.Listener> tell) {}

  private final Mirror served;
  private final Executor loop;
  private final Executor thread;
  private final Runnable onMove;

  // Only the builder's thread uses these.
  private final Mirror workshop;
  private List<Move> unadopted = new ArrayList<>();

  /**
   * @param served from now on, all of its deltas and images must come through here
   * @param thread runs one task at a time, in order
   * @param onMove runs on the loop, after the served mirror has moved
   */
  public ViewBuilder(Mirror served, Executor loop, Executor thread, Runnable onMove) {
    this.served = served;
    this.loop = loop;
    this.thread = thread;
    this.onMove = onMove;
    workshop = served.workshop();
    workshop.listen(
        new Mirror.Listener() {
          @Override
          public void stepped(View view, byte[] delta) {
            unadopted.add(new Move(view, it -> it.stepped(view, delta)));
            if (unadopted.size() >= MOST_UNADOPTED || delta.length >= LARGE_DELTA_BYTES) {
              handOver(() -> {});
            }
          }

          @Override
          public void jumped(View view) {
            unadopted.add(new Move(view, it -> it.jumped(view)));
          }

          @Override
          public void patched(View view) {
            unadopted.add(new Move(view, it -> it.patched(view)));
          }
        });
  }

  /**
   * As {@link Mirror#accept}. Call it on the loop, where it also completes, once the served mirror
   * has the page. Notices and outlines are taken at once, since a lease may wait for them.
   */
  public CompletableFuture<Void> accept(Page page) {
    var accepted = new CompletableFuture<Void>();
    if (page instanceof Page.Ahead || page instanceof Page.Outlined) {
      served.accept(page);
      onMove.run();
      accepted.complete(null);
    } else {
      thread.execute(() -> build(page, accepted));
    }
    return accepted;
  }

  private void build(Page page, CompletableFuture<Void> accepted) {
    try {
      workshop.accept(page);
      handOver(() -> accepted.complete(null));
    } catch (RuntimeException failure) {
      handOver(() -> accepted.completeExceptionally(failure));
    }
  }

  private void handOver(Runnable then) {
    List<Move> moves = unadopted;
    unadopted = new ArrayList<>();
    Want wanted = workshop.want();
    loop.execute(
        () -> {
          moves.forEach(move -> served.adopt(move.view(), move.tell()));
          served.adopt(wanted);
          onMove.run();
          then.run();
        });
  }
}
