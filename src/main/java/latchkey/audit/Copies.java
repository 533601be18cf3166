package latchkey.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import latchkey.audit.Members.Member;
import latchkey.link.Identity;
import latchkey.link.Link;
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

  private final Identity self;
  private final Settings settings;
  private final Loop loop;
  private final Holder own;
  private final BooleanSupplier withMembers;
  private final Members members;
  private final Keeper keeper;
  private final Repair repair;
  private final List<Supplier<Ranges>> exporters = new CopyOnWriteArrayList<>();

  /** Whose records this server exports. Members have no exporter, and very few records. */
  private final List<String> exported = new ArrayList<>();

  private volatile Ranges exportable = Ranges.NONE;
  private volatile Ranges remembered = Ranges.NONE;
  private volatile Health health = Health.UNKNOWN;
  private volatile Ranges heldByTwo = Ranges.NONE;

  /**
   * @param link its replies arrive on {@code loop}
   * @param withMembers whether {@link Feature#AUDIT_COPIES} is on
   */
  public Copies(
      Identity self,
      Layout layout,
      Settings settings,
      Loop loop,
      Link link,
      Holder own,
      BooleanSupplier withMembers) {
    this.self = self;
    this.settings = settings;
    this.loop = loop;
    this.own = own;
    this.withMembers = withMembers;
    exported.add(self.id());
    exported.addAll(layout.membersIn(self.region()));
    members = new Members(self, layout, loop, link);
    keeper = new Keeper(loop, own, members);
    repair = new Repair(loop, own, members, this::oldestKeptMs, self.kind() == Identity.Kind.STORE);
  }

  /** Starts watching the members, and repairing. */
  public void start() {
    loop.execute(this::round);
    if (self.kind() == Identity.Kind.SERVER) {
      loop.every(HOLD_BACK_MS, this::tellDelivered);
    }
  }

  /** Completes, on the loop, once two machines have synced the batch, or one below the level. */
  public CompletableFuture<Void> keep(Batch batch, boolean vital) {
    return loop.call(() -> keeper.keep(batch, vital, withMembers.getAsBoolean()));
  }

  public Health health() {
    return health;
  }

  /** Whether there are records, and all are past {@code audit_retention}. */
  public boolean isExpired(Extent records) {
    return !records.ranges().isEmpty() && records.newestMs() < oldestKeptMs();
  }

  /** Whether two members hold these, so that this machine's copy may go. */
  public boolean areSpare(Ranges records) {
    return !withMembers.getAsBoolean() || heldByTwo.containsAll(records);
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

  private Ranges exportedOf(Ranges records) {
    return Ranges.union(exported.stream().map(records::ofServer).toList());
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

  /** A member that holds nothing has no need to know the others' stock. */
  private CompletableFuture<?> poll(@Nullable Stock stock) {
    boolean idle = self.kind() != Identity.Kind.SERVER && (stock == null || stock.held().isEmpty());
    return idle || !withMembers.getAsBoolean() ? completedFuture(null) : members.poll();
  }

  /** The stock is null while this machine is still reading its files. */
  private CompletableFuture<?> look(@Nullable Stock stock) {
    var stocks = new LinkedHashMap<String, Stock>();
    if (stock != null) {
      stocks.put(self.id(), stock);
    }
    for (Member member : members.all) {
      if (member.stock != null) {
        stocks.put(member.holder.id(), member.stock);
      }
    }
    boolean copying = withMembers.getAsBoolean();
    long full = stocks.values().stream().filter(Stock::isFull).count();
    boolean enough = copying ? 1 + members.all.size() - full >= 2 : full == 0;
    boolean low = stocks.values().stream().anyMatch(Stock::isLow);
    var roomBytes = new TreeMap<String, Long>();
    stocks.forEach((id, each) -> roomBytes.put(id, each.roomBytes() & -ROOM_STEP_BYTES));
    Health.Room room = !enough ? Health.Room.FULL : low ? Health.Room.LOW : Health.Room.OK;
    if (room != health.room() && self.kind() == Identity.Kind.SERVER) {
      LOG.warn("The room for audit records is now {}. Bytes left: {}", room.label(), roomBytes);
    }
    health =
        new Health(
            room, roomBytes, repair.owed(), keeper.ownIsBad() || (stock != null && stock.isFull()));
    heldByTwo = members.heldByTwo(Member::answers);
    if (stock != null && !exporters.isEmpty()) {
      exportable = stock.held().plus(exportedOf(members.heldByOne(_ -> true)));
    }
    return stock != null && copying ? repair.round(stock.held()) : completedFuture(null);
  }

  private void tellDelivered() {
    if (withMembers.getAsBoolean()) {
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
