package latchkey.cli;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import latchkey.api.RetiredNamesReply;

/**
 * The index at which this admin was last shown each retired name. The admin checks the boxes after
 * that, so a close that names this index brings back nothing that was revoked since.
 */
record SeenNames(SeenFile file) {
  private record Saved(Map<String, Long> seen) {}

  Map<String, Long> load() throws IOException {
    return new TreeMap<>(file.read(Saved.class, Saved::seen).orElse(Map.of()));
  }

  /** Notes those that were shown, and forgets those that are no longer retired. */
  void add(List<RetiredNamesReply.Retired> shown, RetiredNamesReply listing) throws IOException {
    Long index = listing.seen();
    if (index == null || shown.isEmpty()) {
      return;
    }
    Map<String, Long> earlier = load();
    var seen = new TreeMap<String, Long>();
    listing.retired().forEach(it -> seen.computeIfAbsent(it.subject(), earlier::get));
    shown.forEach(it -> seen.put(it.subject(), index));
    file.write(new Saved(seen));
  }
}
