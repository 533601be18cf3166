package latchkey.audit;

/**
 * Records that are known, outside their region, to have been kept, and what their absence would
 * show.
 *
 * @param kept how many of those numbers were kept. A record that was refused leaves one unused
 */
public record Landmark(Ranges records, long kept, Gap ifMissing) {
  boolean isMissingFrom(Ranges held) {
    return held.ofServer(records.list().getFirst().server()).within(records).count() < kept;
  }
}
