package latchkey.store;

import java.util.LinkedHashSet;
import java.util.Set;
import latchkey.consensus.Replica;
import latchkey.consensus.Surroundings;
import latchkey.directory.DirectoryClient;
import latchkey.feed.Download;
import latchkey.feed.Mirror;
import latchkey.model.Layout;
import latchkey.runtime.Gate;
import latchkey.runtime.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How the witness's leader follows the directory, and until when that lets servers serve (P6).
 *
 * <p>A change is saved once two directory members have applied it, so a round that two of them
 * answer reveals every mark that was saved before the round was sent. A lease that ends less than 2
 * s after that send therefore ends before the deadline of any mark that the round missed.
 */
final class Rounds {
  private static final Logger LOG = LoggerFactory.getLogger(Rounds.class);
  private static final long PERIOD_MS = 250;
  private static final long ROUND_TIMEOUT_MS = 500;
  private static final long LEASE_MS = 1700;

  /** Covers an election or the catch-up after a heal, and still ends within P6's 10 s. */
  private static final long LEASE_IN_A_CUT_MS = 6000;

  /** One miss may be this process's own pause, or a connection that was cold. */
  private static final int MISSES_FOR_A_CUT = 3;

  private static final int MISSES_FOR_A_LONG_LEASE = 10;
  private static final long WATCH_MS = 2000;
  private static final long CATCH_UP_PATIENCE_MS = 10_000;

  /** A follower asks this rarely, to have its connections ready for when it leads. */
  private static final int PERIODS_BETWEEN_GREETINGS = 8;

  private final Loop loop;
  private final Replica<StoreCommand> replica;
  private final Mirror mirror;
  private final Gate progress;
  private final Runnable onRenewal;
  private final DirectoryClient directory;
  private final String localMember;
  private final Download download;

  private long reign = -1;
  private long periods;
  private long leaseEndMs = Long.MIN_VALUE / 2;
  private long finished;
  private int misses;
  private boolean watching;
  private boolean behind;

  /** {@code progress} must be rechecked whenever the mirror moves. */
  Rounds(
      Surroundings around,
      Replica<StoreCommand> replica,
      Mirror mirror,
      Gate progress,
      Runnable onRenewal) {
    this.onRenewal = onRenewal;
    this.loop = around.loop();
    this.replica = replica;
    this.mirror = mirror;
    this.progress = progress;
    directory = new DirectoryClient(around);
    localMember = Layout.directoryMember(around.self().region());
    download =
        new Download(
            mirror,
            directory::fetch,
            page -> replica.submit(new StoreCommand.Accept(page)),
            localMember);
  }

  void start() {
    loop.every(PERIOD_MS, this::tick);
  }

  /** A new leader starts its first round at once. */
  void progressed() {
    if (replica.isLeader() && reign != replica.reign()) {
      reign = replica.reign();
      misses = 0;
      tick();
    }
  }

  /** On the monotonic clock. It holds for a follower that has all that this member has now. */
  long leaseEndMs() {
    return leaseEndMs;
  }

  /** A new leader has missed no round yet, but the log tells it that the last leader did. */
  boolean isCut(long confirmationAgeMs) {
    return misses >= MISSES_FOR_A_CUT || confirmationAgeMs > LEASE_MS;
  }

  /** How many rounds have renewed the lease. */
  long finished() {
    return finished;
  }

  private void tick() {
    if (replica.isLeader()) {
      new Round().send();
      watch();
    } else if (periods++ % PERIODS_BETWEEN_GREETINGS == 0) {
      directory.members().forEach(directory::describe);
    }
  }

  /** The local member tells of a new mark at once, ahead of the next round. */
  private void watch() {
    if (!watching && replica.isLeader()) {
      watching = true;
      watchFrom(mirror.index());
    }
  }

  private void watchFrom(long index) {
    directory
        .applied(localMember, index + 1, WATCH_MS)
        .whenComplete(
            (applied, failure) -> {
              watching = failure == null && replica.isLeader();
              if (watching) {
                download.offer(localMember, applied);
                watchFrom(Math.max(index, applied));
              }
            });
  }

  private void renew(long untilMs) {
    leaseEndMs = Math.max(leaseEndMs, untilMs);
    finished++;
    onRenewal.run();
  }

  private final class Round {
    final long sentAtMs = loop.monotonicMs();
    final long sentAtGroupMs = replica.nowMs();
    final long sentInReign = replica.reign();
    final Set<String> silent = new LinkedHashSet<>(directory.members());
    long revealed;

    void send() {
      for (String member : directory.members()) {
        directory.applied(member, 0, 0).thenAccept(index -> answered(member, index));
      }
      loop.schedule(ROUND_TIMEOUT_MS, this::timeUp);
    }

    boolean hasMajority() {
      return silent.size() <= 1;
    }

    void answered(String member, long index) {
      if (sentInReign != replica.reign()) {
        return;
      }
      boolean decisive = !hasMajority();
      silent.remove(member);
      download.offer(member, index);
      revealed = Math.max(revealed, index);
      if (decisive && hasMajority()) {
        misses = 0;
        long needed = revealed;
        progress
            .await(() -> mirror.index() >= needed, CATCH_UP_PATIENCE_MS)
            .thenAccept(this::confirm);
      }
    }

    void confirm(boolean caughtUp) {
      if (!caughtUp && !behind && replica.isLeader()) {
        LOG.warn(
            "This region has not caught up with the directory in 10 s, and its leases may lapse");
      }
      behind = !caughtUp;
      if (caughtUp && sentInReign == replica.reign()) {
        replica
            .submit(new StoreCommand.Confirm(sentAtGroupMs))
            .thenRun(() -> renew(sentAtMs + LEASE_MS));
      }
    }

    void timeUp() {
      if (sentInReign != replica.reign()) {
        return;
      }
      if (hasMajority()) {
        silent.forEach(download::abandon);
      } else if (++misses >= MISSES_FOR_A_CUT) {
        renew(sentAtMs + (misses >= MISSES_FOR_A_LONG_LEASE ? LEASE_IN_A_CUT_MS : LEASE_MS));
      }
    }
  }
}
