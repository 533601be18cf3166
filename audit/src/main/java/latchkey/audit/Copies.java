package latchkey.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import latchkey.audit.Members.Member;
import latchkey.link.Identity;
import latchkey.model.Settings;
import latchkey.model.layout.Layout;
import latchkey.runtime.Loop;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One machine's records together with their copies on its region's members. For any thread. */
public final class Copies {

  private static final Logger LOG = LoggerFactory.getLogger(Copies.class);
  private static final long ROUND_GAP_MS = 500;

  /** From one round's start to the next while a server's copies are in order. */
  private static final long CALM_PERIOD_MS = 1000;

  /**
   * The same while it also has nothing to tell. Two of these fit in a search's patience, and one
   * ends a second before members take the server to have gone.
   */
  private static final long RESTING_PERIOD_MS = 1500;

  /** Anyone may read metrics, and must not learn from them how long a record was. */
  private static final long ROOM_STEP_BYTES = 1 << 20;

  private static final long HOLD_BACK_MS = 5000;

  /** By then every server has seen what a member came back with, and sent on what it lacks. */
  private static final long YOUTH_MS = 5000;

  private final Identity self;
  private final String machine;
  private final long startedMs;
  private final Settings settings;
  private final Loop loop;
  private final LongSupplier groupTimeMs;
  private final OwnDisk own;

  private final boolean searched;
  private final Claims claims;
  private final Writers writers = new Writers();
  private final Coverage coverage;
  private final Stragglers stragglers;
  private final Members members;
  private final Keeper keeper;
  private final Repair repair;
  private final Backlog backlog;
  private final Disclosure disclosure;

  private volatile Health health = Health.UNKNOWN;
  private volatile Ranges heldByTwo = Ranges.NONE;

  private volatile Ranges expired = Ranges.NONE;
  private volatile long owed;
  private final AtomicInteger writing = new AtomicInteger();
  private volatile boolean resting;
  private volatile boolean blank;
  private Loop.Timer nextRound = () -> {};
  private long roundBeganMs;
  private long nextRoundMs;

  /**
   * @param machine the same for all the processes that one kernel runs
   * @param groupTimeMs for any thread. While the time is unknown it gives an earlier one, or 0
   * @param keeping for new records alone, so that they never wait for the work of {@code watching}
   * @param searched whether these are a store member's copies of others' records
   */
  public Copies(
      Identity self,
      String machine,
      Supplier<Layout> layout,
      Settings settings,
      LongSupplier groupTimeMs,
      Channel keeping,
      Channel watching,
      Holder disk,
      boolean searched) {
    this.self = self;
    this.settings = settings;

    this.groupTimeMs = groupTimeMs;
    this.searched = searched;
    this.machine = machine;
    loop = watching.loop();
    startedMs = loop.monotonicMs();
    own = new OwnDisk(loop, disk);
    Supplier<List<String>> regionsMembers = () -> layout.get().membersIn(self.region());
    claims = new Claims(regionsMembers);
    members = new Members(self, machine, layout, watching);
    keeper = new Keeper(keeping, disk, members);
    repair = new Repair(watching, own, members, this::oldestKeptMs, this::unexported, searched);
    coverage = new Coverage(members);
    stragglers = new Stragglers(loop, members, writers);
    backlog = new Backlog(self.id(), loop, own, members, regionsMembers);
    disclosure =
        new Disclosure(
            self.id(),
            own,
            members,
            loop.wallMs(),
            () -> blank ? 1 + loop.monotonicMs() - startedMs : 0);
    if (searched) {
      members.tell(new Hearing());
    }
  }

  /** For a server that has found no files of an earlier run. Call it before the start. */
  public void beginBlank() {
    blank = true;
  }

  /** Starts watching the members, and repairing. */
  public void start() {
    loop.execute(this::round);
    if (self.kind() == Identity.Kind.SERVER) {
      loop.every(HOLD_BACK_MS, backlog::tell);
    }
  }

  /** For the keeping loop alone. Completes there once two machines have synced the batch. */
  public CompletableFuture<Void> keep(Batch batch, boolean vital) {
    writing.incrementAndGet();
    disclosure.keeping(batch.ranges());
    if (resting) {
      loop.execute(this::endRest);
    }
    return keeper
        .keep(batch, vital)
        .thenRun(() -> disclosure.kept(batch.ranges()))
        .whenComplete((_, _) -> writing.decrementAndGet());
  }

  /** For one of a crowd of servers, whose batches would be too many for one member. */
  public void spreadOverMembers() {
    members.drawLots();
  }

  /** See {@link Disclosure#leave}. It may never complete. */
  public CompletableFuture<Void> leave() {
    CompletableFuture<Void> left = disclosure.leave();
    loop.execute(this::endRest);
    return left;
  }

  public Backlog backlog() {
    return backlog;
  }

  public Health health() {
    return health;
  }

  /** Whether there are records, and all are past {@code audit_retention}. */
  public boolean isExpired(Extent records) {
    return !records.ranges().isEmpty() && records.newestMs() < oldestKeptMs();
  }

  /** Whether two members hold these, so that this machine's may go. */
  public boolean areSpare(Ranges records) {
    return heldByTwo.containsAll(records);
  }

  /** What a member has heard of its servers' exporters. */
  public Claims claims() {
    return claims;
  }

  /** For a store member. One that has just started has yet to hear from its servers. */
  public EndedRuns endedRuns() {
    return new RegionsRuns(
        loop,
        own,
        members,
        it -> loop.monotonicMs() - startedMs > YOUTH_MS && stragglers.isGone(it));
  }

  public Writers writers() {
    return writers;
  }

  Holding holding(Stock stock) {
    return new Holding(stock.room(), owed, coverage.isRefilling() || stragglers.awaitsAServer());
  }

  List<String> spareMembers() {
    return coverage.spare();
  }

  long monotonicMs() {
    return loop.monotonicMs();
  }

  String machine() {
    return machine;
  }

  boolean mayLackTheNewest() {
    return loop.monotonicMs() - startedMs < YOUTH_MS
        || stragglers.awaitsAServer()
        || stragglers.awaitsOldFiles();
  }

  void hear(String server, Unshared unshared) {
    loop.execute(() -> stragglers.hear(server, unshared));
  }

  /** See {@link Stragglers#dispels}. */
  CompletableFuture<Boolean> dispels(Doubt doubt) {
    return CompletableFuture.supplyAsync(() -> stragglers.dispels(doubt), loop);
  }

  Ranges expired() {
    return expired;
  }

  long owed() {
    return owed;
  }

  private Ranges unexported(Ranges records) {
    return backlog.delivered().map(records::minus).orElseGet(() -> claims.undelivered(records));
  }

  private long oldestKeptMs() {
    return settings
        .auditRetention()
        .map(age -> groupTimeMs.getAsLong() - age.toMillis())
        .orElse(0L);
  }

  private void round() {
    resting = false;
    roundBeganMs = loop.monotonicMs();

    own.stock()
        .thenComposeAsync(
            stock -> poll(stock.orElse(null)).thenCompose(_ -> look(stock.orElse(null))), loop)
        .whenCompleteAsync((_, _) -> endRound(), loop);
  }

  /** The flag is raised first, so that a batch is either seen here or ends the rest. */
  private void endRound() {
    boolean calm = isCalm();
    nextRoundMs =
        Math.max(loop.monotonicMs() + ROUND_GAP_MS, roundBeganMs + (calm ? CALM_PERIOD_MS : 0));
    resting = true;
    resting = calm && writing.get() == 0 && disclosure.isSettledBy(heldByTwo.plus(expired));
    roundAt(Math.max(nextRoundMs, roundBeganMs + (resting ? RESTING_PERIOD_MS : 0)));
  }

  private boolean isCalm() {
    return self.kind() == Identity.Kind.SERVER
        && health.room() != Health.Room.FULL
        && !health.ownDiskIsBad()
        && own.lastHeld().isPresent()
        && !own.hasUnnumbered()
        && owed == 0
        && !disclosure.isLeaving()
        && members.all.stream().allMatch(it -> it.answers() || !it.isAttended);
  }

  private void endRest() {
    if (resting) {
      resting = false;
      nextRound.cancel();
      roundAt(nextRoundMs);
    }
  }

  private void roundAt(long timeMs) {
    nextRound = loop.schedule(Math.max(0, timeMs - loop.monotonicMs()), this::round);
  }

  /** A member with no records of its own has no need to know the others' stock for their sake. */
  private CompletableFuture<?> poll(@Nullable Stock stock) {
    boolean idle =
        self.kind() != Identity.Kind.SERVER
            && (stock == null || (!searched && stock.held().isEmpty()));
    if (idle) {
      return completedFuture(null);
    }
    if (!searched) {
      members.askOnlyAbout(own.lastHeld().orElse(Ranges.NONE));
    }

    return self.kind() == Identity.Kind.SERVER
        ? disclosure.poll(heldByTwo.plus(expired), backlog.hasExporters() && members.unheard() > 0)
        : members.poll(Optional.empty(), false);
  }

  /** The stock is null while this machine is still reading its files, or its disk fails. */
  private CompletableFuture<?> look(@Nullable Stock stock) {
    var stocks = new LinkedHashMap<String, Stock>();
    if (stock != null) {
      stocks.put(self.id(), stock);
    }
    for (Member member : members.all) {
      Stock last = member.stock;
      if (last != null) {
        stocks.put(member.holder.id(), last);
      }
    }

    boolean roomHere = stock == null || !stock.isFull();
    long elsewhere = members.machinesWithRoom();
    boolean enough = elsewhere + (roomHere ? 1 : 0) >= 2;
    boolean low = stocks.values().stream().anyMatch(Stock::isLow);
    var roomBytes = new TreeMap<String, Long>();
    stocks.forEach((id, each) -> roomBytes.put(id, each.roomBytes() & -ROOM_STEP_BYTES));
    Health.Room room = !enough ? Health.Room.FULL : low ? Health.Room.LOW : Health.Room.OK;
    if (room != health.room() && self.kind() == Identity.Kind.SERVER) {
      LOG.warn("The room for audit records is now {}. Bytes left: {}", room.label(), roomBytes);
    }
    owed = repair.owed();
    expired = repair.expired();
    long owedByMembers =
        members.all.stream().filter(Member::answers).mapToLong(it -> it.owed).sum();
    health =
        new Health(
            room,
            roomBytes,
            owed + owedByMembers,
            keeper.ownIsBad() || own.isBad() || (stock != null && stock.isFull()));
    backlog.look(disclosure.known());

    if (stock == null) {
      return completedFuture(null);
    }
    Ranges shortfall = members.lacking(stock.held(), searched);
    if (searched) {
      coverage.look(stock.held(), shortfall, expired);
      stragglers.holds(stock.held());
    } else {
      heldByTwo = stock.held().minus(shortfall);
    }
    return repair.round(stock.held(), shortfall);
  }

  /** What a store member learns from the others. */
  private final class Hearing implements Members.Listener {
    @Override
    public void remembers(Member member, Report.Base base) {
      base.claims().forEach(claims::recall);
      stragglers.remembers(member, Set.copyOf(base.heard()));
    }

    @Override
    public void reported(Member member, Report report) {
      stragglers.awaits(member, report.unfinished());
    }

    @Override
    public void answered(Member member, Stock stock) {
      stragglers.answered(member, stock);
    }
  }
}
