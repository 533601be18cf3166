package latchkey.api.files;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Compares a table's last cell with those above it. Many programs write no line end after the last
 * row, so only such a comparison can suggest that a file was cut short there. It is made where half
 * of a value would be valid, and would give a device another address, secret or group.
 */
final class LastCells {
  private final TreeSet<String> groups = new TreeSet<>();
  private final Set<Integer> secretLengths = new HashSet<>();
  private int secrets;
  private boolean hadMasks;
  private @Nullable String sign;

  /** Of the newest row, in words that show no secret. Null if it seems whole. */
  @Nullable String signOfACut() {
    return sign;
  }

  void beginRow() {
    sign = null;
  }

  void addAddress(String address) {
    if (hadMasks && !address.isEmpty() && !address.contains("/")) {
      sign = "its address lacks the mask that those above have";
    }
    hadMasks |= address.contains("/");
  }

  void addSecret(String secret) {
    if (secret.isEmpty()) {
      return;
    }
    if (secrets > 1
        && secretLengths.size() == 1
        && secret.length() < secretLengths.iterator().next()) {
      sign = "its secret is shorter than those above, which all have one length";
    }
    secrets++;
    secretLengths.add(secret.length());
  }

  void addGroups(List<String> names) {
    String last = names.isEmpty() ? "" : names.getLast();
    String longer = groups.higher(last);
    if (!last.isEmpty() && longer != null && longer.startsWith(last)) {
      sign = "ends in '%s', where a row above has '%s'".formatted(last, longer);
    }
    groups.addAll(names);
  }
}
