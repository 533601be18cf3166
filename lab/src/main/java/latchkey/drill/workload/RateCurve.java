package latchkey.drill.workload;

import java.util.List;

/** A multiplier over time: linear between its points, level beyond them, and 1 with none. */
public record RateCurve(List<Point> points) {
  public static final RateCurve LEVEL = new RateCurve(List.of());

  /** Two points with one time make a step. */
  public record Point(double atS, double multiplier) {}

  public double at(double seconds) {
    for (int i = 0; i < points.size(); i++) {
      Point next = points.get(i);
      if (seconds < next.atS) {
        if (i == 0) {
          return next.multiplier;
        }
        Point last = points.get(i - 1);
        double along = (seconds - last.atS) / (next.atS - last.atS);
        return last.multiplier + along * (next.multiplier - last.multiplier);
      }
    }
    return points.isEmpty() ? 1 : points.getLast().multiplier;
  }

  public double max() {
    return points.stream().mapToDouble(Point::multiplier).max().orElse(1);
  }
}
