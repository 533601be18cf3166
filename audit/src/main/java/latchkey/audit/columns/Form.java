package latchkey.audit.columns;

import java.util.Arrays;
import java.util.stream.IntStream;
import latchkey.audit.Stored;

/**
 * One piece of {@link Column#FORM}, as it is read.
 *
 * @param fields its text without the places of other pieces
 * @param places where in its text they go
 * @param counts by column, how many pieces a record of this form has there
 */
record Form(String fields, int[] places, int[] counts) {
  static Form of(String text) {
    int[] places =
        IntStream.range(0, text.length()).filter(at -> text.charAt(at) < Column.COUNT).toArray();
    var counts = new int[Column.COUNT];
    counts[Column.FORM.number] = 1;
    Arrays.stream(places).forEach(at -> counts[text.charAt(at)]++);
    var fields = new StringBuilder();
    text.chars().filter(it -> it >= Column.COUNT).forEach(fields::appendCodePoint);
    return new Form(fields.toString(), places, counts);
  }

  String field(String name) {
    return Stored.field(fields, name);
  }
}
