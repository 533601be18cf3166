package latchkey.consensus;

import static java.util.concurrent.CompletableFuture.failedFuture;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import latchkey.consensus.Offers.Offer;
import latchkey.model.Decision;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.runtime.Gate;
import latchkey.runtime.Loop;
import latchkey.runtime.Slowest;
import latchkey.wire.AboveLevelException;
import latchkey.wire.Codec;
import latchkey.wire.FrozenPart;
import latchkey.wire.Level;
import org.jspecify.annotations.Nullable;

/**
 * One member's copy of a state machine. As leader it packs commands into entries and stamps each
 * entry with the group's time. Everything here runs on the loop.
 */
public final class Replica<C> implements ReplicatedLog.Listener {
  /**
   * How a leader fills its log.
   *
   * @param entriesInFlight commands that arrive while this many are uncommitted share the next one
   * @param spacingMs how long an uncommitted entry holds back the next, since an entry costs far
   *     more than a command in it
   * @param meanGapMs under lasting load, entries come no closer together than this
   * @param tickMs an idle leader appends this often, so that time passes in the log
   */
  public record Pace(int entriesInFlight, long spacingMs, long meanGapMs, long tickMs) {}

  /**
   * {@code run} and {@code batch} let the member that appended it find who is waiting.
   *
   * @param level the feature level that the commands are encoded at
   */
  private record Entry(int level, long run, long batch, long timeMs, List<byte[]> commands) {}

  /** It has one of the two. */
  private record Outcome(@Nullable Decision decision, @Nullable Refused refused) {}

  private record Batch<C>(long appendedAtMs, List<Offer<C>> offers) {}

  private static final Codec<Entry> ENTRIES = Codec.of(Entry.class);
  private static final long BEHIND_MS = 3000;
  private static final long COMPANY_WAIT_MS = 200;

  private final Loop loop;
  private final ReplicatedLog log;
  private final StateMachine<C> machine;
  private final Codec<C> commands;
  private final Pace pace;
  private final EntryTimes times;
  private final long run;
  private final GroupClock clock;
  private final Gate lead;
  private final Offers<C> queue = new Offers<>();
  private final Map<Long, Batch<C>> inFlight = new LinkedHashMap<>();
  private final Slowest commits = new Slowest(MemberStatus.WINDOW_MS);

  private Runnable onProgress = () -> {};
  private Position applied = Position.START;

  /** Completes when some other command is offered. */
  private @Nullable CompletableFuture<Done> company;

  private Loop.Timer companyTimer = () -> {};
  private long appliedAtMs;
  private long timeMs;
  private long lastBatch;
  private long ledAtMs = Long.MIN_VALUE / 2;
  private boolean flushDue;
  private boolean spacingAwaited;
  private boolean elected;

  /** Counts leaderships. A leader serves once an entry of its own has shown it the time and era. */
  private long reign;

  private long servingReign = -1;

  public Replica(
      Loop loop,
      ReplicatedLog log,
      StateMachine<C> machine,
      Codec<C> commands,
      Pace pace,
      RandomGenerator random) {
    this.loop = loop;
    this.log = log;
    this.machine = machine;
    this.commands = commands;
    this.pace = pace;
    times = new EntryTimes(pace);
    this.run = random.nextLong();
    this.clock = new GroupClock(loop);
    lead = new Gate(loop);
    appliedAtMs = loop.monotonicMs();
  }

  /** {@code onProgress} runs after each entry, snapshot and change of leadership. */
  public void start(Runnable onProgress) {
    this.onProgress = onProgress;
    loop.every(pace.tickMs() / 2, this::tick);
    log.start(this);
  }

  /** Whether this member believes that it leads. Only a commit proves it. */
  public boolean isLeader() {
    return servingReign == reign;
  }

  /** Changes whenever this member gains or loses the lead. */
  public long reign() {
    return reign;
  }

  /** Whatever any leader had committed by this time, on the monotonic clock, is applied here. */
  public long ledAtMs() {
    return ledAtMs;
  }

  /** See {@link MemberStatus#term}. */
  public long term() {
    return waitingFor() == null ? applied.term() : log.end().term();
  }

  public @Nullable String waitingFor() {
    return log.waitingFor();
  }

  /** The group's time now, and never less than the last entry's. */
  @Override
  public long nowMs() {
    return Math.max(timeMs, clock.nowMs());
  }

  /**
   * Commits a command. Fails with {@link Refused} if that is the decision or the queue is full, and
   * with {@link NotLeaderException} if it may or may not commit.
   */
  public CompletableFuture<Decision> submit(C command) {
    return submit(command, machine.level());
  }

  /** Commits the command that raises the group to this level, which every member must support. */
  public CompletableFuture<Decision> submit(C command, int level) {
    C plain = level == Level.NEWEST && machine.isPlain(command) ? command : null;
    try {
      return isLeader()
          ? offer(commands.encode(command, level), plain, level, machine.urgencyOf(command))
          : failedFuture(new NotLeaderException());
    } catch (AboveLevelException _) {
      // The sender has seen a commit that has yet to reach this group. It will ask again.
      return failedFuture(new NotLeaderException());
    }
  }

  /**
   * As {@link #submit}, for a command that nobody waits for. It shares the next entry, and gets one
   * of its own only if none comes soon.
   */
  public CompletableFuture<Decision> submitInCompany(C command) {
    if (company == null) {
      company = new CompletableFuture<>();
      companyTimer = loop.schedule(COMPANY_WAIT_MS, this::releaseCompany);
    }
    return company.thenCompose(_ -> submit(command));
  }

  /**
   * Completes once an entry made after this call is applied: this member led a majority since the
   * call, and holds everything that was committed before it.
   */
  public CompletableFuture<Decision> barrier() {
    return isLeader() ? offerABarrier() : failedFuture(new NotLeaderException());
  }

  /** Whether it leads, and its entries have lately been committed within this time. */
  public boolean commitsWithin(long limitMs) {
    return isLeader() && slowestCommitMs() < limitMs;
  }

  /** See {@link Offers#surplusWaitMs}. */
  public long surplusWaitMs() {
    return queue.surplusWaitMs(loop.monotonicMs());
  }

  CompletableFuture<Boolean> awaitLead(long timeoutMs) {
    return lead.await(this::isLeader, timeoutMs);
  }

  /** The member that is believed to lead. */
  @Nullable String leader() {
    return log.leader();
  }

  long slowestCommitMs() {
    long nowMs = loop.monotonicMs();
    long pendingMs =
        inFlight.isEmpty() ? 0 : nowMs - inFlight.values().iterator().next().appendedAtMs();
    return Math.max(pendingMs, commits.msSince(nowMs - MemberStatus.WINDOW_MS));
  }

  long slowestSyncMs() {
    return log.slowestSyncMs();
  }

  /** Even an idle leader appends entries, so a member that applies only old ones is no spare. */
  @Nullable String ailment() {
    String own = log.ailment();
    if (own != null || waitingFor() != null || !clock.isKnown()) {
      return own;
    }
    long behindMs = Math.max(clock.nowMs() - timeMs, loop.monotonicMs() - appliedAtMs);
    return behindMs < BEHIND_MS
        ? null
        : "the last entry that it applied is %d s old".formatted(behindMs / 1000);
  }

  GroupClock clock() {
    return clock;
  }

  @Override
  public void apply(Position position, byte[] bytes) {
    Entry entry = ENTRIES.decode(bytes);
    checkVersion(entry.level(), Level.NEWEST);
    timeMs = Math.max(timeMs, entry.timeMs());
    clock.logged(timeMs);
    machine.advance(timeMs);
    if (position.era() != applied.era()) {
      machine.enterEra(position.era());
    } else if (position.stretch() != applied.stretch()) {
      machine.enterStretch();
    }
    applied = position;
    appliedAtMs = loop.monotonicMs();

    Batch<C> waiting = entry.run() == run ? inFlight.remove(entry.batch()) : null;
    if (waiting == null) {
      entry.commands().forEach(command -> follow(commands.decode(command, entry.level())));
    } else {
      applyOwn(waiting);
    }
    onProgress.run();
    if (isLeader()) {
      lead.recheck();
    }
  }

  /** Nobody hears an answer until the whole entry is applied. */
  private void applyOwn(Batch<C> batch) {
    long beganAtMs = loop.monotonicMs();
    var results = new ArrayDeque<Outcome>(batch.offers().size());
    for (Offer<C> offered : batch.offers()) {
      byte[] bytes = offered.command();
      C plain = offered.plain();
      results.add(
          bytes == null
              ? new Outcome(Done.DONE, null)
              : decide(plain != null ? plain : commands.decode(bytes, offered.level())));
    }
    servingReign = reign;
    ledAtMs = batch.appendedAtMs();
    commits.add(batch.appendedAtMs(), loop.monotonicMs());
    for (Offer<C> offered : batch.offers()) {
      Outcome result = results.remove();
      if (result.refused() != null) {
        offered.result().completeExceptionally(result.refused());
      } else {
        offered.result().complete(result.decision());
      }
    }
    queue.applied(batch.offers(), loop.monotonicMs() - beganAtMs);
    flushSoon();
  }

  private void follow(C command) {
    try {
      machine.applyUnheard(command);
    } catch (Refused _) {
      // The member that appended it tells its sender.
    }
  }

  private Outcome decide(C command) {
    try {
      return new Outcome(machine.apply(command), null);
    } catch (Refused refused) {
      return new Outcome(null, refused);
    }
  }

  @Override
  public void leading(boolean leading) {
    elected = leading;
    reign++;
    var dropped = new ArrayList<Offer<C>>();
    inFlight.values().forEach(batch -> dropped.addAll(batch.offers()));
    dropped.addAll(queue.takeAll());
    inFlight.clear();
    fail(dropped);
    tick();
    onProgress.run();
  }

  @Override
  public ReplicatedLog.Frozen freeze() {
    return freeze(machine, applied, timeMs);
  }

  /** The snapshot of a member whose machine is in this state, at this position and time. */
  public static ReplicatedLog.Frozen freeze(
      StateMachine<?> machine, Position position, long frozenAtMs) {
    int level = machine.level();
    FrozenPart state = machine.freeze();
    return stream -> {
      var out = new DataOutputStream(stream);
      out.writeInt(machine.snapshotVersion(level));
      out.writeLong(position.term());
      out.writeLong(position.index());
      out.writeLong(frozenAtMs);
      state.writeTo(out, level);
      out.flush();
    };
  }

  @Override
  public void restore(InputStream stream) throws IOException {
    var in = new DataInputStream(stream);
    int version = in.readInt();
    checkVersion(version, machine.snapshotVersion(Level.NEWEST));
    applied = new Position(in.readLong(), in.readLong());
    timeMs = in.readLong();
    clock.logged(timeMs);
    machine.resumeEra(applied.era());
    machine.restore(in, version);
    if (applied.isPastAStretch()) {
      machine.resumeStretch(timeMs);
    }
    onProgress.run();
  }

  private void tick() {
    boolean due = !isLeader() || loop.monotonicMs() - times.lastAtMs() >= pace.tickMs();
    if (elected && clock.isKnown() && due && queue.isEmpty() && inFlight.isEmpty()) {
      offerABarrier();
    }
  }

  private CompletableFuture<Decision> offerABarrier() {
    return offer(null, null, machine.level(), Urgency.AT_ONCE);
  }

  private CompletableFuture<Decision> offer(
      byte @Nullable [] command, @Nullable C plain, int level, Urgency urgency) {
    releaseCompany();
    var offered =
        new Offer<>(command, plain, level, urgency, loop.monotonicMs(), new CompletableFuture<>());
    if (!queue.add(offered)) {
      return failedFuture(new Refused(Refusal.OVERLOADED));
    }
    flushSoon();
    return offered.result();
  }

  private void releaseCompany() {
    CompletableFuture<Done> waiting = company;
    if (waiting != null) {
      company = null;
      companyTimer.cancel();
      waiting.complete(Done.DONE);
    }
  }

  /** Waits for the loop's present work, so that requests which arrived together share an entry. */
  private void flushSoon() {
    if (flushDue || queue.isEmpty() || inFlight.size() >= pace.entriesInFlight()) {
      return;
    }
    long waitMs = times.nextAtMs(!inFlight.isEmpty()) - loop.monotonicMs();
    if (waitMs <= 0 || queue.bytes() >= Offers.ENTRY_BYTES) {
      flushDue = true;
      loop.execute(this::flush);
    } else if (!spacingAwaited) {
      spacingAwaited = true;
      loop.schedule(
          waitMs,
          () -> {
            spacingAwaited = false;
            flushSoon();
          });
    }
  }

  private void flush() {
    flushDue = false;
    if (queue.isEmpty()) {
      return;
    }
    List<Offer<C>> batch = queue.takeAnEntry(slowestSyncMs());
    int level = batch.getFirst().level();
    var encoded = new ArrayList<byte[]>(batch.size());
    for (Offer<C> offer : batch) {
      if (offer.command() != null) {
        encoded.add(offer.command());
      }
    }
    long number = ++lastBatch;
    times.appended(loop.monotonicMs());
    inFlight.put(number, new Batch<>(times.lastAtMs(), batch));
    log.append(
        ENTRIES.encode(new Entry(level, run, number, clock.nowMs(), encoded)),
        () -> {
          if (inFlight.remove(number) != null) {
            fail(batch);
          }
          flushSoon();
        });
    flushSoon();
  }

  private void fail(List<Offer<C>> offers) {
    offers.forEach(offered -> offered.result().completeExceptionally(new NotLeaderException()));
  }

  private static void checkVersion(int version, int newest) {
    if (version < 1 || version > newest) {
      throw new IllegalStateException(
          "The group's data has format %d, and this release reads up to %d."
              .formatted(version, newest));
    }
  }
}
