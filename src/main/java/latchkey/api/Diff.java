package latchkey.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a change differs from the estate as it was. The counts are whole; the list may be cut short.
 *
 * @param warnings for people, about the secrets of the devices that the request gives
 */
public record Diff(
    int added,
    int changed,
    int removed,
    int unchanged,
    List<Entry> entries,
    @Nullable List<String> warnings) {
  /**
   * One record that differs.
   *
   * @param action {@code add}, {@code change} or {@code remove}
   * @param kind {@code principal}, {@code device}, {@code role} or {@code grant}
   * @param fields for a change, the fields that differ; never their values, which may be secret
   */
  public record Entry(String action, String kind, String name, List<String> fields) {}
}
