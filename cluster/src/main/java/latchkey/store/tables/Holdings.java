package latchkey.store.tables;

import java.util.stream.Stream;
import java.util.HashMap;
import java.util.Map;

/**
 * How many of something a shard holds for each principal or device. No snapshot has it, since it is derived.
 */
public final class Holdings {
  /** One name's count. It is good for as long as that is not 0. */
  public static final class Held {
    private final String name;
    private long count;

    private Held(String name) {
      this.name = name;
    }
  }

  private static final long TOKEN_BYTES = 450;

  private final Map<String, Held> byName = new HashMap<>();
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

  public void add(String name, long change) {
    if (change != 0) {
      add(byName.computeIfAbsent(name, Held::new), change);
    }
  }

  /** Returns what takes it off again without a look-up. */
  public Held addOne(String name) {
    Held held = byName.computeIfAbsent(name, Held::new);
    add(held, 1);
    return held;
  }

  public void add(Held held, long change) {
    total += change;
    held.count += change;
    if (held.count == 0) {
      byName.remove(held.name);
    }
  }

  public long of(String name) {
    Held held = byName.get(name);
    return held == null ? 0 : held.count / perUnit;
  }

  /** Those whose count is not 0, in no order. */
  public Stream<String> names() {
    return byName.keySet().stream();
  }

  public long total() {
    return total / perUnit;
  }

  public void clear() {
    byName.clear();
    total = 0;
  }
}
