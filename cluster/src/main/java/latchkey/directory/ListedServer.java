package latchkey.directory;

import java.util.List;
import java.util.Optional;

/**
 * What the directory knows of one server.
 *
 * @param runs the oldest first
 */
public record ListedServer(String id, String region, long seenAtMs, List<Run> runs) {
  /** How often a server that is current reports. */
  public static final long PERIOD_MS = 60_000;

  /** An audit record that was acknowledged, by its run and number. */
  public record Kept(String run, long seq, long timeMs) {}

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
