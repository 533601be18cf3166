package latchkey.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.Stream;
import latchkey.audit.Members.Member;
import latchkey.link.Identity;
import latchkey.model.Layout;
import latchkey.model.Settings;
import latchkey.runtime.Loop;
import latchkey.wire.Feature;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One machine's records together with their copies on its region's members. For any thread. */
public final class Copies {

  private static final Logger LOG = LoggerFactory.getLogger(Copies.class);
  private static final long ROUND_GAP_MS = 500;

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
  private final Holder own;
  private final Channel watching;
  private final boolean searched;
  private final Claims claims;
  private final Coverage coverage;
  private final Stragglers stragglers;
  private final Members members;
  private final Keeper keeper;
  private final Repair repair;
  private final List<Supplier<Ranges>> exporters = new CopyOnWriteArrayList<>();

  private final Supplier<List<String>> regionsMembers;

  private volatile Ranges exportable = Ranges.NONE;
  private volatile Ranges remembered = Ranges.NONE;
  private volatile Health health = Health.UNKNOWN;
  private volatile Ranges heldByTwo = Ranges.NONE;

  private volatile Ranges expired = Ranges.NONE;
  private volatile long owed;

  /**
   * @param machine the same for all the processes that one kernel runs
   * @param keeping for new records alone, so that they never wait for the work of {@code watching}
   * @param searched whether these are a store member's copies of others' records
   */
  public Copies(
      Identity self,
      String machine,
      Supplier<Layout> layout,
      Settings settings,
      Channel keeping,
      Channel watching,
      Holder own,
      boolean searched) {
    this.self = self;
    this.settings = settings;
    this.watching = watching;
    this.own = own;
    this.searched = searched;
    this.machine = machine;
    loop = watching.loop();
    startedMs = loop.monotonicMs();
    regionsMembers = () -> layout.get().membersIn(self.region());
    claims = new Claims(regionsMembers);
    members =
        new Members(
            self, machine, layout, loop, watching.link(), searched ? claims::recall : _ -> {});
    keeper = new Keeper(keeping, own, members);
    repair = new Repair(watching, own, members, this::oldestKeptMs, this::unexported, searched);
    coverage = new Coverage(members);
    stragglers = new Stragglers(loop, members);
  }

  /** Starts watching the members, and repairing. */
  public void start() {
    loop.execute(this::round);
    if (self.kind() == Identity.Kind.SERVER) {
      loop.every(HOLD_BACK_MS, this::tellDelivered);
    }
  }

  /**
   * For the keeping loop alone. Completes there once two machines have synced the batch, or one
   * below the level.
   */
  public CompletableFuture<Void> keep(Batch batch, boolean vital) {
    return keeper.keep(batch, vital);
  }

  public Health health() {
    return health;
  }

  /** Whether there are records, and all are past {@code audit_retention}. */
  public boolean isExpired(Extent records) {
    return !records.ranges().isEmpty() && records.newestMs() < oldestKeptMs();
  }

  /**
   * Whether two members hold these, or the cluster makes no copies, so that this machine's may go.
   *
   * @param levelIsCurrent false while the process may have yet to hear of the committed level
   */
  public boolean areSpare(Ranges records, boolean levelIsCurrent) {
    return withMembers() ? heldByTwo.containsAll(records) : levelIsCurrent;
  }

  /** What a member has heard of its servers' exporters. */
  public Claims claims() {
    return claims;
  }

  Holding holding(Stock stock) {
    return new Holding(stock.room(), owed, coverage.isRefilling());
  }

  List<String> spareMembers() {
    return coverage.spare();
  }

  String machine() {
    return machine;
  }

  boolean isYoung() {
    return loop.monotonicMs() - startedMs < YOUTH_MS;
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

  /** See {@link Trail#holdBack}. */
  public void holdBack(Supplier<Ranges> delivered) {
    exporters.add(delivered);
  }

  /** What every exporter of this server has delivered, if it has any. */
  public Optional<Ranges> delivered() {
    return exporters.stream().map(Supplier::get).reduce(Ranges::within);
  }

  /** See {@link Trail#held}. */
  public Ranges exportable() {
    return exportable;
  }

  /** See {@link Trail#remembered}. */
  public Ranges remembered() {
    return remembered;
  }

  /** See {@link Trail#next}. */
  public CompletableFuture<Batch> undelivered(Ranges delivered) {
    return own.stock()
        .thenComposeAsync(
            stock -> {
              Ranges here = stock.held().minus(delivered);
              return fromMembers(delivered.plus(stock.held()))
                  .thenCompose(batch -> batch.isEmpty() ? own.read(here) : completedFuture(batch));
            },
            loop);
  }

  private CompletableFuture<Batch> fromMembers(Ranges unwanted) {
    for (Member member : members.all) {
      Ranges wanted = exportedOf(member.held()).minus(unwanted);
      if (!wanted.isEmpty() && member.hasReminded && !member.isUnreadable()) {
        return member.read(wanted);
      }
    }
    return completedFuture(Batch.EMPTY);
  }

  /** A server exports its members' records too. They have no exporter, and very few records. */
  private Ranges exportedOf(Ranges records) {
    var exported = Stream.concat(Stream.of(self.id()), regionsMembers.get().stream());
    return Ranges.union(exported.map(records::ofServer).toList());
  }

  private Ranges unexported(Ranges records) {
    return delivered().map(records::minus).orElseGet(() -> claims.undelivered(records));
  }

  private boolean withMembers() {
    return watching.has(Feature.AUDIT_COPIES);
  }

  private long oldestKeptMs() {
    return settings.auditRetention().map(age -> loop.wallMs() - age.toMillis()).orElse(0L);
  }

  private void round() {
    own.stock()
        .handleAsync((stock, _) -> poll(stock).thenCompose(_ -> look(stock)), loop)
        .thenCompose(repairing -> repairing)
        .whenComplete((_, _) -> loop.schedule(ROUND_GAP_MS, this::round));
  }

  /** A member with no records of its own has no need to know the others' stock for their sake. */
  private CompletableFuture<?> poll(@Nullable Stock stock) {
    boolean idle =
        self.kind() != Identity.Kind.SERVER
            && (stock == null || (!searched && stock.held().isEmpty()));
    return idle || !withMembers()
        ? completedFuture(null)
        : members.poll(watching.has(Feature.AUDIT_REPORTS), unshared(stock));
  }

  private Optional<Unshared> unshared(@Nullable Stock stock) {
    if (stock == null || self.kind() != Identity.Kind.SERVER) {
      return Optional.empty();
    }
    Ranges recent = stock.held().minus(heldByTwo).minus(expired);
    return Optional.of(new Unshared(recent.minus(members.heldByTwo(recent)), members.neighbours()));
  }

  /** The stock is null while this machine is still reading its files. */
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
    boolean copying = withMembers();
    boolean roomHere = stock == null || !stock.isFull();
    long elsewhere = members.all.stream().filter(it -> !it.isFull() && !it.isNeighbour()).count();
    boolean enough =
        copying
            ? elsewhere + (roomHere ? 1 : 0) >= 2
            : stocks.values().stream().noneMatch(Stock::isFull);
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
            keeper.ownIsBad() || (stock != null && stock.isFull()));
    if (stock != null && !exporters.isEmpty()) {
      exportable =
          members.all.stream().map(it -> exportedOf(it.held())).reduce(stock.held(), Ranges::plus);
    }
    if (stock == null || !copying) {
      return completedFuture(null);
    }
    Ranges shortfall = members.lacking(new Shortfall.Share(stock.held(), searched));
    if (searched) {
      coverage.look(stock.held(), shortfall, expired);
      stragglers.holds(stock.held());
    } else {
      heldByTwo = stock.held().minus(shortfall);
    }
    return repair.round(stock.held(), shortfall);
  }

  private void tellDelivered() {
    if (withMembers()) {
      Optional<Ranges> delivered = delivered();
      for (Member member : members.all) {
        member.holder.holdBack(delivered).thenAccept(before -> remind(member, before));
      }
    }
  }

  private void remind(Member member, Ranges delivered) {
    if (!member.hasReminded) {
      remembered = remembered.plus(delivered);
      member.hasReminded = true;
    }
  }
}
