package latchkey.simulation.log;

import static latchkey.simulation.Invariant.P11_NO_COMMITTED_ENTRY_IS_LOST;
import static latchkey.simulation.Invariant.REPLICAS_AGREE;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import latchkey.consensus.Position;
import latchkey.consensus.raft.Timing;
import latchkey.simulation.Tally;
import latchkey.simulation.machine.Network;

/** Three members' logs: how they find each other, and the check that they agree. */
public final class Group {
  public record Committed(Position position, byte[] data) {}

  /** It went on after two members at once could not show that their disks were current. */
  public record Restart(long lastCommitMs, long atMs) {}

  final Network network;
  final List<String> members;
  final Timing timing;

  /** Members freeze their state at each multiple of this index. */
  final int freezePeriod;

  /** A leader that hears nobody may go on believing in itself: the log promises no limit. */
  final long lingerMs;

  private final Tally tally;
  private final Map<String, RaftModel> runs = new HashMap<>();

  /** The term of the committed entries, by the index at which each term begins. */
  private final NavigableMap<Long, Long> committedTerms = new TreeMap<>(Map.of(0L, 0L));

  private final Map<Position, byte[]> states = new HashMap<>();
  private final List<Committed> committed = new ArrayList<>();
  private final List<Restart> restartsInDoubt = new ArrayList<>();
  private long committedIndex;
  private long committedMs;

  /** The last commit before the latest pause as long as an election. */
  private long pausedMs;

  public Group(Network network, List<String> members, Timing timing, Tally tally) {
    this.network = network;
    this.members = members;
    this.timing = timing;
    this.tally = tally;
    freezePeriod = (int) network.scheduler().between(30, 300);
    lingerMs = network.scheduler().between(timing.electionMs(), 5000);
  }

  /** An operator has accepted the loss of whatever this disk lacks. */
  public void giveUpEntriesBeyond(MemberDisk disk) {
    committedIndex = Math.min(committedIndex, disk.lastIndex());
    while (committedIndex > disk.snapshotIndex() && !disk.holds(lastCommitted())) {
      committedIndex--; // A deposed leader's log ends with other entries.
    }
    giveUpEntriesBeyond(committedIndex);
  }

  public long committedIndex() {
    return committedIndex;
  }

  public void giveUpEntriesBeyond(long index) {
    committedIndex = index;
    committedTerms.tailMap(committedIndex, false).clear();
    committed.removeIf(entry -> entry.position().index() > committedIndex);
    states.keySet().removeIf(position -> position.index() > committedIndex);
  }

  public List<Restart> restartsInDoubt() {
    return restartsInDoubt;
  }

  /** Every committed entry that holds data, in order. */
  public List<Committed> entries() {
    return committed;
  }

  void join(String member, RaftModel run) {
    runs.put(member, run);
  }

  /** The member's latest run, which may be dead. */
  RaftModel run(String member) {
    return runs.get(member);
  }

  void elected(String member, MemberDisk disk) {
    Position last = lastCommitted();
    if (committedIndex > 0 && disk.standing().term() > last.term()) {
      tally.check(
          P11_NO_COMMITTED_ENTRY_IS_LOST,
          disk.holds(last),
          () -> member + " was elected with " + disk.last() + ", without " + last);
    }
  }

  void applied(String member, Position position, byte[] data) {
    long term = committedTerms.floorEntry(position.index()).getValue();
    if (position.index() > committedIndex) {
      long nowMs = network.scheduler().nowMs();
      pausedMs = nowMs - committedMs >= timing.electionMs() ? committedMs : pausedMs;
      committedMs = nowMs;
      committedIndex = position.index();
      if (data != null) {
        committed.add(new Committed(position, data));
      }
      if (position.stretch() != new Position(term, 0).stretch()) {
        restartsInDoubt.add(new Restart(pausedMs, nowMs));
      }
      if (position.term() != term) {
        committedTerms.put(committedIndex, position.term());
      }
    } else if (position.term() != term) {
      tally.check(
          P11_NO_COMMITTED_ENTRY_IS_LOST,
          false,
          () -> member + " applied " + position + " where another had term " + term);
    }
  }

  private Position lastCommitted() {
    return new Position(committedTerms.floorEntry(committedIndex).getValue(), committedIndex);
  }

  void froze(String member, Position position, byte[] state) {
    byte[] other = states.putIfAbsent(position, state);
    if (other != null) {
      boolean same = SameState.is(other, state, member.endsWith("directory"));
      tally.check(REPLICAS_AGREE, same, () -> member + " differs at " + position);
    }
  }
}
