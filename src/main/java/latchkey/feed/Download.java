package latchkey.feed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Brings a mirror up to what some source has, one page at a time and from one source at a time. */
public final class Download {
  /** Where pages come from. */
  public interface Fetch {
    CompletableFuture<Page> page(String source, Want want);
  }

  private final class Transfer {
    final String source;
    long target;

    Transfer(String source, long target) {
      this.source = source;
      this.target = target;
    }

    void next() {
      Want want = mirror.want();
      fetch
          .page(source, want)
          .thenCompose(page -> this == running ? accept.apply(page) : completedFuture(null))
          .whenComplete(
              (_, failure) -> {
                if (this != running) {
                  return;
                }
                if (failure == null && mirror.index() < target && !mirror.want().equals(want)) {
                  next();
                } else {
                  running = null;
                }
              });
    }
  }

  private final Mirror mirror;
  private final Fetch fetch;
  private final Function<Page, CompletableFuture<?>> accept;
  private @Nullable Transfer running;

  /** {@code accept} puts a page into the mirror, which for a member means through its log. */
  public Download(Mirror mirror, Fetch fetch, Function<Page, CompletableFuture<?>> accept) {
    this.mirror = mirror;
    this.fetch = fetch;
    this.accept = accept;
  }

  /** Notes that the source has reached this index. After a failure, say so again. */
  public void offer(String source, long index) {
    if (running != null) {
      running.target = Math.max(running.target, index);
    } else if (index > mirror.index()) {
      running = new Transfer(source, index);
      running.next();
    }
  }

  /** Stops waiting for a source that has gone quiet, so that another can take over. */
  public void abandon(String source) {
    if (running != null && running.source.equals(source)) {
      running = null;
    }
  }

  public boolean isRunning() {
    return running != null;
  }
}
