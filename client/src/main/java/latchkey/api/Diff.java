package latchkey.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How a change differs from the estate as it was.
 *
 * @param warnings for people, about records that may not do what was meant
 * @param revoked the ids of the principals, keys and devices that the change revokes, if any
 */
public record Diff(
    int added,
    int changed,
    int removed,
    int unchanged,
    List<Entry> entries,
    @Nullable List<String> warnings,
    @Nullable List<String> revoked) {

  /** Of a change that revokes nothing. */
  public Diff(
      int added,
      int changed,
      int removed,
      int unchanged,
      List<Entry> entries,
      @Nullable List<String> warnings) {
    this(added, changed, removed, unchanged, entries, warnings, null);
  }

  /**
   * One record that differs.
   *
   * @param action {@code add}, {@code change} or {@code remove}
   * @param kind {@code principal}, {@code device}, {@code role}, {@code grant} or {@code platform}
   * @param fields for a change, the fields that differ
   * @param before the values of those fields, or for a removal of all. A secret shows only that it
   *     is there, and a job's keys show their ids
   * @param after the same, and for an addition all
   */
  public record Entry(
      String action,
      String kind,
      String name,
      List<String> fields,
      @Nullable Map<String, Object> before,
      @Nullable Map<String, Object> after) {}
}
