package latchkey.server.snapshot;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import latchkey.feed.Mirror;
import latchkey.feed.Patch;
import latchkey.feed.View;
import latchkey.link.CheckedChains;
import latchkey.runtime.Loop;
import latchkey.runtime.Series;
import latchkey.store.follower.Finds;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts a server's mirror from its snapshots, and keeps them up with it.
 *
 * <p>The loop only hands over immutable views; comparing, sealing and writing happen elsewhere.
 * Snapshots save time, and the witness gives the guarantee. So no failure here stops a server,
 * except {@linkplain #onLoss the loss of a page} that it has yet to read.
 */
public final class Snapshots {
  private static final Logger LOG = LoggerFactory.getLogger(Snapshots.class);

  private final Storage storage;
  private final Seal seal;
  private final Counter failures;
  private final Counter skipped;
  private final FindsFile finds;
  private final ChainsFile chains;

  private final AtomicLong pagesRead = new AtomicLong();
  private volatile Consumer<IOException> onLoss = _ -> {};
  private volatile @Nullable Union partlyRead;
  private volatile boolean writing;

  /** The view that was last handed to the writer, or null if the mirror has jumped since. */
  private @Nullable View handedOver;

  private @Nullable Neighbours neighbours;
  private Executor writer = Runnable::run;
  private int intervalsPutOff;

  public Snapshots(Storage storage, Seal seal, PrometheusRegistry metrics) {
    this.storage = storage;
    this.seal = seal;
    finds = new FindsFile(storage, seal, this::failed);
    chains = new ChainsFile(storage, seal);
    failures =
        Series.counter(
            metrics, "latchkey_snapshot_failures_total", "Times that the snapshot folder failed.");
    skipped =
        Series.counter(
            metrics, "latchkey_snapshots_skipped_total", "Snapshots that a start could not use.");
  }

  /**
   * Says what to do if a snapshot fails between {@link #restore} and {@link #readTheRest}. The view
   * then lacks a part, and throws whenever that is used. The snapshot is deleted first.
   */
  public void onLoss(Consumer<IOException> action) {
    onLoss = action;
  }

  /** Call it before {@link #restore}. */
  public void borrowFrom(Neighbours others) {
    neighbours = others;
  }

  /** The view to start from. This blocks. Snapshots that do not open are reported and deleted. */
  public View restore() {
    View view = View.EMPTY;
    if (neighbours != null) {
      neighbours.borrow();
    }
    try {
      chains.read();
      finds.read();
      var union = new Union(storage, seal, pagesRead::incrementAndGet, this::lost);
      partlyRead = union;
      view = union.view();
      LOG.info("snapshots reach mark index {}", view.index());
      skipped.inc(union.unopened().size() + union.beyondGap().size());
      if (!union.beyondGap().isEmpty()) {
        LOG.warn("skipped snapshots beyond a gap: {}", union.beyondGap());
      }
      for (var unopened : union.unopened().entrySet()) {
        LOG.warn("skipped snapshot {}: {}", unopened.getKey(), unopened.getValue());
        storage.delete(unopened.getKey());
      }
    } catch (IOException e) {
      failed(e);
    }
    return view;
  }

  /** What a {@link #restore} on another thread gives, or nothing if it stands still for so long. */
  public View await(Future<View> restoring, Duration patience) throws InterruptedException {
    long before;
    do {
      before = pagesRead.get();
      try {
        return restoring.get(patience.toMillis(), MILLISECONDS);
      } catch (TimeoutException _) {
        // Large snapshots take longer.
      } catch (ExecutionException e) {
        throw new CompletionException(e.getCause());
      }
    } while (pagesRead.get() > before);
    onLoss = _ -> {}; // Nobody will use that view.
    failed(new IOException("it has not answered for " + patience.toSeconds() + " s"));
    return View.EMPTY;
  }

  /** Call this on the loop that changes the mirror. The writer runs one task at a time at most. */
  public void follow(Mirror mirror, Loop loop, Duration interval, Executor writer) {
    follow(mirror, loop, interval, writer, Rewrites.AT_ONCE);
  }

  /** The same, for a server that may share its machine. */
  public void follow(
      Mirror mirror, Loop loop, Duration interval, Executor writer, Rewrites rewrites) {
    this.writer = writer;
    handedOver = mirror.view();
    mirror.listen(
        new Mirror.Listener() {
          @Override
          public void stepped(View view, byte[] delta) {}

          @Override
          public void patched(View view) {}

          @Override
          public void jumped(View view) {
            handedOver = null; // An image may be of another history.
          }
        });
    finds.writeOn(writer);
    Runnable handOver =
        () -> {
          boolean cpuWasShort = rewrites.cpuIsShort().getAsBoolean();
          if (!writing) {
            writing = true;
            View view = mirror.view();
            View before = requireNonNullElse(handedOver, view);
            handedOver = view;
            writer.execute(() -> save(before, view, rewrites, cpuWasShort));
          }
        };
    long intervalMs = interval.toMillis();
    loop.schedule(
        Math.round(intervalMs * (1 + rewrites.lag())),
        () -> {
          loop.every(intervalMs, handOver);
          handOver.run();
        });
  }

  /**
   * Has the writer read the pages that {@link #restore} left, so that no later request depends on
   * the disk. Call it once there is CPU to spare. The first interval does so in any case.
   */
  public void readTheRest() {
    writer.execute(this::finishReading);
  }

  private void finishReading() {
    Union union = partlyRead;
    partlyRead = null;
    try {
      if (union != null) {
        union.readTheRest();
      }
    } catch (IOException e) {
      failed(e);
    }
  }

  private void lost(String name, IOException cause) {
    try {
      storage.delete(name);
    } catch (IOException e) {
      cause.addSuppressed(e);
    }
    if (neighbours != null) {
      neighbours.discardBorrowed();
    }
    onLoss.accept(cause);
  }

  /** Empty until {@link #restore} has begun, and saved at each interval. */
  public CheckedChains checkedChains() {
    return chains;
  }

  /** For use after {@link #restore} and {@link #follow}. */
  public Finds finds() {
    return finds;
  }

  private void save(View before, View view, Rewrites rewrites, boolean cpuWasShort) {
    finishReading();
    try {
      var span = Span.increment(before.index(), view.index());
      var patch = new Patch(before, view);
      Plan plan = Plan.of(Span.allIn(storage), span, patch.estimatedBytes());
      if (plan.increment()) {
        write(span, patch);
      }
      Runnable endTurn =
          plan.base() ? rewrites.turn(intervalsPutOff++, plan.mendsAGap(), cpuWasShort) : null;
      if (endTurn != null) {
        intervalsPutOff = 0;
        try {
          writeBase(view);
        } finally {
          endTurn.run();
        }
      }
      if (!plan.base() || endTurn != null) {
        chains.writeIfChanged(); // It can wait while a base does.
      }
    } catch (IOException e) {
      failed(e);
    } finally {
      writing = false;
    }
  }

  private void writeBase(View view) throws IOException {
    write(Span.base(view.index()), Patch.ofAll(view));
    for (Span old : Plan.surplus(Span.allIn(storage))) {
      storage.delete(old.name());
    }
  }

  private void write(Span span, Patch patch) throws IOException {
    storage.write(span.name(), out -> PatchFile.write(span.name(), patch, seal, out));
  }

  private void failed(IOException cause) {
    failures.inc();
    LOG.warn("the snapshot folder failed, so a restart will fetch more: {}", cause.toString());
  }
}
