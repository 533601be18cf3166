package latchkey.feed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import latchkey.runtime.Loop;
import latchkey.wire.Level;
import org.jspecify.annotations.Nullable;

/**
 * Serves a mirror to servers, so that none of them repeats the work of a large change. It sends a
 * {@link Patch} in place of large deltas, and the patch of a whole view in place of an image.
 *
 * <p>A patch needs the view that it starts from, so the views before recent large deltas are kept.
 * The first server to ask from one has a patch made up to the present view, and later servers get
 * the same one. So a crowd follows one line of patches, and each change is encoded about once.
 *
 * <p>Call it on the loop. Patches are compared and encoded on another thread.
 *
 * @param <R> a page that is ready to send
 */
public final class PatchPublisher<R> implements Mirror.Listener {
  /** About 150 marks. A server applies less than this as deltas. */
  public static final int LEAST_BYTES = 8 << 10;

  /** Each keeps what has been replaced since, which is about 1 MB for a thousand marks. */
  private static final int MOST_STARTS = 32;

  private static final int MOST_PATCHES = 512;
  private static final int MOST_WHOLE_VIEWS = 2;

  /** A start or a patch goes once nobody has used it for one to two of these. */
  private static final long SWEEP_MS = 10_000;

  /** A whole view is shared by new servers until so many bytes of deltas have followed it. */
  private static final int WHOLE_LAG_BYTES = 512 << 10;

  /** One patch, from the moment that it is asked for. It keeps no view once it is encoded. */
  private final class Offer {
    final long id = random.nextLong(1, Long.MAX_VALUE);
    final long after;
    final long index;

    /** Those that are encoded so far, and those that servers wait for. */
    final List<CompletableFuture<R>> pages = new ArrayList<>();

    /** Until the first page is encoded, no server can know of a second. */
    int count = 1;

    /** Asking for the first page is no use: a server of another history would do so for ever. */
    long usedAtMs = loop.monotonicMs();

    Offer(long after, long index) {
      this.after = after;
      this.index = index;
    }

    CompletableFuture<R> page(int number) {
      while (pages.size() <= number) {
        pages.add(new CompletableFuture<>());
      }
      return pages.get(number);
    }
  }

  private record Start(View view, long keptAtMs) {}

  private final Mirror mirror;
  private final Publisher publisher;
  private final Loop loop;
  private final Executor thread;
  private final RandomGenerator random;
  private final Function<Page, R> shared;
  private final Function<Page, R> encode;

  private final NavigableMap<Long, Start> starts = new TreeMap<>();

  /** The one that was used longest ago comes first. */
  private final SequencedSet<Offer> offers = new LinkedHashSet<>();

  private View last;
  private long lastStartIndex;
  private boolean sweeps;

  /**
   * @param publisher of the same mirror. It must have begun to listen before this
   * @param shared readies a page of deltas, on the loop
   * @param encode readies a page of a patch, on the other thread
   */
  public PatchPublisher(
      Mirror mirror,
      Publisher publisher,
      Loop loop,
      Executor thread,
      RandomGenerator random,
      Function<Page, R> shared,
      Function<Page, R> encode) {
    this.mirror = mirror;
    this.publisher = publisher;
    this.loop = loop;
    this.thread = thread;
    this.random = random;
    this.shared = shared;
    this.encode = encode;
    last = mirror.view();
    lastStartIndex = last.index();
    mirror.listen(this);
  }

  /** The next page for a follower, as {@link Publisher#page} gives it unless it takes patches. */
  public CompletableFuture<R> page(Want want) {
    if (!want.takesPatches()
        || mirror.level() < Level.OLDEST_SERVED
        || want.after() >= mirror.index()) {
      return completedFuture(shared.apply(publisher.page(want)));
    }
    for (Offer offer : offers.reversed()) {
      if (offer.id == want.image() && 0 <= want.part() && want.part() < offer.count) {
        offer.usedAtMs = loop.monotonicMs();
        offers.addLast(offer);
        return offer.page(want.part());
      }
    }
    Offer offer = offerFrom(want.after());
    return offer != null
        ? offer.page(0)
        : completedFuture(shared.apply(deltasToTheNextStart(want.after())));
  }

  /** Null if deltas will do. */
  private @Nullable Offer offerFrom(long after) {
    for (Offer offer : offers.reversed()) {
      if (after > 0 && offer.after == after) {
        return offer;
      }
    }
    Start start = starts.get(after);
    if (start != null && !(publisher.replays(after) && publisher.workAfter(after) <= LEAST_BYTES)) {
      return make(start.view());
    }
    if (publisher.replays(after)) {
      return null;
    }
    for (Offer offer : offers.reversed()) {
      if (offer.after == 0 && offer.index > after && isRecent(offer.index)) {
        return offer;
      }
    }
    return make(View.EMPTY);
  }

  private boolean isRecent(long index) {
    return publisher.knowsChainAt(index) && publisher.workAfter(index) <= WHOLE_LAG_BYTES;
  }

  private Page.Deltas deltasToTheNextStart(long after) {
    Long start = starts.higherKey(after);
    long next = start == null ? Long.MAX_VALUE : start;
    for (Offer offer : offers) {
      next = offer.after > after ? Math.min(next, offer.after) : next;
    }
    Page.Deltas all = publisher.deltas(after, Publisher.PAGE_BYTES);
    return all.reach() <= next
        ? all
        : new Page.Deltas(after, all.deltas().subList(0, (int) (next - after)), all.chain());
  }

  private Offer make(View before) {
    View after = mirror.view();
    var offer = new Offer(before.index(), after.index());
    keepAsAStart(after);
    List<Offer> wholes = offers.stream().filter(it -> it.after == 0).toList();
    if (before.index() == 0 && wholes.size() >= MOST_WHOLE_VIEWS) {
      offers.remove(wholes.getFirst());
    } else if (offers.size() >= MOST_PATCHES) {
      offers.removeFirst();
    }
    offers.addLast(offer);
    sweepSoon();
    thread.execute(() -> encodeFrom(0, new Patch(before, after), offer));
    return offer;
  }

  /**
   * On the other thread. Each page is a task of its own, so that a whole view holds up no small
   * patch. The mirror's touches are never behind its view, and may safely be ahead of it.
   */
  private void encodeFrom(int number, Patch patch, Offer offer) {
    int count = patch.pageCount();
    byte[] touches =
        number == 0 && offer.after > 0 ? mirror.touches().encodeSince(offer.after) : new byte[0];
    R page =
        encode.apply(
            new Page.Patched(
                offer.id,
                offer.after,
                offer.index,
                number,
                count,
                patch.level(),
                patch.rangeOf(number),
                patch.page(number),
                touches));
    loop.execute(
        () -> {
          offer.count = count;
          offer.page(number).complete(page);
        });
    if (number + 1 < count) {
      thread.execute(() -> encodeFrom(number + 1, patch, offer));
    }
  }

  @Override
  public void stepped(View view, byte[] delta) {
    // A stream of small deltas gets a start now and then, in case it turns into a flood.
    if (publisher.workAfter(last.index()) > LEAST_BYTES
        || publisher.workAfter(lastStartIndex) > 4 * LEAST_BYTES
        || !publisher.knowsChainAt(lastStartIndex)) {
      keepAsAStart(last);
    }
    last = view;
  }

  @Override
  public void jumped(View view) {
    starts.clear();
    offers.clear();
    last = view;
    lastStartIndex = view.index();
  }

  private void keepAsAStart(View view) {
    lastStartIndex = view.index();
    if (view.level() >= Level.OLDEST_SERVED) {
      starts.put(view.index(), new Start(view, loop.monotonicMs()));
      if (starts.size() > MOST_STARTS) {
        starts.pollFirstEntry();
      }
      sweepSoon();
    }
  }

  private void sweepSoon() {
    if (!sweeps) {
      sweeps = true;
      loop.schedule(SWEEP_MS, this::sweep);
    }
  }

  private void sweep() {
    sweeps = false;
    long sinceMs = loop.monotonicMs() - SWEEP_MS;
    starts.values().removeIf(it -> it.keptAtMs() < sinceMs);
    offers.removeIf(it -> it.usedAtMs < sinceMs);
    if (!starts.isEmpty() || !offers.isEmpty()) {
      sweepSoon();
    }
  }
}
