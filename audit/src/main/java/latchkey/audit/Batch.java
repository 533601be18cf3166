package latchkey.audit;

import java.util.List;

/**
 * Some records, as they travel and are stored.
 *
 * @param lines each record's JSON and a newline
 */
public record Batch(Extent extent, String lines) {
  public static final Batch EMPTY = new Batch(Extent.EMPTY, "");

  public static Batch of(List<Stored> records) {
    var lines = new StringBuilder();
    records.forEach(record -> lines.append(record.json()).append('\n'));
    return new Batch(Extent.of(records), lines.toString());
  }

  public Ranges ranges() {
    return extent.ranges();
  }

  public List<Stored> records() {
    return Stored.parseAll(lines);
  }

  public boolean isEmpty() {
    return lines.isEmpty();
  }
}
