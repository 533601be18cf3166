package latchkey.store.tables;

import java.util.HashMap;
import java.util.Map;

/**
 * How many of something a shard holds for each principal. No snapshot has it, since it is derived.
 */
public final class Holdings {
  /** One principal's count. It is good for as long as that is not 0. */
  public static final class Held {
    private final String principal;
    private long count;

    private Held(String principal) {
      this.principal = principal;
    }
  }

  private static final long TOKEN_BYTES = 450;

  private final Map<String, Held> byPrincipal = new HashMap<>();
  private final long perUnit;
  private long total;

  public Holdings() {
    this(1);
  }

  private Holdings(long perUnit) {
    this.perUnit = perUnit;
  }

  /** One that is given bytes, and counts them in things of a token's size. */
  public static Holdings ofBytes() {
    return new Holdings(TOKEN_BYTES);
  }

  public void add(String principal, long change) {
    if (change != 0) {
      add(byPrincipal.computeIfAbsent(principal, Held::new), change);
    }
  }

  /** Returns what takes it off again without a look-up. */
  public Held addOne(String principal) {
    Held held = byPrincipal.computeIfAbsent(principal, Held::new);
    add(held, 1);
    return held;
  }

  public void add(Held held, long change) {
    total += change;
    held.count += change;
    if (held.count == 0) {
      byPrincipal.remove(held.principal);
    }
  }

  public long of(String principal) {
    Held held = byPrincipal.get(principal);
    return held == null ? 0 : held.count / perUnit;
  }

  public long total() {
    return total / perUnit;
  }

  public void clear() {
    byPrincipal.clear();
    total = 0;
  }
}
