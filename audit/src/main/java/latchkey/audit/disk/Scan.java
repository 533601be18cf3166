package latchkey.audit.disk;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.LongStream;
import latchkey.audit.Found;
import latchkey.audit.Place;
import latchkey.audit.Results;
import latchkey.audit.Search;
import latchkey.audit.Sifter;
import latchkey.audit.Stored;
import latchkey.audit.columns.Selection;
import latchkey.audit.disk.PartReader.Matches;

/**
 * One search of one folder. It reads {@linkplain Part parts} in the order of their oldest records,
 * so at any moment it has found everything that is older than the next part, and can stop there.
 */
final class Scan implements Closeable {
  /** So many files are opened, or parts read, by the helpers together. */
  private static final int AT_ONCE = 16;

  private record Source(Volume volume, long oldestMs) {}

  private interface Task<T, R> {
    R run(T item) throws IOException;
  }

  private final Catalogue catalogue;
  private final Search search;
  private final Executor helpers;
  private final PartReader reader;
  private final Results results;
  private final Deque<Source> unopened;
  private final PriorityQueue<Part> unread = new PriorityQueue<>(comparingLong(Part::oldestMs));
  private final List<Matches> unprinted = new ArrayList<>();

  /** How many parts of each open file are still to be read. Its lock guards it. */
  private final IdentityHashMap<Pages, Integer> open = new IdentityHashMap<>();

  /** The times of the oldest results, printed or not. */
  private long[] oldestTimes = {};

  Scan(Catalogue catalogue, Search search, Sifter.Masking masking, Executor helpers) {
    this.catalogue = catalogue;
    this.search = search;
    this.helpers = helpers;
    reader = new PartReader(search, masking);
    results = new Results(search.limit());
    unopened =
        new ArrayDeque<>(
            catalogue.all().stream()
                .filter(it -> search.spans(it.extent().oldestMs(), it.extent().newestMs()))
                .filter(FileIndex.mayHave(search.keys()))
                .map(it -> new Source(it, it.extent().oldestMs()))
                .sorted(comparingLong(Source::oldestMs))
                .toList());
  }

  /** Once the time is up it ends the page early, but not before it has made some progress. */
  Found run(long endNs) throws IOException {
    while (!unopened.isEmpty() || !unread.isEmpty()) {
      Place reached = Place.before(Math.min(nextFileMs(), nextPartMs()));
      boolean late = System.nanoTime() - endNs > 0 && reached.compareTo(search.after()) > 0;
      if (late || !results.wants(reached)) {
        results.endAt(reached);
        break;
      }
      if (nextFileMs() <= nextPartMs() || (unread.size() < AT_ONCE && wants(nextFileMs()))) {
        openSome();
      } else {
        readSome();
      }
    }
    inParallel(unprinted, it -> it.part().volume(), this::print)
        .forEach(records -> records.forEach(results::add));
    return results.page();
  }

  @Override
  public void close() throws IOException {
    synchronized (open) {
      for (Pages file : open.keySet()) {
        file.close();
      }
    }
  }

  private long nextFileMs() {
    return unopened.isEmpty() ? Long.MAX_VALUE : unopened.element().oldestMs();
  }

  private long nextPartMs() {
    return unread.isEmpty() ? Long.MAX_VALUE : unread.element().oldestMs();
  }

  private boolean wants(long timeMs) {
    return timeMs < results.endMs() && results.wants(Place.before(timeMs));
  }

  private void openSome() throws IOException {
    var taken = new ArrayList<Volume>();
    do {
      taken.add(unopened.remove().volume());
    } while (taken.size() < AT_ONCE && wants(nextFileMs()));
    inParallel(taken, it -> it, this::open).forEach(unread::addAll);
  }

  private List<Part> open(Volume volume) throws IOException {
    Pages file = volume.open();
    hold(file, 1);
    List<Part> parts = Part.allIn(volume, file, search);
    hold(file, parts.size() - 1);
    return parts;
  }

  private void readSome() throws IOException {
    var taken = new ArrayList<Part>();
    do {
      taken.add(unread.remove());
    } while (taken.size() < AT_ONCE && wants(nextPartMs()));
    long untilMs = Math.min(search.untilMs(), results.endMs());
    List<Matches> all = inParallel(taken, Part::volume, it -> reader.read(it, untilMs));
    for (Matches matches : all) {
      hold(matches.part().file(), -1);
      if (matches.rows() != null) {
        unprinted.add(matches);
      }
    }
    endAfterTheOldest(all);
    all.forEach(matches -> matches.records().forEach(results::add));
  }

  /** The results count only printed records, so this ends the page where the rest would fill it. */
  private void endAfterTheOldest(List<Matches> more) {
    if (unprinted.isEmpty()) {
      return;
    }
    LongStream added = more.stream().flatMapToLong(it -> LongStream.of(it.times()));
    oldestTimes = LongStream.concat(LongStream.of(oldestTimes), added).toArray();
    if (oldestTimes.length > search.limit()) {
      Arrays.sort(oldestTimes);
      results.endAt(Place.before(oldestTimes[search.limit()] + 1));
      oldestTimes = Arrays.copyOf(oldestTimes, search.limit());
    }
  }

  private List<Stored> print(Matches matches) throws IOException {
    Selection rows = requireNonNull(matches.rows());
    rows.keepPeriod(Long.MIN_VALUE, results.endMs());
    List<Stored> records = reader.print(rows);
    rows.shed();
    return records;
  }

  /** Closes the file once no part of it is left. */
  private void hold(Pages file, int parts) throws IOException {
    synchronized (open) {
      if (open.merge(file, parts, Integer::sum) == 0) {
        open.remove(file);
        file.close();
      }
    }
  }

  /** It waits for all even if one fails, since the files are closed next. */
  private <T, R> List<R> inParallel(List<T> items, Function<T, Volume> volumeOf, Task<T, R> task)
      throws IOException {
    var started = new ArrayList<CompletableFuture<R>>();
    try {
      for (T item : items) {
        started.add(
            CompletableFuture.supplyAsync(
                () -> attempt(task, item, volumeOf.apply(item)), helpers));
      }
    } finally {
      CompletableFuture.allOf(started.toArray(CompletableFuture<?>[]::new))
          .exceptionally(_ -> null)
          .join();
    }
    try {
      return started.stream().map(CompletableFuture::join).toList();
    } catch (CompletionException e) {
      if (e.getCause() instanceof UncheckedIOException unread) {
        throw unread.getCause();
      }
      throw e;
    }
  }

  private <T, R> R attempt(Task<T, R> task, T item, Volume volume) {
    try {
      return task.run(item);
    } catch (IOException e) {
      catalogue.unreadable(volume, e);
      throw new UncheckedIOException(e);
    }
  }
}
