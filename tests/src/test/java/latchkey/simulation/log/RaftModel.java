package latchkey.simulation.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import latchkey.consensus.Position;
import latchkey.consensus.PromiseRecord;
import latchkey.consensus.ReplicatedLog;
import latchkey.consensus.floor.Answer;
import latchkey.consensus.floor.Floor;
import latchkey.consensus.floor.FloorOverride;
import latchkey.consensus.floor.Peers;
import latchkey.consensus.health.Condition;
import latchkey.consensus.health.Health;
import latchkey.consensus.health.Precedence;
import latchkey.consensus.raft.TimerPlugin;
import latchkey.simulation.machine.SimulatedLink;
import latchkey.simulation.machine.SimulatedProcess;

/**
 * One run of a member of a small Raft, with pre-votes, held to the real {@link Floor} and {@link
 * Health} at the same points as the real log. A reply goes to the run that asked, and to no later
 * one.
 */
public final class RaftModel implements ReplicatedLog {
  private static final long QUESTION_TIMEOUT_MS = 2000;

  final Group group;
  final SimulatedProcess process;
  final MemberDisk disk;
  final String id;
  final List<String> peers;
  final Floor floor;
  final Health health;
  final Syncer syncer;
  Applier applier;

  private final Precedence precedence;
  private boolean joined;
  private Leadership leadership;
  private String leader;
  private long leaderHeardAtMs;
  private long standAtMs;

  /** Changes with anything that makes a vote which is on its way worthless. */
  private long candidacy;

  /** The override may be null. */
  public RaftModel(
      Group group,
      SimulatedProcess process,
      MemberDisk disk,
      PromiseRecord record,
      FloorOverride override,
      boolean needsData) {
    this.group = group;
    this.process = process;
    this.disk = disk;
    id = process.machine().id();
    peers = group.members.stream().filter(member -> !member.equals(id)).toList();
    disk.sync();
    floor =
        new Floor(
            id,
            process,
            process,
            disk,
            new Peers(peers, this::askFloor),
            record,
            override,
            needsData);
    health = new Health(id, peers, group.timing.electionMs(), process.sideLoop(), new Watched());
    precedence = new Precedence(id, group.timing.electionMs(), process);
    syncer = new Syncer(process, disk, floor, health);
    group.join(id, this);
  }

  @Override
  public void start(Listener listener) {
    applier = new Applier(this, listener);
    health.start();
    floor.find().thenRun(() -> syncer.whenKept(this::join));
  }

  /** An entry that a lost leadership leaves in doubt is reported by {@link Listener#leading}. */
  @Override
  public void append(byte[] entry, Runnable onDoubt) {
    if (applier.isLeading()) {
      leadership.append(entry);
    } else {
      process.execute(onDoubt);
    }
  }

  @Override
  public String leader() {
    return leader;
  }

  @Override
  public String waitingFor() {
    return floor.waitingFor();
  }

  @Override
  public Position end() {
    return floor.answer().actual();
  }

  @Override
  public String ailment() {
    return floor.explain(health.ailment());
  }

  public CompletableFuture<Void> vouchForDisk(Consumer<String> audit) {
    return floor.vouchForDisk(audit);
  }

  boolean leads(long term) {
    return leadership != null && leadership.term == term;
  }

  /** A member that has no floor yet, or cannot record a promise, neither sends nor hears. */
  void send(RaftModel to, int bytes, Runnable message) {
    if (takesPart()) {
      group.network.sendInOrder(
          process.machine(),
          to.process,
          bytes,
          () -> {
            if (to.takesPart()) {
              message.run();
            }
          });
    }
  }

  void take(RaftModel sender, Leadership.Append append, Leadership.Progress progress) {
    long term = term();
    if (append.term() < term) {
      send(sender, 0, () -> sender.learn(term));
      return;
    }
    learn(append.term());
    leader = sender.id;
    leaderHeardAtMs = process.monotonicMs();
    health.heardLeader(sender.id, append.term(), append.commitIndex());
    postponeStanding();
    if (append.snapshot() != null && !disk.holds(append.previous())) {
      syncer.retracting(disk.snapshotIndex());
      disk.install(append.snapshot());
    }
    if (!disk.holds(append.previous())) {
      long hint =
          append.previous().index() > disk.lastIndex() ? disk.lastIndex() : applier.commitIndex();
      send(sender, 0, () -> progress.answered(false, hint));
      return;
    }
    long reached = write(append);
    if (append.entries().isEmpty() && process.machine().slowSyncMs() > 0) {
      // The real log answers a heartbeat without waiting for its disk.
      send(sender, 0, progress::heard);
    }
    syncer.whenKept(
        () -> {
          if (term() == append.term()) {
            applier.commit(Math.min(append.commitIndex(), reached));
            send(sender, 0, () -> progress.answered(true, reached));
          }
        });
  }

  private long write(Leadership.Append append) {
    long index = append.previous().index();
    for (MemberDisk.Entry entry : append.entries()) {
      if (!disk.holds(new Position(entry.term(), ++index))) {
        if (index <= disk.lastIndex()) {
          syncer.retracting(index - 1);
          disk.truncateAfter(index - 1);
        }
        disk.append(entry);
      }
    }
    return index;
  }

  private void join() {
    joined = true;
    postponeStanding();
    applier.commit(disk.snapshotIndex());
    process.every(group.timing.heartbeatMs(), this::tick);
    look();
  }

  private void tick() {
    if (leadership != null && leadership.silenceMs() > group.lingerMs) {
      follow();
    } else if (leadership != null && !leadership.isAbandoned()) {
      leadership.sendToAll();
      if (leadership.silenceMs() > group.timing.electionMs() + randomDelayMs()) {
        leadership.abandon();
        urgeToStand(peers.getFirst(), leadership.term);
      }
    }
  }

  /** As often as the real log looks at its leader's silence, and tries a pre-vote again. */
  private void look() {
    process.schedule(
        (group.timing.electionMs() + randomDelayMs()) / TimerPlugin.LOOKS_PER_TIMEOUT, this::look);
    if (leadership == null && process.monotonicMs() >= standAtMs && mayStand()) {
      leader = null;
      canvass(term() + 1, true, this::stand);
    }
  }

  private long randomDelayMs() {
    return group.network.scheduler().random().nextInt(group.timing.electionMs() / 2);
  }

  private boolean mayStand() {
    return floor.admits(disk.last()) && health.mayStand();
  }

  private void urgeToStand(String follower, long term) {
    RaftModel next = group.run(follower);
    send(next, 0, () -> next.succeed(term));
  }

  /** The leader of this term has resigned, and asks this member to stand without a pre-vote. */
  private void succeed(long term) {
    if (term == term() && leadership == null && mayStand()) {
      follow();
      stand();
    }
  }

  private void stand() {
    standAtMs += randomDelayMs();
    disk.update(standing -> standing.withVote(standing.term() + 1, id));
    long standing = candidacy;
    syncer.whenKept(
        () -> {
          if (candidacy == standing) {
            canvass(term(), false, this::lead);
          }
        });
  }

  /** One vote besides its own is a majority. */
  private void canvass(long term, boolean trial, Runnable onMajority) {
    long asked = candidacy;
    Position log = disk.last();
    Runnable granted =
        () -> {
          if (candidacy == asked) {
            postponeStanding();
            onMajority.run();
          }
        };
    for (String peer : peers) {
      RaftModel voter = group.run(peer);
      if (trial) {
        precedence.asked(peer, term);
      }
      send(voter, 0, () -> voter.vote(this, term, log, trial, granted));
    }
  }

  private void vote(RaftModel candidate, long term, Position log, boolean trial, Runnable granted) {
    long ownTerm = term();
    if (term < ownTerm || !floor.admits(log)) {
      send(candidate, 0, () -> candidate.learn(ownTerm));
      return;
    }
    boolean upToDate = log.compareTo(disk.last()) >= 0;
    if (trial) {
      boolean grants =
          upToDate && !hasLeader() && !precedence.refuses(candidate.id, log, disk.position());
      send(
          candidate,
          0,
          () -> {
            candidate.precedence.answered(id);
            candidate.learn(ownTerm);
            if (grants) {
              granted.run();
            }
          });
      return;
    }
    learn(term);
    if (upToDate && disk.standing().vote() == null) {
      disk.update(standing -> standing.withVote(term, candidate.id));
      postponeStanding();
      syncer.whenKept(() -> send(candidate, 0, granted));
    }
  }

  private void lead() {
    group.elected(id, disk);
    leader = id;
    leadership = new Leadership(this);
    leadership.append(null);
  }

  private void learn(long term) {
    if (term > term()) {
      disk.update(standing -> standing.withVote(term, null));
      follow();
    }
  }

  private void follow() {
    leadership = null;
    leader = null;
    postponeStanding();
    applier.stopLeading();
  }

  private void postponeStanding() {
    candidacy++;
    standAtMs = process.monotonicMs() + group.timing.electionMs();
  }

  private boolean hasLeader() {
    long silenceMs = process.monotonicMs() - leaderHeardAtMs;
    return leadership != null
        ? !leadership.isAbandoned()
        : (leader != null && silenceMs < group.timing.electionMs());
  }

  private boolean takesPart() {
    return joined && !floor.silent() && !process.machine().isEstranged();
  }

  private long term() {
    return disk.standing().term();
  }

  private CompletableFuture<Answer> askFloor(String peer) {
    RaftModel asked = group.run(peer);
    return new SimulatedLink(group.network, process)
        .call(asked.process, 0, _ -> completedFuture(asked.floor.answer()), QUESTION_TIMEOUT_MS);
  }

  private final class Watched implements Health.Member {
    @Override
    public long leadingTerm() {
      return leadership == null ? 0 : leadership.term;
    }

    @Override
    public boolean isAble() {
      return takesPart() && floor.waitingFor() == null;
    }

    @Override
    public long stuckMs() {
      return 0;
    }

    @Override
    public long appliedIndex() {
      return applier.appliedIndex();
    }

    @Override
    public CompletableFuture<Condition> ask(String peer, long timeoutMs) {
      RaftModel asked = group.run(peer);
      return new SimulatedLink(group.network, process)
          .call(asked.process, 0, _ -> completedFuture(asked.health.condition()), timeoutMs);
    }

    /**
     * The real log refuses a transfer until the term's first entry is applied, and a later one may
     * time out. The followers then find their leader silent.
     */
    @Override
    public void resign(long term, String successor) {
      boolean transfers = applier.isLeading();
      follow();
      if (transfers && !group.network.scheduler().oneIn(4)) {
        urgeToStand(successor, term);
      }
    }

    @Override
    public Position log() {
      return disk.position();
    }

    @Override
    public void urgeToStand(String peer, long term) {
      RaftModel.this.urgeToStand(peer, term);
    }
  }
}
