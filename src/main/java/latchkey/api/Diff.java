package latchkey.api;

import java.util.List;

/**
 * How a change differs from the estate as it was. The counts are whole; the list may be cut short.
 */
public record Diff(int added, int changed, int removed, int unchanged, List<Entry> entries) {
  /**
   * One record that differs.
   *
   * @param action {@code add}, {@code change} or {@code remove}
   * @param kind {@code principal}, {@code device}, {@code role} or {@code grant}
   * @param fields for a change, the fields that differ; never their values, which may be secret
   */
  public record Entry(String action, String kind, String name, List<String> fields) {}
}
