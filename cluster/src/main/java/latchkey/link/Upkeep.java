package latchkey.link;

import java.util.ArrayList;
import java.util.List;
import latchkey.model.Settings;
import latchkey.wire.Since;

/**
 * What a process still works in spite of, and an operator must see to before it fails.
 *
 * @param unresolved the host names whose last look-up failed
 * @param expiry the first among its certificates
 * @param lifetimes its settings that all processes must share, each as {@code NAME=VALUE}
 * @param damagedAuditFiles those that it has put aside, and that are still there
 */
public record Upkeep(
    List<String> unresolved,
    Expiry expiry,
    @Since(7) List<String> lifetimes,
    @Since(7) int damagedAuditFiles) {
  public Upkeep(List<String> unresolved, Expiry expiry) {
    this(unresolved, expiry, List.of(), 0);
  }

  public Upkeep under(Settings settings) {
    var all = new ArrayList<String>();
    settings.lifetimes().forEach((name, value) -> all.add(name + "=" + value));
    return new Upkeep(unresolved, expiry, all, damagedAuditFiles);
  }

  /** With a further certificate. */
  public Upkeep and(Expiry other) {
    return new Upkeep(unresolved, expiry.orSooner(other), lifetimes, damagedAuditFiles);
  }

  /** In words for an operator. */
  public List<String> warnings(long nowMs) {
    var warnings = new ArrayList<String>();
    if (unresolved.size() == 1) {
      warnings.add("the name " + unresolved.getFirst() + " does not resolve");
    } else if (!unresolved.isEmpty()) {
      warnings.add(unresolved.size() + " names do not resolve, such as " + unresolved.getFirst());
    }
    if (damagedAuditFiles > 0) {
      warnings.add(
          "damaged audit files: "
              + damagedAuditFiles
              + ". See its log, and move its *.damaged away");
    }
    expiry.warning(nowMs).ifPresent(warnings::add);
    return warnings;
  }
}
