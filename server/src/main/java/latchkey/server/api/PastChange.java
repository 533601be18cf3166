package latchkey.server.api;

import java.util.List;
import java.util.Map;
import latchkey.api.RecordKind;

/**
 * What one saved change did, as the audit log has it.
 *
 * @param later for a record of the change, the later changes that edited it, in words
 */
record PastChange(long index, List<Step> steps, Map<Named, List<String>> later) {
  record Named(RecordKind kind, String name) {
    @Override
    public String toString() {
      return kind.word() + " " + name;
    }
  }

  /**
   * @param before the record as JSON without its secrets, or nothing. So is {@code after}
   * @param changed the names of the fields that differ
   */
  record Step(Named record, String before, String after, List<String> changed) {}
}
