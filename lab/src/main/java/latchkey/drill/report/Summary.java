package latchkey.drill.report;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import latchkey.drill.check.Symptom;

/** The report as text for a terminal. */
final class Summary {
  private Summary() {}

  static String of(Figures figures) {
    var lines = new ArrayList<String>();
    for (var table : Table.of(figures)) {
      lines.add(table.title());
      table.rows().forEach(row -> lines.add(aligned(row, table)));
    }
    var symptoms = figures.symptoms();
    symptoms.forEach(symptom -> lines.add(heading(symptom)));
    var shown = new HashSet<List<String>>();
    for (var symptom : symptoms) {
      for (List<String> example : symptom.examples()) {
        if (!figures.passed() && shown.add(example)) {
          lines.add("An example of " + symptom.check() + ":");
          example.forEach(line -> lines.add("  " + line));
        }
      }
    }
    lines.add(
        heading(figures)
            + ": "
            + (figures.passed() ? "passed" : figures.verdict().toUpperCase(Locale.ROOT)));
    figures.failures().forEach(failure -> lines.add("  " + failure));
    // Commands and servers' messages are users' text, and must not drive the terminal.
    return lines.stream()
        .map(line -> line.replaceAll("[\\p{Cc}\\p{Cf}]", "?"))
        .collect(Collectors.joining("\n"));
  }

  static String heading(Figures figures) {
    return figures.workload() + " (seed " + figures.seed() + ", scale " + figures.scale() + ")";
  }

  static String heading(Symptom symptom) {
    return symptom.check() + " x" + symptom.cases() + ", " + symptom.what();
  }

  private static String aligned(List<String> row, Table table) {
    var line = new StringBuilder();
    for (int i = 0; i < row.size(); i++) {
      int column = i;
      int width =
          table.rows().stream().mapToInt(other -> other.get(column).length()).max().orElse(0);
      var padding = " ".repeat(width - row.get(i).length());
      line.append("  ").append(i == 0 ? row.get(i) + padding : padding + row.get(i));
    }
    return line.toString().stripTrailing();
  }
}
