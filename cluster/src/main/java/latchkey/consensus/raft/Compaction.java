package latchkey.consensus.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Node;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import latchkey.consensus.ReplicatedLog.Frozen;
import latchkey.consensus.disk.Snapshots;

/**
 * Takes a snapshot once the log since the last one is as large as that one, so that snapshots cost
 * no more than the log does. A large one is taken sooner, for a quick restart. JRaft keeps the log
 * back to the snapshot before, for a follower that lags.
 *
 * <p>Each member lets a different amount gather. Otherwise all three would write at one moment, and
 * every commit would meet two busy disks.
 */
final class Compaction {
  /** What replaying an entry costs beyond its data, as bytes. It bounds a log of tiny entries. */
  private static final int ENTRY_COST_BYTES = 256;

  /** A log takes several times as long to replay as a snapshot of its size takes to read. */
  private static final int LARGE_OVER_ITS_LOG = 3;

  private static final int PERCENT_MORE_FOR_EACH_PLACE = 13;

  private final Snapshots snapshots;
  private final long minBytes;
  private final int percent;
  private final AtomicLong bytesSinceSnapshot = new AtomicLong();
  private final AtomicBoolean running = new AtomicBoolean();

  /** {@code place} is the member's among the three, from 0. */
  Compaction(Snapshots snapshots, long minBytes, int place) {
    percent = 100 + place * PERCENT_MORE_FOR_EACH_PLACE;
    this.snapshots = snapshots;
    this.minBytes = minBytes;
  }

  void count(int entryBytes) {
    bytesSinceSnapshot.addAndGet(ENTRY_COST_BYTES + (long) entryBytes);
  }

  void restart() {
    bytesSinceSnapshot.set(0);
  }

  void startIfDue(Node node) {
    if (bytesSinceSnapshot.get() >= dueAtBytes() && running.compareAndSet(false, true)) {
      Thread.startVirtualThread(() -> node.snapshot(_ -> running.set(false)));
    }
  }

  private long dueAtBytes() {
    long size = snapshots.sizeBytes();
    long bytes = Math.clamp(size, minBytes, Math.max(2 * minBytes, size / LARGE_OVER_ITS_LOG));
    return bytes * percent / 100;
  }

  void write(Frozen state, SnapshotAdapter.Writer writer, Closure done) {
    Thread.ofPlatform()
        .daemon()
        .name("snapshot-write")
        .start(
            () -> {
              writer.write(state);
              done.run(writer.copy());
            });
  }
}
