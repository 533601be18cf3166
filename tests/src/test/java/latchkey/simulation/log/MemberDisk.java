package latchkey.simulation.log;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import latchkey.consensus.Position;
import latchkey.consensus.ReplicatedLog;
import latchkey.consensus.floor.Disk;
import latchkey.consensus.floor.Standing;

/** A member's term, vote, snapshot and log. Only the end of the log can be unsynced. */
public final class MemberDisk implements Disk {
  /** One without data opens a term. */
  record Entry(long term, byte[] data) {}

  record Snapshot(Position position, byte[] state) {}

  private final List<Entry> entries = new ArrayList<>();
  private Standing standing;
  private Snapshot snapshot = new Snapshot(Position.START, new byte[0]);
  private long syncedIndex;

  public MemberDisk(Standing standing) {
    this.standing = standing;
  }

  /** One whose log goes on from this snapshot. */
  public static MemberDisk of(Standing standing, Position position, ReplicatedLog.Frozen state) {
    var bytes = new ByteArrayOutputStream();
    try {
      state.writeTo(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    var disk = new MemberDisk(standing);
    disk.install(new Snapshot(position, bytes.toByteArray()));
    return disk;
  }

  /** What a backup taken now would hold. */
  public MemberDisk copy() {
    var copy = new MemberDisk(standing);
    copy.snapshot = snapshot;
    copy.syncedIndex = syncedIndex;
    copy.entries.addAll(entries.subList(0, offset(syncedIndex + 1)));
    return copy;
  }

  @Override
  public Standing standing() {
    return standing;
  }

  @Override
  public void update(UnaryOperator<Standing> change) {
    standing = change.apply(standing);
  }

  @Override
  public Position position() {
    return at(syncedIndex);
  }

  Position last() {
    return at(lastIndex());
  }

  long lastIndex() {
    return snapshotIndex() + entries.size();
  }

  Snapshot snapshot() {
    return snapshot;
  }

  public long snapshotIndex() {
    return snapshot.position().index();
  }

  Position at(long index) {
    return index == snapshotIndex() ? snapshot.position() : new Position(entry(index).term, index);
  }

  /** What a snapshot covers was committed, and so matches any leader's log. */
  boolean holds(Position position) {
    return position.index() < snapshotIndex()
        || (position.index() <= lastIndex() && at(position.index()).equals(position));
  }

  Entry entry(long index) {
    return entries.get(offset(index));
  }

  List<Entry> entries(long from, int most) {
    return List.copyOf(
        entries.subList(offset(from), Math.min(entries.size(), offset(from) + most)));
  }

  void append(Entry entry) {
    entries.add(entry);
  }

  void sync() {
    syncedIndex = lastIndex();
  }

  void truncateAfter(long index) {
    standing = standing.reaching(position());
    entries.subList(offset(index + 1), entries.size()).clear();
    syncedIndex = Math.min(syncedIndex, index);
  }

  /** Keeps the entries after it, if they follow from it. */
  void install(Snapshot newer) {
    long index = newer.position().index();
    if (index <= snapshotIndex()) {
      return;
    }
    if (holds(newer.position())) {
      entries.subList(0, offset(index + 1)).clear();
    } else {
      truncateAfter(snapshotIndex());
    }
    snapshot = newer;
    syncedIndex = Math.max(syncedIndex, index);
  }

  private int offset(long index) {
    return (int) (index - snapshotIndex() - 1);
  }
}
