package latchkey.audit.columns;

/** One stored line, cut into its pieces. One thread uses it for one line after another. */
final class Row {
  private static final int MOST_PIECES = 256;

  long timeMs;
  long seq;

  /** Of its device's name, or 0. */
  int deviceHash;

  /** Its piece of {@link Column#FORM}. */
  final Bytes form = new Bytes();

  /** The other pieces: each one's column, and where it lies in the text. */
  final int[] columns = new int[MOST_PIECES];

  final int[] starts = new int[MOST_PIECES];
  final int[] ends = new int[MOST_PIECES];
  int pieces;

  private final Envelope envelope = new Envelope();

  /** A line that is no record gives nonsense, or an unchecked exception. */
  void read(byte[] text, int start, int newline) {
    timeMs = envelope.timeMs(text, start);
    int end = Envelope.seqField(text, newline);
    seq = Envelope.seq(text, end, newline);
    deviceHash = pieces = form.length = 0;
    Column last = Column.FORM;
    for (int at = start + Envelope.START_BYTES, next; at < end; at = next) {
      int nameEnd = Bytes.find(text, '"', at + 2, newline);
      int value = nameEnd + "\":\"".length();
      next = endOfValue(text, value, newline) + 1;
      long name = FieldNames.keyOf(text, at + 2, nameEnd - at - 2);
      if (name == FieldNames.DEVICE) {
        deviceHash = Bytes.hash(text, value, next);
      }
      Column column = FieldNames.columnOf(name);
      if (column == Column.FORM) {
        form.add(text, at, next);
      } else if (column == Column.LINE && last == Column.LINE) {
        ends[pieces - 1] = next;
      } else if (column == Column.LINE || column == Column.OTHER) {
        addPiece(column, at, next);
      } else {
        form.add(text, at, value);
        addPiece(column, value, next - 1);
        form.add('"');
      }
      last = column;
    }
  }

  private void addPiece(Column column, int from, int to) {
    form.add(column.number);
    columns[pieces] = column.number;
    starts[pieces] = from;
    ends[pieces++] = to;
  }

  private static int endOfValue(byte[] text, int value, int limit) {
    for (int quote = value - 1; ; ) {
      quote = Bytes.find(text, '"', quote + 1, limit);
      int escapes = quote;
      while (text[escapes - 1] == '\\') {
        escapes--;
      }
      if ((quote - escapes) % 2 == 0 || quote == limit) {
        return quote;
      }
    }
  }
}
