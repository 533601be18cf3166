package latchkey.simulation.log;

import java.util.List;
import latchkey.consensus.Position;

/** One term as leader: sends entries, and commits what two members have kept. */
final class Leadership {
  private static final int ENTRIES_PER_MESSAGE = 64;

  /** With a snapshot, {@code previous} is its position. */
  record Append(
      long term,
      Position previous,
      MemberDisk.Snapshot snapshot,
      List<MemberDisk.Entry> entries,
      long commitIndex) {
    int bytes() {
      int bytes = snapshot == null ? 0 : snapshot.state().length;
      for (MemberDisk.Entry entry : entries) {
        bytes += entry.data() == null ? 0 : entry.data().length;
      }
      return bytes;
    }
  }

  /** How far one follower has got. */
  final class Progress {
    private final String peer;
    private long nextIndex = openingIndex;
    private long matchIndex;

    private Progress(String peer) {
      this.peer = peer;
    }

    void heard() {
      if (!abandoned) {
        heardAtMs = member.process.monotonicMs();
      }
    }

    /** After a refusal, {@code index} is where the follower's log may still match. */
    void answered(boolean matched, long index) {
      if (!member.leads(term) || abandoned) {
        return;
      }
      heard();
      if (matched) {
        matchIndex = Math.max(matchIndex, index);
        if (index >= openingIndex) {
          member.health.acknowledged(peer, new Position(term, index));
        }
        commit();
      } else {
        // A member that comes back may have lost what it once acknowledged.
        matchIndex = Math.min(matchIndex, index);
        nextIndex = Math.min(nextIndex, index + 1);
      }
      if (nextIndex <= disk.lastIndex()) {
        send();
      }
    }

    private void send() {
      if (abandoned) {
        return;
      }
      MemberDisk.Snapshot snapshot = nextIndex <= disk.snapshotIndex() ? disk.snapshot() : null;
      long from = Math.max(nextIndex, disk.snapshotIndex() + 1);
      var entries = disk.entries(from, ENTRIES_PER_MESSAGE);
      var append =
          new Append(term, disk.at(from - 1), snapshot, entries, member.applier.commitIndex());
      nextIndex = from + entries.size();
      member.floor.sending(disk.at(nextIndex - 1));
      RaftModel follower = member.group.run(peer);
      member.send(follower, append.bytes(), () -> follower.take(member, append, this));
    }
  }

  final long term;

  private final RaftModel member;
  private final MemberDisk disk;
  private final long openingIndex;
  private final List<Progress> followers;
  private long heardAtMs;
  private boolean abandoned;

  Leadership(RaftModel member) {
    this.member = member;
    disk = member.disk;
    term = disk.standing().term();
    openingIndex = disk.lastIndex() + 1;
    followers = member.peers.stream().map(Progress::new).toList();
    heardAtMs = member.process.monotonicMs();
  }

  /** Followers may have an entry before the leader's own disk does. */
  void append(byte[] data) {
    disk.append(new MemberDisk.Entry(term, data));
    sendToAll();
    member.syncer.whenKept(this::commit);
  }

  void sendToAll() {
    followers.forEach(Progress::send);
  }

  /** Raft has stepped down for want of answers. The replica may learn of that much later. */
  void abandon() {
    abandoned = true;
  }

  boolean isAbandoned() {
    return abandoned;
  }

  long silenceMs() {
    return member.process.monotonicMs() - heardAtMs;
  }

  private void commit() {
    long one = followers.getFirst().matchIndex;
    long other = followers.getLast().matchIndex;
    long onTwo = Math.clamp(member.syncer.keptIndex(), Math.min(one, other), Math.max(one, other));
    member.applier.commit(member.leads(term) && onTwo >= openingIndex ? onTwo : 0);
  }
}
