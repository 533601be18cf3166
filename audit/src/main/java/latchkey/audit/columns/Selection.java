package latchkey.audit.columns;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import latchkey.audit.Key;
import latchkey.audit.KeyFinder;
import latchkey.audit.Ranges;
import latchkey.audit.Sifter;

/**
 * Narrows down the rows of a page. Each test is made once for each distinct piece, and reads no
 * column once no row is left.
 */
public final class Selection {
  private final ColumnPage page;
  private final BitSet rows;

  public Selection(ColumnPage page) {
    this.page = page;
    rows = page.everyRow();
  }

  public void keepPeriod(long sinceMs, long untilMs) throws IOException {
    long[] times = rows.isEmpty() ? new long[0] : page.times();
    for (int row = -1; (row = rows.nextSetBit(row + 1)) >= 0; ) {
      if (times[row] < sinceMs || times[row] >= untilMs) {
        rows.clear(row);
      }
    }
  }

  /** Keeps about so many of the oldest. If it drops any, it gives the time from which it does. */
  public OptionalLong keepOldest(int count) throws IOException {
    if (rows.cardinality() <= count) {
      return OptionalLong.empty();
    }
    long[] times = page.times();
    long[] sorted = rows.stream().mapToLong(row -> times[row]).sorted().toArray();
    long endMs = sorted[count] + 1;
    keepPeriod(Long.MIN_VALUE, endMs);
    return OptionalLong.of(endMs);
  }

  public void keepOnly(Ranges wanted) throws IOException {
    List<List<Ranges.Range>> byForm =
        Arrays.stream(page.forms())
            .map(it -> Ranges.of(it.field("server"), it.field("run"), 0, Long.MAX_VALUE))
            .map(run -> wanted.within(run).list())
            .toList();
    char[] formOf = page.indexes(Column.FORM);
    long[] seqs = page.seqs();
    for (int row = -1; (row = rows.nextSetBit(row + 1)) >= 0; ) {
      if (!has(byForm.get(formOf[row]), seqs[row])) {
        rows.clear(row);
      }
    }
  }

  public void keep(Key key) throws IOException {
    if (rows.isEmpty()) {
      return;
    }
    if (key.kind() == Key.Kind.EVENT) {
      keepForms(form -> KeyFinder.isIn(key, form.fields()));
      return;
    }
    BitSet found = rowsNaming(key, Column.LINE);
    found.or(rowsNaming(key, Column.OTHER));
    rows.and(found);
  }

  /** Keeps all the rows whose lines would pass. */
  public void keep(Sifter sifter) throws IOException {
    if (sifter.hasOutcome() && !rows.isEmpty()) {
      keepForms(form -> sifter.passesOutcome(form.field("outcome")));
    }
    if (!sifter.hasPattern() || rows.isEmpty()) {
      return;
    }
    Pieces commands = page.pieces(Column.COMMAND);
    BitSet unsettled = page.unsettledCommands(sifter.masking().edition());
    BitSet passing = unsettled == null ? new BitSet() : unsettled;
    for (int i = 0; i < commands.count(); i++) {
      int from = commands.start(i);
      int to = commands.end(i);
      if (sifter.mayMatch(commands.text, from, to)
          || (unsettled == null && sifter.masking().mayChange(commands.text, from, to))) {
        passing.set(i);
      }
    }
    rows.and(page.rowsWith(Column.COMMAND, passing));
  }

  public byte[] lines() throws IOException {
    return firstLines(Integer.MAX_VALUE);
  }

  /** The first of them that take about so many bytes. */
  public byte[] firstLines(int mostBytes) throws IOException {
    var lines = new ByteArrayOutputStream();
    page.print(rows, lines::write, mostBytes);
    return lines.toByteArray();
  }

  private void keepForms(Predicate<Form> test) throws IOException {
    Form[] forms = page.forms();
    var passing = new BitSet();
    for (int i = 0; i < forms.length; i++) {
      passing.set(i, test.test(forms[i]));
    }
    rows.and(page.rowsWith(Column.FORM, passing));
  }

  private BitSet rowsNaming(Key key, Column column) throws IOException {
    Pieces pieces = page.pieces(column);
    String among = KeyFinder.roughly(pieces.text);
    String clue = KeyFinder.roughly(key.name().getBytes(ISO_8859_1));
    var naming = new BitSet();
    for (int at = 0; at < among.length() && (at = among.indexOf(clue, at)) >= 0; ) {
      int index = pieces.at(at);
      naming.set(index, KeyFinder.isIn(key, pieces.get(index)));
      at = pieces.end(index) + 1;
    }
    return page.rowsWith(column, naming);
  }

  private static boolean has(List<Ranges.Range> ranges, long seq) {
    int low = 0;
    for (int high = ranges.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (ranges.get(middle).end() <= seq) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < ranges.size() && ranges.get(low).first() <= seq;
  }
}
