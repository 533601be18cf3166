package latchkey.drill.report;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Rows of text under a heading, shared by the console summary and the page. */
record Table(String title, List<List<String>> rows) {

  static List<Table> of(Figures figures) {
    var tables =
        new ArrayList<>(
            List.of(
                promises(figures),
                denials(figures),
                sessions(figures),
                logins(figures),
                endedShells(figures),
                operations(figures),
                times(figures)));
    if (!figures.floods().isEmpty()) {
      tables.add(floods(figures));
    }
    tables.add(costs(figures));
    return tables;
  }

  private static Table promises(Figures figures) {
    return new Table(
        "Promises",
        List.of(
            row("", figures.violations().keySet().toArray()),
            row("violations", figures.violations().values().toArray()),
            row("checked", figures.checked().values().toArray())));
  }

  private static Table denials(Figures figures) {
    return new Table(
        "Explained denials",
        List.of(
            row("", figures.explainedDenials().keySet().toArray()),
            row("denials", figures.explainedDenials().values().toArray())));
  }

  private static Table sessions(Figures figures) {
    var sessions = figures.sessions();
    return new Table(
        "Sessions after the warm-up",
        List.of(
            row("", "offered", "told to wait", "completed", "% completed"),
            row(
                "count",
                sessions.offered(),
                sessions.turnedAway(),
                sessions.completed(),
                100 * sessions.completedShare())));
  }

  private static Table logins(Figures figures) {
    var logins = figures.logins();
    return new Table(
        "Logins",
        List.of(
            row("", "opened", "under a tagged name", "commands of revoked, expired shells"),
            row("count", logins.opened(), logins.numbered(), logins.revokedAndExpiredCases())));
  }

  private static Table endedShells(Figures figures) {
    var rows = new ArrayList<>(List.of(row("", "good", "ended", "% ended")));
    figures
        .endedShells()
        .forEach(
            (platform, it) -> rows.add(row(platform, it.good(), it.ended(), 100 * it.share())));
    return new Table("Good shells that another credential's revocation ended", rows);
  }

  private static Table operations(Figures figures) {
    var rows = new ArrayList<List<String>>();
    rows.add(
        row(
            "",
            "offered/s",
            "answered/s",
            "p50",
            "p99",
            "p99.9",
            "max",
            "worst 10 s p99",
            "p50 from send",
            "p99 from send",
            "timeouts",
            "unavailable",
            "unexplained"));
    figures
        .operations()
        .forEach(
            (name, served) -> {
              if (served.offeredPerS() > 0 || served.unexplained() > 0) {
                rows.add(
                    row(
                        name,
                        served.offeredPerS(),
                        served.answeredPerS(),
                        served.p50Ms(),
                        served.p99Ms(),
                        served.p999Ms(),
                        served.maxMs(),
                        served.worstWindowP99Ms(),
                        served.fromSend().p50Ms(),
                        served.fromSend().p99Ms(),
                        served.timeouts(),
                        served.unavailable(),
                        served.unexplained()));
              }
            });
    return new Table("Operations after the warm-up (waits in ms from when due)", rows);
  }

  private static Table times(Figures figures) {
    var deny = figures.timeToDenyMs();
    return new Table(
        "Longest times",
        List.of(
            row("", "ms", "cases", "servers"),
            row(
                "to deny, connected",
                deny.connectedMax(),
                deny.connectedCases(),
                deny.connectedServers()),
            row(
                "to deny, after a heal",
                deny.afterHealMax(),
                deny.afterHealCases(),
                deny.afterHealServers()),
            row("gap in a region's answers", figures.longestGapMs(), "", ""),
            row("from restart to answer", figures.restartToAnswerMaxMs(), "", ""),
            row("from heal to reopening", figures.healToReopenMaxMs(), "", ""),
            row("load generator's lateness, p99", figures.loadLatenessP99Ms(), "", ""),
            row("load generator's lateness, max", figures.loadLatenessMaxMs(), "", "")));
  }

  private static Table floods(Figures figures) {
    var rows = new ArrayList<List<String>>();
    rows.add(row("", "p99 ms before", "p99 ms during", "redemptions"));
    figures
        .floods()
        .forEach(
            flood ->
                rows.add(
                    row(
                        flood.region(),
                        flood.redeemP99BeforeMs(),
                        flood.redeemP99DuringMs(),
                        flood.redemptionsDuring())));
    return new Table("Redemptions while a flood reconciles", rows);
  }

  private static Table costs(Figures figures) {
    return new Table(
        "Cost",
        List.of(
            row("", figures.cpuS().keySet().toArray()),
            row("CPU s", figures.cpuS().values().toArray()),
            row("peak PSS MB", figures.peakPssMb().values().toArray())));
  }

  private static List<String> row(String name, Object... cells) {
    return Stream.concat(Stream.of(name), Arrays.stream(cells).map(Table::text)).toList();
  }

  private static String text(Object cell) {
    return switch (cell) {
      case Double number ->
          String.format(
              Locale.ROOT, number < 10 ? "%.2f" : number < 100 ? "%.1f" : "%,.0f", number);
      case Number count -> String.format(Locale.ROOT, "%,d", count.longValue());
      default -> cell.toString();
    };
  }
}
