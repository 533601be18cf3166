package latchkey.directory;

import java.util.List;
import java.util.Optional;
import latchkey.wire.Since;

/**
 * What the directory knows of one server.
 *
 * @param runs the oldest first
 */
public record ListedServer(String id, String region, long seenAtMs, List<Run> runs) {
  /** How often a server that is current reports. */
  public static final long PERIOD_MS = 60_000;

  /**
   * An audit record that was acknowledged, by its run and number.
   *
   * @param stretches all of that run's, the oldest first
   */
  public record Kept(String run, long seq, long timeMs, @Since(6) List<Stretch> stretches) {
    public Kept(String run, long seq, long timeMs) {
      this(run, seq, timeMs, List.of());
    }
  }

  /** So many records with numbers from {@code first} and below {@code end} were acknowledged. */
  public record Stretch(long first, long end, long count, long oldestMs, long newestMs) {
    public Stretch plus(Stretch other) {
      return new Stretch(
          Math.min(first, other.first),
          Math.max(end, other.end),
          count + other.count,
          Math.min(oldestMs, other.oldestMs),
          Math.max(newestMs, other.newestMs));
    }

    public long lengthMs() {
      return newestMs - oldestMs;
    }
  }

  /**
   * One life of the server's process.
   *
   * @param untilMs when the next one began, or the greatest long
   * @param last the newest record that it has reported
   */
  public record Run(long fromMs, long untilMs, Optional<Kept> last) {}

  /** With only the runs that overlap these times. */
  ListedServer during(long fromMs, long untilMs) {
    return new ListedServer(
        id,
        region,
        seenAtMs,
        runs.stream().filter(it -> it.fromMs() < untilMs && fromMs < it.untilMs()).toList());
  }
}
