package latchkey.simulation.log;

import java.util.ArrayList;
import java.util.List;
import latchkey.consensus.Position;
import latchkey.consensus.floor.Floor;
import latchkey.consensus.health.Health;
import latchkey.simulation.machine.SimulatedProcess;

/** Keeps the order that the floor needs: sync, record, acknowledge. Each is a step of its own. */
final class Syncer {
  private static final long SYNC_MS = 1;
  private static final long MENDED_YET_MS = 25;

  private final SimulatedProcess process;
  private final MemberDisk disk;
  private final Floor floor;
  private final Health health;
  private List<Runnable> waiting = new ArrayList<>();
  private int unkeptBatches;
  private long keptIndex;
  private long keptTerm = -1;

  Syncer(SimulatedProcess process, MemberDisk disk, Floor floor, Health health) {
    this.health = health;
    this.process = process;
    this.disk = disk;
    this.floor = floor;
  }

  /** The log up to here is on the disk and in the promise record. */
  long keptIndex() {
    return keptIndex;
  }

  /** Goes on once the term and the log, as they are now, are kept. */
  void whenKept(Runnable then) {
    if (keptIndex == disk.lastIndex() && keptTerm == disk.standing().term()) {
      then.run();
      return;
    }
    if (waiting.isEmpty()) {
      if (unkeptBatches++ == 0) {
        health.syncBegan();
      }
      long beganAtMs = process.monotonicMs();
      process.schedule(SYNC_MS + process.machine().lagMs(), () -> awaitDisk(beganAtMs));
    }
    waiting.add(then);
  }

  /** Precedes the replacement of the entries after this index. */
  void retracting(long index) {
    floor.truncating();
    keptIndex = Math.min(keptIndex, index);
  }

  private void awaitDisk(long beganAtMs) {
    long leftMs = process.machine().slowSyncMs() - (process.monotonicMs() - beganAtMs);
    if (leftMs > 0) {
      process.schedule(Math.min(leftMs, MENDED_YET_MS), () -> awaitDisk(beganAtMs));
    } else {
      sync();
    }
  }

  private void sync() {
    List<Runnable> batch = waiting;
    waiting = new ArrayList<>();
    disk.sync();
    Position synced = disk.position();
    long term = disk.standing().term();
    process.execute(
        () -> floor.synced().thenRun(() -> process.execute(() -> kept(synced, term, batch))));
  }

  private void kept(Position position, long term, List<Runnable> batch) {
    health.syncEnded();
    if (--unkeptBatches > 0) {
      health.syncBegan();
    }
    keptTerm = Math.max(keptTerm, term);
    if (disk.holds(position)) {
      keptIndex = Math.max(keptIndex, position.index());
    }
    batch.forEach(Runnable::run);
  }
}
