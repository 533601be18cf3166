package latchkey.consensus.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import latchkey.consensus.Position;
import latchkey.consensus.PromiseRecord;
import latchkey.consensus.ReplicatedLog;
import latchkey.consensus.disk.DataDirectory;
import latchkey.consensus.floor.Answer;
import latchkey.consensus.floor.Floor;
import latchkey.consensus.floor.FloorOverride;
import latchkey.consensus.floor.Peers;
import latchkey.consensus.health.Condition;
import latchkey.consensus.health.Health;
import latchkey.consensus.health.LoopShare;
import latchkey.consensus.health.Overwork;
import latchkey.consensus.health.Precedence;
import latchkey.link.AddressBook;
import latchkey.link.Credentials;
import latchkey.link.Halt;
import latchkey.link.Identity;
import latchkey.link.Lane;
import latchkey.link.LinkListener;
import latchkey.link.NettyLoop;
import latchkey.link.TlsLink;
import latchkey.linux.Priority;
import latchkey.runtime.Lag;
import latchkey.runtime.Loop;
import latchkey.wire.Level;
import org.jspecify.annotations.Nullable;

/**
 * A member of a Raft group, on real sockets and files.
 *
 * <p>Its traffic has a loop of its own, so that a long task of the process's loop starts no
 * election. The process's loop in turn never waits for JRaft, a disk or the promise record. {@link
 * RaftThreads} says what runs where.
 */
public final class RaftLog implements ReplicatedLog, Closeable {
  private static final long QUESTION_TIMEOUT_MS = 2000;
  private static final long KEEP_DIALLED_MS = 1000;
  private static final long COMPACTION_CHECK_MS = 200;

  /** No heartbeat crosses the lane of entries, so only these questions find it dead in time. */
  private static final long ENTRIES_LANE_CHECK_MS = 500;

  /** The log's loop is then given no more connections, which would pile up until it woke. */
  private static final long HUNG_DISK_MS = 5000;

  static {
    // JRaft sizes its pools for thousands of groups a process, and reads these once.
    System.setProperty("jraft.available_processors", "1");
    System.setProperty("jraft.append.entries.threads.send", "1");
    System.setProperty("jraft.max.append.entries.tasks.per.thread", "16");
    // It warns of every failed heartbeat and pre-vote. The link reports a lost peer once.
    System.setProperty("org.slf4j.simpleLogger.log.com.alipay.sofa.jraft", "error");
  }

  private final String self;
  private final MemberOptions options;
  private final Loop loop;
  private final NettyLoop raftLoop;
  private final NettyLoop logLoop;
  private final NettyLoop healthLoop;
  private final TlsLink link;
  private final Peers peers;
  private final Floor floor;
  private final Storage storage;
  private final SnapshotAdapter snapshots;
  private final Compaction compaction;
  private final Applier applier;
  private final Inbox inbox;
  private final Resignation resignation;
  private final Health health;
  private final Precedence precedence;
  private final Outbox outbox;
  private volatile @Nullable NodeImpl node;

  /** The loop may not have heard yet, and JRaft crashes on an entry once it has stopped. */
  private volatile boolean shutDown;

  /** What a member shares with the rest of its process. */
  record Host(
      Loop loop,
      Credentials credentials,
      AddressBook book,
      Map<String, InetSocketAddress> addresses,
      LinkListener listener,
      Consumer<String> onOverride,
      Consumer<Throwable> onFailure) {}

  RaftLog(MemberOptions options, PromiseRecord record, Host host) throws IOException {
    this.self = host.credentials().identity().id();
    this.options = options;
    this.loop = host.loop();
    if (!options.members().contains(self)) {
      throw new IllegalArgumentException(self + " is not one of " + options.members());
    }
    String reason = options.overrideReason();
    var override = reason == null ? null : new FloorOverride(reason, host.onOverride());
    var data =
        DataDirectory.open(
            options.dataDirectory(), options.cluster(), self, options.compactAfterBytes() / 2);
    raftLoop = new NettyLoop("raft", host.onFailure());
    logLoop = new NettyLoop("raft-log", host.onFailure());
    // Every commit wakes each of these, and would wait out the slice of whatever has their CPU.
    List.of(loop, raftLoop, logLoop).forEach(it -> it.execute(Priority::runBriefly));
    link = new TlsLink(raftLoop, host.credentials(), host.book(), host.addresses()::get);
    peers =
        new Peers(options.members().stream().filter(id -> !id.equals(self)).toList(), this::ask);
    boolean needsData = host.credentials().identity().kind() == Identity.Kind.DIRECTORY;
    floor = new Floor(self, raftLoop, loop, data, peers, record, override, needsData);
    storage = new Storage(data, floor, host.onFailure());
    snapshots = new SnapshotAdapter(self, options.members(), storage, link);
    compaction =
        new Compaction(
            data.snapshots(), options.compactAfterBytes(), options.members().indexOf(self));
    resignation = new Resignation(loop, options.timing());
    applier =
        new Applier(self, loop, floor, storage, compaction, resignation, options.timing().restMs());
    healthLoop = new NettyLoop("health", host.onFailure());
    health =
        new Health(self, peers.ids(), options.timing().electionMs(), healthLoop, new Watched());
    precedence = new Precedence(self, options.timing().electionMs(), raftLoop);
    outbox =
        new Outbox(
            raftLoop,
            link,
            floor,
            storage,
            health,
            resignation,
            precedence,
            new Trailing(raftLoop, options.timing().trailMs()));
    inbox = new Inbox(floor, storage, snapshots, applier, health, precedence);
    host.listener().serveGroup(raftLoop, Set.copyOf(peers.ids()), inbox);
    var logLag = new Lag(logLoop);
    host.listener()
        .serveEntries(
            logLoop,
            caller -> peers.ids().contains(caller.id()) && logLag.ms() < HUNG_DISK_MS,
            inbox::handleEntries);
  }

  /** Prepares the data directory of one member of a new group. */
  public static void format(Path dataDirectory, String cluster, String member) throws IOException {
    DataDirectory.format(dataDirectory, cluster, member);
  }

  /**
   * Locks and checks the data directory, and serves the listener's consensus lane. If the disk
   * fails later, the process halts.
   *
   * @param onOverride is given a line for the audit log, on another thread, before an override
   *     takes effect
   */
  public static RaftLog open(
      MemberOptions options,
      Loop loop,
      Credentials credentials,
      AddressBook book,
      Map<String, InetSocketAddress> addresses,
      LinkListener listener,
      PromiseRecord record,
      Consumer<String> onOverride)
      throws IOException {
    return new RaftLog(
        options,
        record,
        new Host(loop, credentials, book, addresses, listener, onOverride, Halt::because));
  }

  @Override
  public void start(Listener listener) {
    applier.drive(listener);
    health.start();
    new Overwork(peers.ids(), healthLoop, new Worked()).start();
    floor.find().thenRunAsync(this::join, Thread.ofPlatform().daemon().name("raft-start")::start);
    // Followers otherwise never talk, and an election would have to wait for their handshake.
    raftLoop.execute(() -> peers.ids().forEach(this::ask));
    raftLoop.every(KEEP_DIALLED_MS, () -> peers.ids().forEach(this::ask));
    raftLoop.every(ENTRIES_LANE_CHECK_MS, () -> peers.ids().forEach(this::checkLaneOfEntries));
  }

  @Override
  public void append(byte[] entry, Runnable onDoubt) {
    NodeImpl running = node;
    if (running == null || shutDown || applier.leadingTerm() == 0) {
      loop.execute(onDoubt);
      return;
    }
    var task = new Task(ByteBuffer.wrap(entry), _ -> loop.execute(onDoubt), applier.leadingTerm());
    try {
      running.apply(task);
    } catch (IllegalStateException shuttingDown) {
      // JRaft has run the task's closure, as it does for every task that it does not apply.
    }
  }

  @Override
  public @Nullable String leader() {
    return applier.leader();
  }

  /** See {@link Listener#nowMs}. Call it on the loop. */
  public long nowMs() {
    return applier.nowMs();
  }

  @Override
  public @Nullable String waitingFor() {
    return floor.waitingFor();
  }

  @Override
  public Position end() {
    return floor.answer().actual();
  }

  @Override
  public long slowestSyncMs() {
    return health.slowestSyncMs();
  }

  @Override
  public @Nullable String ailment() {
    return floor.explain(health.ailment());
  }

  /** See {@link Floor#vouchForDisk}. Any thread may call it. */
  public CompletableFuture<Void> vouchForDisk(Consumer<String> audit) {
    return floor.vouchForDisk(audit);
  }

  /** Hands over the leadership, if this member has it, and stops. Not to be called on the loop. */
  @Override
  public void close() throws IOException {
    var leaving = Thread.ofPlatform().daemon().name("raft-stop").start(this::leave);
    try {
      // Leaving waits for the promise record, which may be out of reach.
      if (!leaving.join(Duration.ofMillis(2L * options.timing().electionMs()))) {
        abandon();
        leaving.join(Duration.ofSeconds(2));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    abandon();
    healthLoop.close();
    link.close();
    raftLoop.close();
    logLoop.close();
    storage.data().close();
  }

  /** From now on nothing is written, applied or acknowledged, as after a crash. */
  void abandon() {
    storage.stop();
    applier.release();
  }

  private synchronized void leave() {
    NodeImpl running = node;
    if (running == null) {
      abandon();
      return;
    }
    if (!storage.silent()) {
      handOver(running);
    }
    shutDown = true;
    var stopped = new CompletableFuture<Void>();
    running.shutdown(_ -> stopped.complete(null));
    stopped.join();
  }

  private synchronized void join() {
    storage.write(
        () -> {
          // Its followers may still hear it, and would then wait out a second time-out.
          applier.onMajorityLost(term -> outbox.urgeToStand(self, peers.ids().getFirst(), term));
          var threads = new RaftThreads(raftLoop, logLoop, applier::takesAtOnce);
          NodeImpl started =
              threads.starting(
                  () -> NodeSetup.startNode(self, options, applier, outbox, storage, snapshots));
          node = started;
          inbox.deliverTo(started);
          raftLoop.every(COMPACTION_CHECK_MS, () -> compaction.startIfDue(started));
        });
  }

  private void handOver(NodeImpl running) {
    if (running.isLeader(false) && running.transferLeadershipTo(PeerId.ANY_PEER).isOk()) {
      long deadlineMs = loop.monotonicMs() + options.timing().electionMs();
      // This member's vote may be needed, so it stays until it has heard from its successor.
      while (loop.monotonicMs() < deadlineMs && !followsAnother(running)) {
        LockSupport.parkNanos(MILLISECONDS.toNanos(5));
      }
    }
  }

  private boolean followsAnother(NodeImpl running) {
    PeerId leader = running.getLeaderId();
    return leader != null && !leader.getIp().equals(self);
  }

  private CompletableFuture<Answer> ask(String peer) {
    return ask(peer, Lane.CONSENSUS, QUESTION_TIMEOUT_MS);
  }

  private void checkLaneOfEntries(String peer) {
    if (outbox.laneOfEntries(peer) == Lane.ENTRIES) {
      var _ = ask(peer, Lane.ENTRIES, ENTRIES_LANE_CHECK_MS);
    }
  }

  private CompletableFuture<Answer> ask(String peer, Lane lane, long timeoutMs) {
    byte[] question = Rpc.CODEC.encode(new Rpc.FloorQuestion(), Level.FIRST);
    return link.call(peer, lane, question, timeoutMs)
        .thenApply(answer -> Inbox.ANSWERS.decode(answer, Level.FIRST));
  }

  private final class Worked implements Overwork.Member {
    @Override
    public LoopShare.Reading own() {
      return applier.share();
    }

    @Override
    public CompletableFuture<LoopShare.Reading> ask(String peer, long timeoutMs) {
      int level = Level.of(Rpc.ShareQuestion.class);
      if (link.levelOf(peer) < level || !self.equals(applier.leader())) {
        return CompletableFuture.failedFuture(new UnsupportedOperationException());
      }
      byte[] question = Rpc.CODEC.encode(new Rpc.ShareQuestion(), level);
      return link.call(peer, Lane.CONSENSUS, question, timeoutMs)
          .thenApply(answer -> Inbox.SHARES.decode(answer, level));
    }

    @Override
    public void offerTheLead(String peer, String because) {
      health.offerTheLead(peer, because);
    }
  }

  /**
   * This member, as its {@link Health} sees it. JRaft's lock may be held for a sync, so none of
   * this takes it.
   */
  private final class Watched implements Health.Member {
    private final Lag lag = new Lag(loop);

    /** JRaft announces a leader only once it has applied an entry, which a hung disk prevents. */
    @Override
    public long leadingTerm() {
      NodeImpl running = node;
      return running != null && running.isLeader(false) ? storage.data().standing().term() : 0;
    }

    @Override
    public boolean isAble() {
      return !storage.silent() && floor.waitingFor() == null;
    }

    @Override
    public long stuckMs() {
      return lag.ms();
    }

    @Override
    public long appliedIndex() {
      return applier.reached().index();
    }

    @Override
    public CompletableFuture<Condition> ask(String peer, long timeoutMs) {
      // The peer may have gone back to an earlier release since it was last heard.
      int level = Math.min(link.levelOf(peer), Inbox.LEVEL_OF_A_WHOLE_CONDITION);
      if (level < Level.of(Rpc.HealthQuestion.class)) {
        return CompletableFuture.failedFuture(new UnsupportedOperationException());
      }
      byte[] question = Rpc.CODEC.encode(new Rpc.HealthQuestion(), level);
      return link.call(peer, Lane.CONSENSUS, question, timeoutMs)
          .thenApply(answer -> Inbox.CONDITIONS.decode(answer, level));
    }

    @Override
    public void resign(long term, String successor) {
      resignation.give(term);
      applier.resigned(term);
      raftLoop.execute(
          () -> Objects.requireNonNull(node).transferLeadershipTo(NodeSetup.peer(successor)));
    }

    @Override
    public Position log() {
      return storage.data().position();
    }

    @Override
    public void urgeToStand(String peer, long term) {
      outbox.urgeToStand(self, peer, term);
    }
  }
}
