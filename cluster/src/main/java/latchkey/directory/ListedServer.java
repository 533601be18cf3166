package latchkey.directory;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import latchkey.wire.Since;

/**
 * What the directory knows of one server.
 *
 * @param runs the oldest first
 * @param missedAtMs when another server of its region first reported though this one was overdue,
 *     or 0. Until then it may have been writing in a cut
 */
public record ListedServer(
    String id, String region, long seenAtMs, List<Run> runs, @Since(6) long missedAtMs) {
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

  ListedServer missedAt(long timeMs) {
    return new ListedServer(id, region, seenAtMs, runs, timeMs);
  }

  /**
   * With only the runs that overlap these times. Each stands for the unlisted ones that follow it,
   * since whatever took all of their records took its own too.
   */
  ListedServer during(long fromMs, long untilMs) {
    List<Run> overlapping =
        IntStream.range(0, runs.size())
            .mapToObj(this::upToTheNext)
            .filter(it -> it.fromMs() < untilMs && fromMs < it.untilMs())
            .toList();
    return new ListedServer(id, region, seenAtMs, overlapping, missedAtMs);
  }

  private Run upToTheNext(int at) {
    Run run = runs.get(at);
    return at + 1 < runs.size()
        ? new Run(run.fromMs(), runs.get(at + 1).fromMs(), run.last())
        : run;
  }
}
