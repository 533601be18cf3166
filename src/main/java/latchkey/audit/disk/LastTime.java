package latchkey.audit.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.function.LongSupplier;

/**
 * The group time that a server knew last, for its next start. Without it, a clock that a power
 * failure has set back would date new records so early that they expire at once. It is kept as the
 * date of an empty file, which needs no room and cannot be torn.
 */
public final class LastTime {
  private static final long SAVE_GAP_MS = 5000;

  private final Path file;
  private final LongSupplier groupTimeMs;
  private final LongSupplier monotonicMs;
  private final long offsetMs;
  private long savedMs;

  /** {@code groupTimeMs} gives 0 while it is unknown. */
  public LastTime(Path folder, LongSupplier groupTimeMs, LongSupplier monotonicMs) {
    this.groupTimeMs = groupTimeMs;
    this.monotonicMs = monotonicMs;
    file = folder.resolve(".time");
    offsetMs = file.toFile().lastModified() - monotonicMs.getAsLong();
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
      if (Files.notExists(file)) {
        Files.createFile(file);
      }
      Files.setLastModifiedTime(file, FileTime.fromMillis(nowMs));
      savedMs = nowMs;
    }
  }
}
