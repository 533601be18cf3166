package latchkey.drill.report;

import java.util.Arrays;
import java.util.List;
import latchkey.drill.history.FaultSpan;
import latchkey.drill.history.Run;

/** Plots figures second by second as inline SVG, over bands for the warm-up and the faults. */
record Chart(Markup out, Run run, List<FaultSpan> faults) {
  private static final double WIDTH = 600;
  private static final double HEIGHT = 200;
  private static final double LEFT = 52;
  private static final double RIGHT = WIDTH - 14;
  private static final double TOP = 36;
  private static final double BOTTOM = HEIGHT - 22;
  private static final double LEGEND_STEP = 84;

  /** One line of a chart. A value that is NaN leaves a break in it. */
  record Series(String name, String color, double[] values) {}

  void draw(String title, boolean logarithmic, List<Series> series) {
    var range =
        series.stream()
            .flatMapToDouble(one -> Arrays.stream(one.values()))
            .filter(value -> value > 0)
            .summaryStatistics();
    var axis =
        logarithmic && range.getCount() > 0
            ? Axis.logarithmic(range.getMin(), range.getMax())
            : Axis.linear(Math.max(0, range.getMax()), 4);
    out.add(
        "<svg viewBox=\"0 0 {} {}\" role=\"img\" aria-label=\"{}\"><text class=\"title\" y=\"13\">{}</text>",
        WIDTH,
        HEIGHT,
        title,
        title);
    drawBands();
    drawTicks(axis);
    for (int i = 0; i < series.size(); i++) {
      drawSeries(series.get(i), axis, RIGHT - (series.size() - i) * LEGEND_STEP);
    }
    out.add("</svg>\n");
  }

  private void drawBands() {
    drawBand("warm-up", x(0), x(run.warmupUs() / 1e6));
    for (int i = 0; i < faults.size(); i++) {
      double from = x(faults.get(i).beginUs() / 1e6);
      drawBand("fault", from, x(faults.get(i).undoneUs() / 1e6));
      out.add(
          "<path class=\"onset\" d=\"M{} {}V{}\"/><text class=\"number\" x=\"{}\" y=\"{}\" text-anchor=\"middle\">{}</text>",
          from,
          TOP - 3,
          BOTTOM,
          from,
          TOP - 6,
          i + 1);
    }
  }

  private void drawBand(String kind, double from, double to) {
    out.add(
        "<rect class=\"{}\" x=\"{}\" y=\"{}\" width=\"{}\" height=\"{}\"/>",
        kind,
        from,
        TOP,
        to - from,
        BOTTOM - TOP);
  }

  private void drawTicks(Axis axis) {
    for (double tick : axis.ticks()) {
      double y = y(axis, tick);
      out.add(
          "<path class=\"grid\" d=\"M{} {}H{}\"/><text x=\"{}\" y=\"{}\" text-anchor=\"end\">{}</text>",
          LEFT,
          y,
          RIGHT,
          LEFT - 6,
          y + 4,
          Axis.label(tick));
    }
    for (double tick : Axis.linear(durationS(), 10).ticks()) {
      if (tick <= durationS()) {
        out.add(
            "<text x=\"{}\" y=\"{}\" text-anchor=\"middle\">{} s</text>",
            x(tick),
            BOTTOM + 15,
            Axis.label(tick));
      }
    }
  }

  private void drawSeries(Series series, Axis axis, double legendX) {
    out.add("<path class=\"series\" stroke=\"{}\" d=\"M{} 9h12", series.color(), legendX);
    boolean joined = false;
    for (int second = 0; second < series.values().length; second++) {
      double value = series.values()[second];
      boolean drawn = axis.logarithmic() ? value > 0 : !Double.isNaN(value);
      if (drawn) {
        out.add(joined ? "L{} {}" : "M{} {}h0", x(second + 0.5), y(axis, value));
      }
      joined = drawn;
    }
    out.add("\"/><text x=\"{}\" y=\"13\">{}</text>", legendX + 16, series.name());
  }

  private double durationS() {
    return run.durationUs() / 1e6;
  }

  private double x(double seconds) {
    return LEFT + Math.clamp(seconds / durationS(), 0, 1) * (RIGHT - LEFT);
  }

  private static double y(Axis axis, double value) {
    return BOTTOM - axis.fraction(value) * (BOTTOM - TOP);
  }
}
