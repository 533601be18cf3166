package latchkey.audit.columns;

/**
 * The kinds of piece that a record's line is cut into, besides its time and its number. A page has
 * each distinct piece of a column once. Their numbers are part of the stored format.
 */
enum Column {
  /**
   * One for each record: its fields that take few values, such as the event and the outcome. Where
   * a piece of another column belongs, it has one byte, which is that column's number.
   */
  FORM(0),
  /** The adjacent fields that say who is on which line of which device, with their names. */
  LINE(1),
  /** That field's value. */
  COMMAND(2),
  /** That field's value. */
  DETAILS(3),
  /** Any other field, with its name. */
  OTHER(4);

  static final int COUNT = values().length;

final int number;

Column(int number) { this.number = number; }

  /** The {@linkplain Directory stream} of its distinct pieces, each with a newline. */
  int pieces() {
    return Directory.FIRST_COLUMN + 3 * number;
  }

  /** The stream of the low bytes of its pieces' numbers. 0 stands for the next new piece. */
  int lowBytes() {
    return pieces() + 1;
  }

  int highBytes() {
    return pieces() + 2;
  }
}
