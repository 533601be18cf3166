package latchkey.audit.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNullElseGet;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import latchkey.audit.Key;
import latchkey.audit.KeyFinder;
import latchkey.audit.Search;
import latchkey.audit.Sifter;
import latchkey.audit.Stored;
import latchkey.audit.columns.ColumnPage;
import latchkey.audit.columns.Selection;
import org.jspecify.annotations.Nullable;

/** Finds one search's results in a {@link Part}. For any thread. */
final class PartReader {
  /** Printing so many rows costs about as much as decompressing their block a second time. */
  private static final int FEW_ROWS = 256;

  /**
   * A part's results: its records, or else rows that have yet to be {@linkplain #print printed}.
   */
  record Matches(Part part, long[] times, List<Stored> records, @Nullable Selection rows) {}

  private final Search search;
  private final Sifter.Masking masking;

  /** Text that each result has, if it is put in lower case. It is empty if there are no keys. */
  private final String clue;

  /** Those that no thread is using. */
  private final Queue<Sifter> sifters = new ConcurrentLinkedQueue<>();

  PartReader(Search search, Sifter.Masking masking) {
    this.search = search;
    this.masking = masking;
    String name = search.keys().stream().min(comparing(Key::kind)).map(Key::name).orElse("");
    clue = KeyFinder.roughly(name.getBytes(ISO_8859_1));
  }

  /** It may leave out those from {@code untilMs} on. */
  Matches read(Part part, long untilMs) throws IOException {
    Sifter sifter = requireNonNullElseGet(sifters.poll(), () -> new Sifter(search, masking));
    ColumnPage columns = part.columns();
    Matches matches =
        columns == null
            ? readLines(part, sifter)
            : readRows(part, columns.rowsOf(part.block()), sifter, untilMs);
    sifters.add(sifter);
    return matches;
  }

  List<Stored> print(Selection rows) throws IOException {
    List<Stored> records = Stored.parseAll(new String(rows.lines(), ISO_8859_1));
    records.removeIf(it -> !search.spans(it));
    return records;
  }

  /** Other parts may push most of many rows off the page, so those are not printed yet. */
  private Matches readRows(Part part, Selection rows, Sifter sifter, long untilMs)
      throws IOException {
    if (part.oldestMs() < search.after().timeMs() || part.newestMs() >= untilMs) {
      rows.keepPeriod(search.after().timeMs(), untilMs);
    }
    for (Key key : search.keys()) {
      rows.keep(key);
    }
    rows.keep(sifter);
    long[] times = rows.times();
    if (times.length <= FEW_ROWS) {
      return new Matches(part, times, print(rows), null);
    }
    rows.shed();
    return new Matches(part, times, List.of(), rows);
  }

  /** Few of a page's lines are wanted, so only those that have a clue and pass are parsed. */
  private Matches readLines(Part part, Sifter sifter) throws IOException {
    byte[] page = part.file().read(part.page());
    if (!search.keys().isEmpty()) {
      part.file().learn(part.page(), page);
    }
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
    return new Matches(part, found.stream().mapToLong(Stored::timeMs).toArray(), found, null);
  }
}
