package latchkey.server;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import latchkey.audit.Extent;
import latchkey.audit.Gap;
import latchkey.audit.Landmark;
import latchkey.audit.Ranges;
import latchkey.directory.ListedServer;
import latchkey.directory.ListedServer.Kept;
import latchkey.model.Standing;
import latchkey.wire.Feature;

/**
 * A server's use of the directory's list of servers. It reports only while it is current, so a
 * start inside a cut sends nothing.
 */
public final class ServerList {
  private static final long RETRY_MS = 5000;

  /** A crowd would otherwise dial the whole directory just as its region catches up. */
  private static final long AFTER_A_HEAL_MS = 30_000;

  /** A record that is this near the end of its retention may be gone, by another region's clock. */
  private static final long RETENTION_SLACK_MS = 60_000;

  private final Core core;
  private final long startedAtMs;
  private volatile Supplier<Extent> lastKept = () -> Extent.EMPTY;

  /** In group time, or 0 until that is known. */
  private long startedMs;

  private long dueAtMs = Long.MIN_VALUE;
  private long quietUntilMs = Long.MIN_VALUE;
  private boolean toldOfARecord;

  ServerList(Core core) {
    this.core = core;
    startedAtMs = core.loop.monotonicMs();
  }

  /** {@code batch} gives this run's newest records that the audit log has acknowledged. */
  public void follow(Supplier<Extent> batch) {
    lastKept = batch;
  }

  /** Records that a search of these times must be able to find. None if the directory is silent. */
  public CompletableFuture<List<Landmark>> landmarks(long fromMs, long untilMs) {
    return core.loop
        .call(() -> core.directory.servers(fromMs, untilMs))
        .exceptionally(_ -> List.of())
        .thenApply(
            all ->
                landmarksOf(all).stream().filter(it -> it.ifMissing().untilMs() > fromMs).toList());
  }

  /** Call it on the loop, at each renewal of the lease. */
  void renewed() {
    long nowMs = core.loop.monotonicMs();
    if (core.oneOfACrowd && core.lease.standing() == Standing.CUT) {
      quietUntilMs = nowMs + core.around.random().nextLong(AFTER_A_HEAL_MS / 6, AFTER_A_HEAL_MS);
    }
    Extent batch = lastKept.get();
    boolean due = nowMs >= dueAtMs || (!toldOfARecord && !batch.ranges().isEmpty());
    if (due
        && nowMs >= quietUntilMs
        && core.lease.standing() == Standing.CURRENT
        && Feature.SERVER_REGISTER.isOnAt(core.mirror.level())) {
      startedMs = startedMs != 0 ? startedMs : core.lease.timeMs() - (nowMs - startedAtMs);
      dueAtMs = nowMs + ListedServer.PERIOD_MS;
      Optional<Kept> last =
          batch.ranges().list().stream()
              .findFirst()
              .map(it -> new Kept(it.run(), it.end() - 1, batch.oldestMs()));
      toldOfARecord = last.isPresent();
      core.directory
          .enlist(startedMs, last)
          .whenComplete(
              (_, failure) ->
                  dueAtMs = failure == null ? dueAtMs : core.loop.monotonicMs() + RETRY_MS);
    }
  }

  private List<Landmark> landmarksOf(List<ListedServer> servers) {
    long nowMs = core.lease.timeMs();
    long oldestMs =
        core.settings
            .auditRetention()
            .map(it -> nowMs - it.toMillis() + RETENTION_SLACK_MS)
            .orElse(0L);
    var landmarks = new ArrayList<Landmark>();
    for (ListedServer server : servers) {
      long silentFromMs = Math.min(nowMs, server.seenAtMs() + ListedServer.PERIOD_MS);
      for (ListedServer.Run run : server.runs()) {
        long untilMs = run.untilMs() == Long.MAX_VALUE ? silentFromMs : run.untilMs();
        var period = new Gap(server.region(), run.fromMs(), untilMs);
        run.last()
            .filter(it -> it.timeMs() >= oldestMs)
            .map(it -> Ranges.of(server.id(), it.run(), it.seq(), it.seq() + 1))
            .ifPresent(record -> landmarks.add(new Landmark(record, period)));
      }
    }
    return landmarks;
  }
}
