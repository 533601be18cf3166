package latchkey.feed;

import java.util.List;
import latchkey.model.Edit;
import latchkey.model.Mark;

/**
 * All that the delta at this index may take away, without its bulk.
 *
 * @param marks written or implied
 * @param rules its edits of principals, roles and grants
 * @param regrouped the devices that it takes out of a group
 * @param moved the devices that it removes or moves, or that lose an address to another
 */
public record Notice(
    long index, List<Mark> marks, List<Edit> rules, List<Groups> regrouped, List<String> moved) {
  /** All the groups that a device is then in. */
  public record Groups(String device, List<String> groups) {}

  static Notice of(long index, List<Mark> marks) {
    return new Notice(index, marks, List.of(), List.of(), List.of());
  }

  boolean changesRights() {
    return !rules.isEmpty() || !regrouped.isEmpty();
  }

  boolean isEmpty() {
    return marks.isEmpty() && moved.isEmpty() && !changesRights();
  }
}
