package latchkey.simulation.log;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import latchkey.consensus.Position;
import latchkey.consensus.ReplicatedLog;
import latchkey.simulation.machine.Scheduler;

/** Hands committed entries to the real replica, one a step, and snapshots it now and then. */
final class Applier {
  private final RaftModel member;
  private final MemberDisk disk;
  private final ReplicatedLog.Listener listener;
  private long commitIndex;
  private long appliedIndex;
  private boolean due;
  private boolean leading;

  Applier(RaftModel member, ReplicatedLog.Listener listener) {
    this.member = member;
    this.disk = member.disk;
    this.listener = listener;
  }

  long commitIndex() {
    return commitIndex;
  }

  long appliedIndex() {
    return appliedIndex;
  }

  /** Whether the replica has been told that it leads. */
  boolean isLeading() {
    return leading;
  }

  void commit(long index) {
    commitIndex = Math.max(commitIndex, index);
    applySoon(member.process.machine().lagMs());
  }

  void stopLeading() {
    if (leading) {
      leading = false;
      listener.leading(false);
    }
  }

  private void applySoon(long delayMs) {
    if (!due && canApply()) {
      due = true;
      member.process.schedule(delayMs, this::applyNext);
    }
  }

  private boolean canApply() {
    long next = Math.max(appliedIndex + 1, disk.snapshotIndex());
    return next <= Math.min(commitIndex, member.syncer.keptIndex());
  }

  private void applyNext() {
    due = false;
    if (!canApply()) {
      return;
    }
    if (appliedIndex < disk.snapshotIndex()) {
      restore(disk.snapshot());
    } else {
      appliedIndex++;
      apply(disk.at(appliedIndex), disk.entry(appliedIndex).data());
    }
    applySoon(0);
  }

  private void apply(Position position, byte[] data) {
    member.group.applied(member.id, position, data);
    if (data != null) {
      listener.apply(position, data);
      member.floor.applied(position);
    } else if (member.leads(position.term())) {
      leading = true;
      listener.leading(true);
    }
    if (position.index() % member.group.freezePeriod == 0) {
      // Written out later, so that a state which changes after its freeze shows as a difference.
      ReplicatedLog.Frozen frozen = listener.freeze();
      member.process.schedule(scheduler().between(1, 500), () -> write(position, frozen));
    }
  }

  private void write(Position position, ReplicatedLog.Frozen frozen) {
    var out = new ByteArrayOutputStream();
    try {
      frozen.writeTo(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    byte[] state = out.toByteArray();
    member.group.froze(member.id, position, state);
    if (scheduler().oneIn(2)) {
      disk.install(new MemberDisk.Snapshot(position, state));
    }
  }

  private void restore(MemberDisk.Snapshot snapshot) {
    appliedIndex = snapshot.position().index();
    try {
      listener.restore(new ByteArrayInputStream(snapshot.state()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Scheduler scheduler() {
    return member.group.network.scheduler();
  }
}
