package latchkey.link;

import java.util.ArrayList;
import java.util.List;

/**
 * What a process still works in spite of, and an operator must see to before it fails.
 *
 * @param unresolved the host names whose last look-up failed
 * @param expiry the first among its certificates
 */
public record Upkeep(List<String> unresolved, Expiry expiry) {
  /** With a further certificate. */
  public Upkeep and(Expiry other) {
    return new Upkeep(unresolved, expiry.orSooner(other));
  }

  /** In words for an operator. */
  public List<String> warnings(long nowMs) {
    var warnings = new ArrayList<String>();
    if (unresolved.size() == 1) {
      warnings.add("the name " + unresolved.getFirst() + " does not resolve");
    } else if (!unresolved.isEmpty()) {
      warnings.add(unresolved.size() + " names do not resolve, such as " + unresolved.getFirst());
    }
    expiry.warning(nowMs).ifPresent(warnings::add);
    return warnings;
  }
}
