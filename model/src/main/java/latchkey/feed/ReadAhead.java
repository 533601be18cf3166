package latchkey.feed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Asks one source for pages before their turn. One for each round trip would make a long catch-up
 * outlast the leases (P10).
 *
 * <p>The parts of an image or a patch are numbered. Where the next pages of deltas begin is a guess
 * from the last one's length: an overlap is skipped, and a gap is fetched when its turn comes.
 */
final class ReadAhead {
  /** Each is about 256 KiB, and hundreds of servers may ask one member at once. */
  private static final int PAGES = 5;

  private static final int OVERLAP_ONE_IN = 8;

  final String source;
  private final Download.Fetch fetch;
  private final Map<Want, CompletableFuture<Page>> parts = new HashMap<>();

  /** By the index that they follow. */
  private final NavigableMap<Long, CompletableFuture<Page>> deltas = new TreeMap<>();

  private int partCount;

  /** How many deltas to expect of a page, or 0 if the last one was not full. */
  private int stride;

  ReadAhead(Download.Fetch fetch, String source) {
    this.fetch = fetch;
    this.source = source;
  }

  /** The page that is wanted, on the way to this index. */
  CompletableFuture<Page> page(Want want, long target) {
    return (want.image() == 0 ? deltasFor(want, target) : partFor(want)).thenApply(this::measured);
  }

  private CompletableFuture<Page> partFor(Want want) {
    CompletableFuture<Page> page = parts.remove(want);
    if (page == null) {
      parts.clear();
      page = ask(want);
    }
    for (int part = want.part() + 1; part < Math.min(partCount, want.part() + 1 + PAGES); part++) {
      parts.computeIfAbsent(new Want(want.after(), want.image(), part), this::ask);
    }
    return page;
  }

  private CompletableFuture<Page> deltasFor(Want want, long target) {
    var guessed = deltas.floorEntry(want.after());
    deltas.headMap(want.after(), true).clear();
    CompletableFuture<Page> page =
        guessed == null
            ? ask(want)
            : guessed
                .getValue()
                .thenCompose(it -> fits(it, want) ? completedFuture(it) : ask(want));

    long after = (deltas.isEmpty() ? want.after() : deltas.lastKey()) + stride;
    for (; stride > 0 && after < target && deltas.size() < PAGES; after += stride) {
      deltas.put(after, ask(new Want(after, 0, 0)));
    }
    return page;
  }

  private static boolean fits(Page page, Want want) {
    return page instanceof Page.Deltas some && some.reach() > want.after();
  }

  private Page measured(Page page) {
    partCount =
        switch (page) {
          case Page.Part part -> part.count();
          case Page.Patched part -> part.count();
          default -> 0;
        };
    stride = 0;
    if (page instanceof Page.Deltas some
        && some.deltas().stream().mapToLong(it -> it.length).sum() >= Publisher.PAGE_BYTES) {
      stride = some.deltas().size() - some.deltas().size() / OVERLAP_ONE_IN;
    }
    return page;
  }

  private CompletableFuture<Page> ask(Want want) {
    return fetch.page(source, want);
  }
}
