package latchkey.audit.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNullElseGet;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import latchkey.audit.Found;
import latchkey.audit.Key;
import latchkey.audit.KeyFinder;
import latchkey.audit.Page;
import latchkey.audit.Place;
import latchkey.audit.Results;
import latchkey.audit.Search;
import latchkey.audit.Sifter;
import latchkey.audit.Stored;
import latchkey.audit.columns.Selection;

/**
 * One search of one folder. It reads pages in the order of their oldest records, so at any moment
 * it has found everything that is older than the next page, and can stop there.
 */
final class Scan implements Closeable {
  private static final int PAGES_AT_ONCE = 16;
  private static final int MOST_OPENED_AHEAD = 64;

  private record Source(Volume volume, long oldestMs) {}

  private record Unread(Volume volume, Pages file, Page page) {
    long oldestMs() {
      return page.extent().oldestMs();
    }

    boolean isByColumn() {
      return file.encoding() == Encoding.COLUMNS;
    }
  }

  /** A page's results, which lack any from {@code endMs} on. */
  private record Read(List<Stored> records, OptionalLong endMs) {}

  private final Catalogue catalogue;
  private final Search search;
  private final Executor helpers;
  private final Results results;
  private final Deque<Source> unopened;
  private final PriorityQueue<Unread> unread = new PriorityQueue<>(comparingLong(Unread::oldestMs));

  /** How many pages of each open file are still to be read. */
  private final IdentityHashMap<Pages, Integer> open = new IdentityHashMap<>();

  /** Text that each result has, if it is put in lower case. It is empty if there are no keys. */
  private final String clue;

  private final Sifter.Masking masking;

  /** Whether a few pages may fill the results, so that reading many at once would be a waste. */
  private boolean isDense;

  private int openedAhead;

  /** Those that no helper is using. */
  private final Queue<Sifter> sifters = new ConcurrentLinkedQueue<>();

  Scan(Catalogue catalogue, Search search, Sifter.Masking masking, Executor helpers) {
    this.masking = masking;
    this.catalogue = catalogue;
    this.search = search;
    this.helpers = helpers;
    isDense = search.keys().isEmpty() && search.command().isEmpty() && search.outcome().isEmpty();
    results = new Results(search.limit());
    unopened =
        new ArrayDeque<>(
            catalogue.all().stream()
                .filter(it -> search.spans(it.extent().oldestMs(), it.extent().newestMs()))
                .filter(it -> it.mayHave(search.keys()))
                .map(it -> new Source(it, it.extent().oldestMs()))
                .sorted(comparingLong(Source::oldestMs))
                .toList());
    String name = search.keys().stream().min(comparing(Key::kind)).map(Key::name).orElse("");
    clue = KeyFinder.roughly(name.getBytes(ISO_8859_1));
  }

  /** Once the time is up it ends the page early, but not before it has made some progress. */
  Found run(long endNs) throws IOException {
    while (!unopened.isEmpty() || !unread.isEmpty()) {
      Place reached = Place.before(Math.min(nextFileMs(), nextPageMs()));
      boolean late = System.nanoTime() - endNs > 0 && reached.compareTo(search.after()) > 0;
      if (late || !results.wants(reached)) {
        results.endAt(reached);
        break;
      }
      if (nextFileMs() <= nextPageMs() || mayOpenAhead()) {
        open(unopened.remove().volume());
      } else {
        readSome();
      }
    }
    return results.page();
  }

  @Override
  public void close() throws IOException {
    for (Pages file : open.keySet()) {
      file.close();
    }
  }

  /** A rare key is in one page of a file at most, and the helpers need several pages at once. */
  private boolean mayOpenAhead() {
    return !isDense
        && !unopened.isEmpty()
        && unread.size() < PAGES_AT_ONCE
        && ++openedAhead <= MOST_OPENED_AHEAD;
  }

  private long nextFileMs() {
    return unopened.isEmpty() ? Long.MAX_VALUE : unopened.element().oldestMs();
  }

  private long nextPageMs() {
    return unread.isEmpty() ? Long.MAX_VALUE : unread.element().oldestMs();
  }

  private void open(Volume volume) throws IOException {
    try {
      Pages file = volume.open();
      open.put(file, 1);
      if (!search.keys().isEmpty()) {
        volume.searched(file);
      }
      for (Page page : file.with(search.keys())) {
        if (search.spans(page.extent().oldestMs(), page.extent().newestMs())) {
          unread.add(new Unread(volume, file, page));
          open.merge(file, 1, Integer::sum);
        }
      }
      release(file);
    } catch (IOException e) {
      catalogue.unreadable(volume, e);
      throw e;
    }
  }

  private void readSome() throws IOException {
    openedAhead = 0;
    var taken = new ArrayList<Unread>();
    for (int weight = 0;
        !unread.isEmpty()
            && weight < PAGES_AT_ONCE
            && results.wants(Place.before(nextPageMs())); ) {
      taken.add(unread.remove());
      weight += taken.getLast().isByColumn() && isDense ? PAGES_AT_ONCE : 1;
    }
    long untilMs = Math.min(search.untilMs(), results.endMs());
    var reads =
        taken.stream()
            .map(it -> CompletableFuture.supplyAsync(() -> read(it, untilMs), helpers))
            .toList();
    int found = 0;
    for (CompletableFuture<Read> read : reads) {
      read.join().endMs().ifPresent(endMs -> results.endAt(Place.before(endMs)));
      read.join().records().forEach(results::add);
      found += read.join().records().size();
    }
    isDense = found > taken.size() * (search.limit() / PAGES_AT_ONCE);
    for (Unread each : taken) {
      release(each.file());
    }
  }

  private void release(Pages file) throws IOException {
    if (open.merge(file, -1, Integer::sum) == 0) {
      open.remove(file);
      file.close();
    }
  }

  private Read read(Unread it, long untilMs) {
    try {
      Sifter sifter = requireNonNullElseGet(sifters.poll(), () -> new Sifter(search, masking));
      Read read = it.isByColumn() ? readColumns(it, sifter, untilMs) : readLines(it, sifter);
      sifters.add(sifter);
      return read;
    } catch (IOException e) {
      catalogue.unreadable(it.volume(), e);
      throw new UncheckedIOException(e);
    }
  }

  private Read readLines(Unread it, Sifter sifter) throws IOException {
    byte[] lines = it.file().read(it.page());
    if (!search.keys().isEmpty()) {
      it.file().learn(it.page(), lines);
    }
    return new Read(matches(lines, sifter), OptionalLong.empty());
  }

  private Read readColumns(Unread it, Sifter sifter, long untilMs) throws IOException {
    var rows = new Selection(it.file().columns(it.page()));
    for (Key key : search.keys()) {
      rows.keep(key);
    }
    rows.keep(sifter);
    rows.keepPeriod(search.after().timeMs(), untilMs);
    OptionalLong endMs = rows.keepOldest(search.limit());
    List<Stored> records = Stored.parseAll(new String(rows.lines(), ISO_8859_1));
    return new Read(records.stream().filter(search::spans).toList(), endMs);
  }

  /** Few of a page's lines are wanted, so only those that have a clue and pass are parsed. */
  private List<Stored> matches(byte[] page, Sifter sifter) {
    var found = new ArrayList<Stored>();
    var text = new String(page, ISO_8859_1);
    String sought = clue.isEmpty() ? sifter.clue() : clue;
    String among = clue.isEmpty() ? text : KeyFinder.roughly(page);
    int end = 0;
    for (int at; (at = among.indexOf(sought, end)) >= 0 && (end = among.indexOf('\n', at)) >= 0; ) {
      int start = text.lastIndexOf('\n', at) + 1;
      Stored record =
          sifter.passes(page, text, start, end) ? Stored.parse(text.substring(start, end)) : null;
      if (record != null && search.matches(record)) {
        found.add(record);
      }
    }
    return found;
  }
}
