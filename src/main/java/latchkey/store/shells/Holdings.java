package latchkey.store.shells;

import java.util.HashMap;
import java.util.Map;

/**
 * How many of something a shard holds for each principal. No snapshot has it, since it is derived.
 */
public final class Holdings {
  private final Map<String, long[]> byPrincipal = new HashMap<>();
  private long total;

  public void add(String principal, long change) {
    if (change != 0) {
      total += change;
      long[] held = byPrincipal.computeIfAbsent(principal, _ -> new long[1]);
      held[0] += change;
      if (held[0] == 0) {
        byPrincipal.remove(principal);
      }
    }
  }

  public long of(String principal) {
    long[] held = byPrincipal.get(principal);
    return held == null ? 0 : held[0];
  }

  public long total() {
    return total;
  }

  public void clear() {
    byPrincipal.clear();
    total = 0;
  }
}
