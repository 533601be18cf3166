package latchkey.consensus.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.LeaderChangeContext;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import latchkey.consensus.Position;
import latchkey.consensus.ReplicatedLog.Listener;
import latchkey.consensus.disk.Snapshot;
import latchkey.consensus.floor.Floor;
import latchkey.consensus.health.LoopShare;
import latchkey.linux.ThreadClock;
import latchkey.runtime.Loop;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** JRaft's state machine. It passes each event from JRaft to the loop, in order. */
final class Applier extends StateMachineAdapter {
  /** Bounds how far a replay runs ahead of the loop, and so what other tasks wait behind. */
  private static final int MAX_EVENTS_QUEUED = 32;

  private static final Logger LOG = LoggerFactory.getLogger(Applier.class);

  private final String self;
  private final Loop loop;
  private final Floor floor;
  private final Storage storage;
  private final Compaction compaction;
  private final Resignation resignation;
  private final long restMs;
  private final Semaphore room = new Semaphore(MAX_EVENTS_QUEUED);
  private final LoopShare share = new LoopShare(System.nanoTime());
  private final ThreadClock loopsClock = new ThreadClock();
  private volatile @Nullable Listener listener;
  private volatile LongConsumer onMajorityLost = _ -> {};
  private volatile Position reached = Position.START;

  // These three belong to whichever thread is handling JRaft's events.
  private long ledTerm;
  private boolean leading;
  private boolean following;

  // These two belong to the loop, and change in step with what the listener is told.
  private volatile @Nullable String leader;
  private long leadingTerm;

  Applier(
      String self,
      Loop loop,
      Floor floor,
      Storage storage,
      Compaction compaction,
      Resignation resignation,
      long restMs) {
    this.restMs = restMs;
    this.self = self;
    this.loop = loop;
    this.floor = floor;
    this.storage = storage;
    this.compaction = compaction;
    this.resignation = resignation;
  }

  void drive(Listener driven) {
    listener = driven;
  }

  /** The action is given each term that this member stops leading for want of answers. */
  void onMajorityLost(LongConsumer action) {
    onMajorityLost = action;
  }

  /** The last position that was passed on. */
  Position reached() {
    return reached;
  }

  @Nullable String leader() {
    return leader;
  }

  LoopShare.Reading share() {
    return share.read(System.nanoTime());
  }

  long nowMs() {
    Listener driven = listener;
    return driven == null ? 0 : driven.nowMs();
  }

  /** The term that the listener knows itself to lead, or 0. */
  long leadingTerm() {
    return leadingTerm;
  }

  /**
   * Frees JRaft's thread from waiting for a loop that may have ended. Follows the storage's stop.
   */
  void release() {
    room.release(MAX_EVENTS_QUEUED);
  }

  /**
   * Whether the entries up to this index can be passed on with no wait. A leader's are in memory,
   * and none of them opens a term, for which JRaft would take its lock.
   */
  boolean takesAtOnce(long committedIndex) {
    return leading
        && committedIndex - reached.index() <= room.availablePermits()
        && storage.hasRecorded(new Position(ledTerm, committedIndex));
  }

  @Override
  public void onApply(Iterator entries) {
    boolean awaited = false;
    for (; entries.hasNext(); entries.next()) {
      awaited |= entries.done() != null;
      var position = new Position(entries.getTerm(), entries.getIndex());
      if (storage.awaitRecorded(position)) {
        byte[] data = LogAdapter.bytes(entries.getData());
        reached = position;
        compaction.count(data.length);
        long handedAtNs = System.nanoTime();
        pass(
            driven -> {
              driven.apply(position, data);
              floor.applied(position);
              share.applied(handedAtNs, System.nanoTime(), loopsClock.nanos());
            });
      }
    }
    // Nobody waits for a follower, and entries cost far less when several are applied together.
    if (!awaited && following) {
      LockSupport.parkNanos(MILLISECONDS.toNanos(restMs));
    }
  }

  @Override
  public void onSnapshotSave(SnapshotWriter writer, Closure done) {
    compaction.restart();
    pass(driven -> compaction.write(driven.freeze(), (SnapshotAdapter.Writer) writer, done));
  }

  /** JRaft acknowledges a leader's snapshot when this returns, so it is a promise too. */
  @Override
  public boolean onSnapshotLoad(SnapshotReader reader) {
    Snapshot snapshot = ((SnapshotAdapter.Reader) reader).snapshot();
    if (!storage.promise(() -> reached = snapshot.position())) {
      return false;
    }
    compaction.restart();
    pass(driven -> storage.write(() -> driven.restore(snapshot.state())));
    room.acquireUninterruptibly(MAX_EVENTS_QUEUED);
    room.release(MAX_EVENTS_QUEUED);
    return storage.write(reader::close);
  }

  @Override
  public void onLeaderStart(long term) {
    if (resignation.covers(term)) {
      return;
    }
    ledTerm = term;
    leading = true;
    LOG.info("{} leads in term {}", self, term);
    pass(
        driven -> {
          if (!resignation.covers(term)) {
            leader = self;
            leadingTerm = term;
            driven.leading(true);
          }
        });
  }

  @Override
  public void onLeaderStop(Status why) {
    leading = false;
    LOG.info("{} stops leading: {}", self, why.getErrorMsg());
    if (why.getRaftError() == RaftError.ERAFTTIMEDOUT && !resignation.covers(ledTerm)) {
      onMajorityLost.accept(ledTerm);
    }
    pass(_ -> stopLeading());
  }

  /** Does not wait for JRaft to say so, since its thread may be waiting for this member's disk. */
  void resigned(long term) {
    loop.execute(
        () -> {
          if (leadingTerm == term && !storage.failed()) {
            stopLeading();
          }
        });
  }

  private void stopLeading() {
    leader = null;
    if (leadingTerm != 0) {
      leadingTerm = 0;
      Objects.requireNonNull(listener).leading(false);
    }
  }

  @Override
  public void onStartFollowing(LeaderChangeContext change) {
    following = true;
    String followed = change.getLeaderId().getIp();
    LOG.info("{} follows {} in term {}", self, followed, change.getTerm());
    pass(_ -> leader = followed);
  }

  @Override
  public void onStopFollowing(LeaderChangeContext change) {
    following = false;
    pass(_ -> leader = null);
  }

  @Override
  public void onError(RaftException error) {
    storage.fail(new IllegalStateException("Raft has failed: " + error.getStatus(), error));
  }

  private void pass(Consumer<Listener> event) {
    if (storage.failed()) {
      return;
    }
    room.acquireUninterruptibly();
    loop.execute(
        () -> {
          try {
            if (!storage.failed()) {
              event.accept(Objects.requireNonNull(listener));
            }
          } finally {
            room.release();
          }
        });
  }
}
