package latchkey.audit.columns;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import latchkey.audit.Counter;
import latchkey.audit.Key;
import latchkey.audit.KeyFinder;
import latchkey.audit.Ranges;
import latchkey.audit.Sifter;
import org.jspecify.annotations.Nullable;

/**
 * Narrows down the rows of a block. Each test is made once for each distinct piece, and reads no
 * column once no row is left.
 */
final class BlockRows {
  final Block block;
  final BitSet rows;

  BlockRows(Block block) {
    this.block = block;
    rows = block.everyRow();
  }

  void keepPeriod(long sinceMs, long untilMs) throws IOException {
    long[] times = block.times();
    for (int row = -1; (row = rows.nextSetBit(row + 1)) >= 0; ) {
      if (times[row] < sinceMs || times[row] >= untilMs) {
        rows.clear(row);
      }
    }
  }

  void keepOnly(Ranges wanted) throws IOException {
    List<List<Ranges.Range>> byForm =
        Arrays.stream(block.forms())
            .map(it -> Ranges.of(it.field("server"), it.field("run"), 0, Long.MAX_VALUE))
            .map(run -> wanted.within(run).list())
            .toList();
    char[] formOf = block.indexes(Column.FORM);
    long[] seqs = block.seqs();
    for (int row = -1; (row = rows.nextSetBit(row + 1)) >= 0; ) {
      if (!has(byForm.get(formOf[row]), seqs[row])) {
        rows.clear(row);
      }
    }
  }

  void keep(Key key) throws IOException {
    if (key.kind() == Key.Kind.EVENT) {
      keepForms(form -> KeyFinder.isIn(key, form.fields()));
      return;
    }
    BitSet found = rowsNaming(key, Column.LINE);
    found.or(rowsNaming(key, Column.OTHER));
    rows.and(found);
  }

  /** Keeps all the rows whose lines would pass. */
  void keep(Sifter sifter) throws IOException {
    if (sifter.hasOutcome()) {
      keepForms(form -> sifter.passesOutcome(form.field("outcome")));
    }
    if (!sifter.hasPattern() || rows.isEmpty()) {
      return;
    }
    Pieces commands = block.pieces(Column.COMMAND);
    BitSet unsettled = block.unsettledCommands(sifter.masking().edition());
    BitSet passing = unsettled == null ? new BitSet() : unsettled;
    BitSet tried = rows.cardinality() < block.rows() ? block.piecesOf(Column.COMMAND, rows) : null;
    for (int i = 0; i < commands.count(); i++) {
      if (tried != null && !tried.get(i)) {
        continue;
      }
      int from = commands.start(i);
      int to = commands.end(i);
      if (sifter.mayMatch(commands.text, from, to)
          || (unsettled == null && sifter.masking().mayChange(commands.text, from, to))) {
        passing.set(i);
      }
    }
    rows.and(block.rowsWith(Column.COMMAND, passing));
  }

  /** It asks the counter once about each distinct piece. */
  void countIn(Counter counter) throws IOException {
    Form[] forms = block.forms();
    char[] formOf = block.indexes(Column.FORM);
    char[] lineOf = block.indexes(Column.LINE);
    char[] commandOf = block.indexes(Column.COMMAND);
    Pieces lineText = block.pieces(Column.LINE);
    Pieces commandText = block.pieces(Column.COMMAND);
    long[] times = block.times();
    int[] outcomes =
        Arrays.stream(forms).mapToInt(it -> counter.outcomeOf(it.field("outcome"))).toArray();
    var lines = new Integer[lineText.count()];
    var commands = new Integer[commandText.count()];
    for (int row = 0, nextLine = 0, nextCommand = 0; row < formOf.length; row++) {
      int linePieces = forms[formOf[row]].counts()[Column.LINE.number];
      int commandPieces = forms[formOf[row]].counts()[Column.COMMAND.number];
      if (commandPieces > 0 && rows.get(row)) {
        int line =
            linePieces == 1
                ? known(lines, lineOf[nextLine], it -> counter.lineOf(lineText.get(it)))
                : counter.lineOf(joined(lineText, lineOf, nextLine, linePieces));
        if (line != Counter.UNWANTED) {
          int command =
              known(commands, commandOf[nextCommand], it -> counter.commandOf(commandText.get(it)));
          counter.add(line, command, outcomes[formOf[row]], times[row]);
        }
      }
      nextLine += linePieces;
      nextCommand += commandPieces;
    }
  }

  private static int known(@Nullable Integer[] answers, int index, IntUnaryOperator ask) {
    Integer answer = answers[index];
    if (answer == null) {
      answer = ask.applyAsInt(index);
      answers[index] = answer;
    }
    return answer;
  }

  private static String joined(Pieces pieces, char[] indexes, int from, int count) {
    return IntStream.range(from, from + count)
        .mapToObj(at -> pieces.get(indexes[at]))
        .collect(joining());
  }

  private void keepForms(Predicate<Form> test) throws IOException {
    Form[] forms = block.forms();
    var passing = new BitSet();
    for (int i = 0; i < forms.length; i++) {
      passing.set(i, test.test(forms[i]));
    }
    rows.and(block.rowsWith(Column.FORM, passing));
  }

  private BitSet rowsNaming(Key key, Column column) throws IOException {
    Pieces pieces = block.pieces(column);
    String among = KeyFinder.roughly(pieces.text);
    String clue = KeyFinder.roughly(key.name().getBytes(ISO_8859_1));
    var naming = new BitSet();
    for (int at = 0; at < among.length() && (at = among.indexOf(clue, at)) >= 0; ) {
      int index = pieces.at(at);
      naming.set(index, KeyFinder.isIn(key, pieces.get(index)));
      at = pieces.end(index) + 1;
    }
    return block.rowsWith(column, naming);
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
