package latchkey.drill.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import latchkey.api.Json;
import latchkey.drill.check.Checker;
import latchkey.drill.check.Outcome;
import latchkey.drill.history.History;

/** A drill's result: whether every answer was right, and how fast the answers came. */
public final class Report {
  private final Measurements measured;
  private final Verdict verdict;
  private final Figures figures;

  private Report(Measurements measured, Outcome outcome) {
    this.measured = measured;
    verdict = Verdict.of(outcome, measured.lateness);
    figures = Figures.of(measured, outcome, verdict);
  }

  /** Checks and measures a history, which is read several times and from two threads at once. */
  public static Report of(History history) {
    var measuring = CompletableFuture.supplyAsync(() -> new Measurements(history));
    var outcome = Checker.check(history);
    return new Report(measuring.join(), outcome);
  }

  /** Whether no answer was wrong and the cluster really served the load. */
  public Verdict verdict() {
    return verdict;
  }

  /** Tables, the symptoms of any violations, and the verdict. */
  public String summary() {
    return Summary.of(figures);
  }

  /** The report as JSON. */
  public String json() {
    return Json.pretty(figures);
  }

  /** Writes the JSON to this file and the page beside it, and returns the page's path. */
  public Path write(Path json) throws IOException {
    var page =
        json.resolveSibling(json.getFileName().toString().replaceFirst("\\.json$", "") + ".html");

    Files.writeString(json, json() + "\n");
    Files.writeString(page, Page.of(figures, measured));
    return page;
  }
}
