package latchkey.audit.disk;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * The group time that a server knew last, for its next start. Without it, a clock that a power
 * failure has set back would date new records so early that they expire at once.
 */
public final class LastTime {
  private static final long SAVE_GAP_MS = 30_000;

  private final Set<String> times = new HashSet<>();
  private final NameSet file;
  private final LongSupplier groupTimeMs;
  private final LongSupplier monotonicMs;
  private final long offsetMs;
  private long savedMs;

  /** {@code groupTimeMs} gives 0 while it is unknown. */
  public LastTime(Path folder, LongSupplier groupTimeMs, LongSupplier monotonicMs)
      throws IOException {
    this.groupTimeMs = groupTimeMs;
    this.monotonicMs = monotonicMs;
    file = new NameSet(folder, ".time-", times);
    file.load();
    long lastMs =
        times.stream()
            .filter(it -> it.matches("\\d{1,14}"))
            .mapToLong(Long::parseLong)
            .max()
            .orElse(0);
    offsetMs = lastMs - monotonicMs.getAsLong();
  }

  /** For any thread. Until the group time is known, no time is earlier than it was last. */
  public long correct(long nowMs) {
    return groupTimeMs.getAsLong() == 0
        ? Math.max(nowMs, monotonicMs.getAsLong() + offsetMs)
        : nowMs;
  }

  /** For one thread, as often as it likes. */
  public void save() throws IOException {
    long nowMs = groupTimeMs.getAsLong();
    if (Math.abs(nowMs - savedMs) >= SAVE_GAP_MS) {
      times.clear();
      times.add(Long.toString(nowMs));
      file.save();
      savedMs = nowMs;
    }
  }
}
