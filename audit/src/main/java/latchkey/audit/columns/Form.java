package latchkey.audit.columns;

import java.util.Arrays;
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
    var fields = new StringBuilder(text.length());
    var places = new int[text.length()];
    var counts = new int[Column.COUNT];
    counts[Column.FORM.number] = 1;
    int found = 0;
    int copied = 0;
    for (int at = 0; at < text.length(); at++) {
      if (text.charAt(at) < Column.COUNT) {
        counts[text.charAt(at)]++;
        places[found++] = at;
        fields.append(text, copied, at);
        copied = at + 1;
      }
    }
    fields.append(text, copied, text.length());
    return new Form(fields.toString(), Arrays.copyOf(places, found), counts);
  }

  String field(String name) {
    return Stored.field(fields, name);
  }
}
