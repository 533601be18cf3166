package latchkey.audit.columns;

import java.io.IOException;
import java.util.BitSet;

/** Prints some rows of a block, one after another. */
final class Cursor {
  private final BitSet wanted;
  private final Pieces[] pieces = new Pieces[Column.COUNT];
  private final char[][] indexes = new char[Column.COUNT][];
  private final Form[] forms;
  private final long[] times;
  private final long[] seqs;
  private final Envelope envelope = new Envelope();

  /** By column, how many pieces the rows so far have had. */
  private final int[] passed = new int[Column.COUNT];

  private int row;

  Cursor(Block block, BitSet wanted) throws IOException {
    this.wanted = wanted;
    for (Column column : Column.values()) {
      pieces[column.number] = block.pieces(column);
      indexes[column.number] = block.indexes(column);
    }
    forms = block.forms();
    times = block.times();
    seqs = block.seqs();
  }

  void printNext(Bytes out) {
    char[] formOf = indexes[Column.FORM.number];
    for (int next = wanted.nextSetBit(row); row < next; row++) {
      int[] counts = forms[formOf[row]].counts();
      for (int column = 0; column < passed.length; column++) {
        passed[column] += counts[column];
      }
    }
    envelope.printStart(times[row], out);
    Pieces form = pieces[Column.FORM.number];
    int start = form.start(formOf[row]);
    int copied = start;
    for (int place : forms[formOf[row]].places()) {
      out.add(form.text, copied, start + place);
      copied = start + place + 1;
      int column = form.text[start + place];
      int piece = indexes[column][passed[column]++];
      out.add(pieces[column].text, pieces[column].start(piece), pieces[column].end(piece));
    }
    out.add(form.text, copied, form.end(formOf[row]));
    Envelope.printEnd(seqs[row++], out);
  }
}
