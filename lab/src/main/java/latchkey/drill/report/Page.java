package latchkey.drill.report;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import latchkey.drill.history.FaultSpan;

/** The report as one HTML file that needs nothing else and runs no script. */
final class Page {
  private static final String GREY = "#9aa3b0";
  private static final String BLUE = "#1f62c4";
  private static final String PURPLE = "#8a4fbf";
  private static final String RED = "#c9372c";
  private static final int PROCESSES_NAMED = 3;

  private final Figures figures;
  private final Measurements measured;
  private final Markup out = new Markup();

  private Page(Figures figures, Measurements measured) {
    this.figures = figures;
    this.measured = measured;
  }

  static String of(Figures figures, Measurements measured) throws IOException {
    var page = new Page(figures, measured);
    page.addHead();
    page.addSymptoms();
    Table.of(figures).forEach(page::addTable);
    page.addFaults();
    page.addCharts();

    return page.out.add("</html>\n").toString();
  }

  private void addHead() throws IOException {
    var heading = Summary.heading(figures);
    out.add(
        "<!doctype html>\n<html lang=\"en\"><meta charset=\"utf-8\"><meta name=\"viewport\" content=\"width=device-width\">");
    out.add("<title>Drill: {}</title>\n<style>", heading);
    try (var style = Objects.requireNonNull(Page.class.getResourceAsStream("page.css"))) {
      out.add(new String(style.readAllBytes(), StandardCharsets.UTF_8));
    }
    var look = figures.passed() ? "passed" : "failed";
    out.add(
        "</style>\n<h1>{}: <span class=\"{}\">{}</span></h1>\n", heading, look, figures.verdict());
    out.add(
        "<p class=\"note\">{} s on {} servers and {} devices. Every answer is checked. Rates and waits leave out the {} s of warm-up, which is grey in the charts.</p>\n",
        figures.durationS(),
        measured.run.servers().size(),
        measured.run.devices().size(),
        figures.warmupS());
    figures.failures().forEach(failure -> out.add("<p class=\"failed\">{}</p>\n", failure));
  }

  private void addTable(Table table) {
    out.add("<h2>{}</h2>\n<div class=\"scroll\"><table><tr>", table.title());
    table.rows().getFirst().forEach(cell -> out.add("<th>{}</th>", cell));
    for (var row : table.rows().subList(1, table.rows().size())) {
      out.add("</tr>\n<tr><th>{}</th>", row.getFirst());
      for (var cell : row.subList(1, row.size())) {
        out.add(
            row.getFirst().equals("violations") && !cell.equals("0")
                ? "<td class=\"bad\">{}</td>"
                : "<td>{}</td>",
            cell);
      }
    }
    out.add("</tr></table></div>\n");
  }

  private void addFaults() {
    if (measured.faults.isEmpty()) {
      return;
    }
    out.add("<h2>Faults</h2>\n<ol>");
    for (var fault : measured.faults) {
      out.add(
          "<li>{} s: {} {}",
          fault.beginUs() / 1e6,
          fault.action().name().toLowerCase(Locale.ROOT),
          target(fault));
      if (fault.undoneUs() == FaultSpan.NEVER) {
        out.add(", to the end</li>\n");
      } else {
        out.add(", until {} s</li>\n", fault.undoneUs() / 1e6);
      }
    }
    out.add("</ol>\n");
  }

  private String target(FaultSpan fault) {
    var regions = measured.run.regions();
    if (fault.peer() >= 0) {
      return regions.get(fault.region())
          + (fault.oneWay() ? " to " : " and ")
          + regions.get(fault.peer());
    }
    if (fault.processes().size() > PROCESSES_NAMED) {
      return fault.processes().size() + " processes in " + regions.get(fault.region());
    }
    return fault.processes().isEmpty()
        ? regions.get(fault.region())
        : String.join(", ", fault.processes());
  }

  private void addCharts() {
    var chart = new Chart(out, measured.run, measured.faults);
    out.add("<h2>Rates and waits</h2>\n<div class=\"charts\">\n");
    Completion sessions = measured.sessions;
    chart.draw(
        "sessions a second",
        false,
        List.of(
            new Chart.Series("offered", GREY, Completion.series(sessions.offered)),
            new Chart.Series("completed", BLUE, Completion.series(sessions.completed)),
            new Chart.Series("mint held up", RED, Completion.series(sessions.heldUp))));
    measured.operations.forEach(
        (operation, timeline) -> {
          var offered = timeline.each(second -> second.offered);
          if (Arrays.stream(offered).sum() == 0) {
            return;
          }
          chart.draw(
              operation.key() + ": requests a second",
              false,
              List.of(
                  new Chart.Series("offered", GREY, offered),
                  new Chart.Series("answered", BLUE, timeline.each(second -> second.answered)),
                  new Chart.Series("denied", PURPLE, timeline.each(second -> second.denied)),
                  new Chart.Series(
                      "failed tries",
                      RED,
                      timeline.each(second -> second.timeouts + second.unavailable))));
          chart.draw(
              operation.key() + ": wait in ms",
              true,
              List.of(
                  new Chart.Series("max", GREY, waits(timeline, 100)),
                  new Chart.Series("p99", RED, waits(timeline, 99)),
                  new Chart.Series("p50", BLUE, waits(timeline, 50))));
        });
    out.add("</div>\n");
  }

  private static double[] waits(Timeline timeline, double percent) {
    return timeline.each(
        second -> second.fromDue.isEmpty() ? Double.NaN : second.fromDue.percentileMs(percent));
  }

  private void addSymptoms() {
    if (!figures.symptoms().isEmpty()) {
      out.add("<h2>Wrong and missing answers</h2>\n");
    }
    for (var symptom : figures.symptoms()) {
      out.add("<details><summary>{}</summary>\n", Summary.heading(symptom));
      symptom.examples().forEach(context -> out.add("<pre>{}</pre>\n", String.join("\n", context)));
      out.add("</details>\n");
    }
  }
}
