package latchkey.cli;

import java.util.ArrayList;
import java.util.List;

/** Sets rows in columns. A table may come in parts, and a later part can only widen a column. */
final class Aligner {
  private static final int GAP = 2;

  private final List<Integer> widths = new ArrayList<>();

  List<String> lines(List<List<String>> rows) {
    for (List<String> row : rows) {
      for (int column = 0; column < row.size(); column++) {
        if (column == widths.size()) {
          widths.add(0);
        }
        widths.set(column, Math.max(widths.get(column), row.get(column).length()));
      }
    }
    return rows.stream().map(this::line).toList();
  }

  private String line(List<String> row) {
    var line = new StringBuilder();
    for (int column = 0; column < row.size(); column++) {
      String cell = row.get(column);
      line.append(cell).repeat(' ', widths.get(column) + GAP - cell.length());
    }
    return line.toString().stripTrailing();
  }
}
