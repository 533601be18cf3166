package latchkey.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import latchkey.link.Identity;
import latchkey.link.Service;
import org.jspecify.annotations.Nullable;

/**
 * A store member's side of the audit lane. Any server may search and take stock. All else is for
 * its own region.
 */
public final class HolderService implements Service {
  /** A report with more changes than this starts a new base. */
  private static final int MOST_CHANGES = 2000;

  /** Well under the gap between a server's polls, so that each sees what it had sent before. */
  private static final long STOCK_SHARED_MS = 100;

  private record Taken(long atMs, CompletableFuture<Stock> stock, SortedMap<String, Tail> tails) {}

  private final String region;
  private final Holder own;
  private final Copies copies;
  private final BooleanSupplier leads;
  private Ranges base = Ranges.NONE;
  private long baseId;
  private long lossesAtBase;
  private @Nullable Taken taken;

  /**
   * @param firstBaseId must differ from one start of the process to the next
   */
  public HolderService(
      String region, Holder own, Copies copies, BooleanSupplier leads, long firstBaseId) {
    this.region = region;
    this.own = own;
    this.copies = copies;
    this.leads = leads;
    baseId = firstBaseId;
  }

  @Override
  public CompletableFuture<byte[]> handle(Identity caller, byte[] bytes) {
    long ns = System.nanoTime();
    AuditRequest request = AuditRequest.decode(bytes);
    if (!caller.region().equals(region)
        && !(asksOnly(request) && caller.kind() == Identity.Kind.SERVER)) {
      return failedFuture(new IllegalArgumentException(caller.id() + " may not ask for that"));
    }
    if (own.hasUnreadableFiles() && needsEveryFile(request)) {
      return failedFuture(new IOException("some audit files cannot be read"));
    }
    if (own.takesNoWrites() && request instanceof AuditRequest.Describe) {
      return failedFuture(new IOException("the audit disk takes no writes"));
    }
    return switch (request) {
      case AuditRequest.Keep(Batch batch, boolean vital) ->
          own.keep(batch, vital).thenApply(_ -> took(caller, batch.ranges()));
      case AuditRequest.Append(Piece piece, boolean vital) ->
          own.append(piece, vital).thenApply(_ -> { byte[] r = took(caller, piece.ranges()); Hops.note(caller.kind() == Identity.Kind.SERVER ? "inMember" : "!second", ns); return r; });
      case AuditRequest.TakeStock() -> stock().thenApply(AuditRequest.STOCK::encode);
      case AuditRequest.Read(Ranges wanted) ->
          own.read(wanted).thenApply(AuditRequest.BATCH::encode);
      case AuditRequest.Find(Search search) ->
          own.search(search).thenApply(AuditRequest.FOUND::encode);
      case AuditRequest.HoldBack(Optional<Ranges> delivered) ->
          completedFuture(
              AuditRequest.RANGES.encode(
                  copies.claims().tell(new Claims.Claim(caller.id(), delivered))));
      case AuditRequest.Compare(long known, Optional<Unshared> unshared, List<String> writers) -> {
        unshared.ifPresent(it -> copies.hear(caller.id(), it));
        int level = AuditRequest.levelOf(bytes);
        Taken now = caller.kind() == Identity.Kind.SERVER ? shared() : take();
        yield now.stock()
            .thenApply(
                it ->
                    writers.isEmpty() ? report(it, known) : report(it, now.tails(), known, writers))
            .thenApply(report -> AuditRequest.REPORT.encode(report, level));
      }
      case AuditRequest.Dispel(Doubt doubt) ->
          copies
              .dispels(doubt)
              .thenApply(AuditRequest.Dispelled::new)
              .thenApply(AuditRequest.DISPELLED::encode);
      case AuditRequest.ListFiles(Census census) ->
          own.filesOf(census)
              .thenApply(AuditRequest.Listed::new)
              .thenApply(AuditRequest.LISTED::encode);
      case AuditRequest.Count(Census census, Ranges wanted) ->
          own.count(census, wanted).thenApply(AuditRequest.COUNTED::encode);
      case AuditRequest.Describe() ->
          shared().stock().thenApply(stock -> AuditRequest.HOLDING.encode(copies.holding(stock)));
      case AuditRequest.Look(Search search) -> {
        List<String> spare = copies.spareMembers();
        boolean young = copies.mayLackTheNewest();
        yield own.search(search)
            .thenApply(found -> AuditRequest.SIGHTING.encode(new Sighting(found, spare, young)));
      }
    };
  }

  private byte[] took(Identity sender, Ranges records) {
    copies.writers().took(sender.id(), records);
    return new byte[0];
  }

  private static boolean asksOnly(AuditRequest request) {
    return needsEveryFile(request)
        || request instanceof AuditRequest.Dispel
        || request instanceof AuditRequest.Count
        || request instanceof AuditRequest.TakeStock;
  }

  /** An answer to one of these is taken to be for all that this member was ever given. */
  private static boolean needsEveryFile(AuditRequest request) {
    return request instanceof AuditRequest.Find
        || request instanceof AuditRequest.Look
        || request instanceof AuditRequest.ListFiles
        || request instanceof AuditRequest.Describe;
  }

  private CompletableFuture<Stock> stock() {
    return own.stock()
        .thenApply(
            it -> new Stock(it.held(), it.roomBytes(), it.diskBytes(), leads.getAsBoolean()));
  }

  /** Taking stock costs in proportion to the servers, so it is not done for each of them. */
  private synchronized Taken shared() {
    if (taken == null || copies.monotonicMs() - taken.atMs() >= STOCK_SHARED_MS) {
      taken = take();
    }
    return taken;
  }

  private Taken take() {
    var now = new Taken(copies.monotonicMs(), stock(), new TreeMap<>());
    own.tails().forEach(tail -> now.tails().put(tail.segment(), tail));
    return now;
  }

  /** For a process that holds no copies, and so needs nothing but these writers' records. */
  private synchronized Report report(
      Stock stock, SortedMap<String, Tail> tails, long knownBaseId, List<String> writers) {
    Ranges held = stock.held().ofServers(writers);
    Ranges before = base.ofServers(writers);
    return new Report(
        stock.with(held.minus(before)),
        before.minus(held),
        baseId,
        Optional.of(new Report.Base(before, List.of(), List.of()))
            .filter(_ -> knownBaseId != baseId),
        copies.expired().ofServers(writers),
        copies.owed(),
        Piece.prefixesFor(writers).stream()
            .flatMap(it -> tails.subMap(it, it + Character.MAX_VALUE).values().stream())
            .distinct()
            .sorted(Comparator.comparing(Tail::segment))
            .toList(),
        copies.machine(),
        List.of());
  }

  private synchronized Report report(Stock stock, long knownBaseId) {
    long losses = copies.writers().losses();
    Ranges added = stock.held().minus(base);
    Ranges gone = base.minus(stock.held());
    if (added.list().size() + gone.list().size() > MOST_CHANGES || losses != lossesAtBase) {
      lossesAtBase = losses;
      base = stock.held();
      baseId++;
      return report(stock, knownBaseId);
    }
    var whole =
        knownBaseId == baseId
            ? Optional.<Report.Base>empty()
            : Optional.of(
                new Report.Base(
                    base, copies.claims().all(), List.copyOf(copies.writers().heard())));
    return new Report(
        stock.with(added),
        gone,
        baseId,
        whole,
        copies.expired(),
        copies.owed(),
        own.tails(),
        copies.machine(),
        List.copyOf(copies.writers().unfinished()));
  }
}
