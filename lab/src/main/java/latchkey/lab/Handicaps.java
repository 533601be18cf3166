package latchkey.lab;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What is wrong with one process's machine. It lives in a small file that the lab's processes all
 * map into memory, so a change takes effect at once, and outlasts a restart of the process.
 */
final class Handicaps {
  /** The delay of a disk that hangs. */
  static final long HUNG = -1;

  // The file's words. Each is 0 while nothing is wrong.
  private static final int SYNC_MS = 0;
  private static final int ISOLATION = 1;
  private static final int CPU_SHARE = 2;
  private static final int PAUSED = 3;
  private static final int WORDS = 4;

  private static final VarHandle WORD = JAVA_LONG.varHandle();

  /** The order gives each its number in the file. */
  private static final List<Isolation> ISOLATIONS =
      Stream.of(Isolation.From.values())
          .flatMap(from -> Stream.of(new Isolation(from, false), new Isolation(from, true)))
          .toList();

  private final String id;
  private final MemorySegment words;

  Handicaps(LabFolder folder, String id) {
    this.id = id;
    try (var file = FileChannel.open(folder.control(id + ".handicaps"), CREATE, READ, WRITE)) {
      words =
          file.map(FileChannel.MapMode.READ_WRITE, 0, WORDS * (long) Long.BYTES, Arena.ofAuto());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** What each sync takes beyond its real time, or {@link #HUNG}. */
  long syncMs() {
    return get(SYNC_MS);
  }

  void setSyncMs(long syncMs) {
    set(SYNC_MS, syncMs);
  }

  void setIsolation(@Nullable Isolation isolation) {
    set(ISOLATION, isolation == null ? 0 : ISOLATIONS.indexOf(isolation) + 1);
  }

  /** Whether what this process sends to the other is lost, by the isolation of either. */
  boolean cannotReach(Handicaps other) {
    Isolation own = isolation();
    Isolation theirs = other.isolation();
    return (own != null && own.from().includes(id, other.id))
        || (theirs != null && !theirs.oneWay() && theirs.from().includes(other.id, id));
  }

  /** The share of one CPU that the process may use, or 0 if it has no limit. */
  double cpuShare() {
    return Double.longBitsToDouble(get(CPU_SHARE));
  }

  void setCpuShare(double share) {
    set(CPU_SHARE, Double.doubleToLongBits(share));
  }

  boolean isPaused() {
    return get(PAUSED) != 0;
  }

  void setPaused(boolean paused) {
    set(PAUSED, paused ? 1 : 0);
  }

  private @Nullable Isolation isolation() {
    int number = (int) get(ISOLATION);
    return number == 0 ? null : ISOLATIONS.get(number - 1);
  }

  private long get(int word) {
    return (long) WORD.getVolatile(words, word * (long) Long.BYTES);
  }

  private void set(int word, long value) {
    WORD.setVolatile(words, word * (long) Long.BYTES, value);
  }
}
