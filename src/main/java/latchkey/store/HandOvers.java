package latchkey.store;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import latchkey.consensus.Replica;
import latchkey.consensus.Surroundings;
import latchkey.model.Estate;
import latchkey.model.Layout;
import latchkey.model.Lineage;
import latchkey.model.Lineages;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.runtime.Gate;
import latchkey.runtime.Loop;
import latchkey.store.shells.Inheritance;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How a shard's leader fetches what its devices inherit from their former records. Nothing is kept
 * outside the log, so a new leader simply starts again. Everything here runs on the loop.
 */
final class HandOvers {
  private static final Logger LOG = LoggerFactory.getLogger(HandOvers.class);

  /** Requests wait this long for a hand-over, and then go on under numbers that cannot clash. */
  private static final long PATIENCE_MS = 1000;

  private static final long RETRY_MS = 1000;
  private static final long WARNING_PERIOD_MS = 60_000;
  private static final int MAX_IN_THE_BACKGROUND = 16;
  private static final int RECORDS_PER_ENTRY = 500;

  private record Heir(String name, int generation) {}

  private final Surroundings around;
  private final Loop loop;
  private final Layout.Shard shard;
  private final Replica<StoreCommand> replica;
  private final StoreState state;
  private final Gate finished;
  private final Map<Layout.Shard, StoreClient> shards = new HashMap<>();
  private final Deque<String> due = new ArrayDeque<>();
  private final Set<String> running = new HashSet<>();
  private final Map<Heir, Long> begunAtMs = new HashMap<>();
  private @Nullable Lineages looked;
  private long lookedInReign;
  private boolean anyFailed;
  private long warnedAtMs = Long.MIN_VALUE / 2;

  HandOvers(
      Surroundings around, Layout.Shard shard, Replica<StoreCommand> replica, StoreState state) {
    this.around = around;
    this.loop = around.loop();
    this.shard = shard;
    this.replica = replica;
    this.state = state;
    finished = new Gate(loop);
  }

  void start() {
    loop.every(RETRY_MS, this::retry);
  }

  void progressed() {
    if (replica.isLeader()
        && (!estate().lineages().equals(looked) || lookedInReign != replica.reign())) {
      look();
    }
  }

  /** Completes once the device has all that it inherits, or has been waited for long enough. */
  CompletableFuture<?> await(String device) {
    if (!isDue(device)) {
      return completedFuture(true);
    }
    long nowMs = loop.monotonicMs();
    if (!begunAtMs.containsKey(heirOf(device))) {
      begin(device);
    }
    long leftMs = begunAtMs.getOrDefault(heirOf(device), nowMs) + PATIENCE_MS - nowMs;
    return finished.await(() -> !isDue(device), leftMs);
  }

  private void retry() {
    if (anyFailed && due.isEmpty() && replica.isLeader()) {
      look();
    }
  }

  private void look() {
    looked = estate().lineages();
    lookedInReign = replica.reign();
    anyFailed = false;
    due.clear();
    looked
        .byName()
        .values()
        .map(it -> it.place().name())
        .filter(this::isDue)
        .sorted()
        .forEach(due::add);
    begunAtMs.keySet().removeIf(heir -> !isDue(heir.name()) || !heir.equals(heirOf(heir.name())));
    beginMore();
  }

  private void beginMore() {
    while (running.size() < MAX_IN_THE_BACKGROUND && !due.isEmpty() && replica.isLeader()) {
      begin(due.remove());
    }
  }

  private void begin(String device) {
    if (!isDue(device) || !running.add(device)) {
      return;
    }
    Heir heir = heirOf(device);
    begunAtMs.putIfAbsent(heir, loop.monotonicMs());
    new HandOver(requireNonNull(estate().lineages().of(device)))
        .run()
        .whenCompleteAsync(
            (_, failure) -> {
              running.remove(device);
              if (isDue(device)) {
                anyFailed = true;
                warn(device, failure);
              } else {
                begunAtMs.remove(heir);
              }
              finished.recheck();
              beginMore();
            },
            loop);
  }

  private void warn(String device, @Nullable Throwable failure) {
    Refused refused = failure == null ? null : Refused.in(failure);
    if (refused != null && loop.monotonicMs() - warnedAtMs >= WARNING_PERIOD_MS) {
      warnedAtMs = loop.monotonicMs();
      LOG.warn(
          "Logins on {} need numbered names until its former shells are known. {}",
          device,
          refused.getMessage());
    }
  }

  private boolean isDue(String device) {
    Lineage lineage = estate().lineages().of(device);
    Inheritance inheritance = lineage == null ? null : state.inheritance();
    return inheritance != null
        && estate().devices().get(device) != null
        && around.layout().homeOf(requireNonNull(lineage).place()).equals(shard)
        && !inheritance.isSettled(device);
  }

  private Heir heirOf(String device) {
    return new Heir(device, requireNonNull(estate().lineages().of(device)).generation());
  }

  private Estate estate() {
    return state.mirror.view().estate();
  }

  /** One attempt for one device. Most fit in a single log entry, and are then all or nothing. */
  private final class HandOver {
    final Lineage heir;
    final Deque<Lineage.Origin> origins;
    final List<StoreCommand.Inherited> pages = new ArrayList<>();
    int records;

    HandOver(Lineage heir) {
      this.heir = heir;
      origins = new ArrayDeque<>(heir.origins());
    }

    CompletableFuture<Object> run() {
      return origins.isEmpty() ? commit(true) : fetch(origins.remove(), 0);
    }

    CompletableFuture<Object> fetch(Lineage.Origin origin, long after) {
      Lineage from = origin.from();
      if (from.place().name().equals(heir.place().name())
          && from.incarnation() == heir.incarnation()) {
        // These are its own lines, which it has kept.
        return goOn(from, requireNonNull(state.inheritance()).settled(from.place().name()));
      }
      return shards
          .computeIfAbsent(around.layout().homeOf(from.place()), it -> new StoreClient(around, it))
          .bequest(origin, after)
          .thenCompose(
              page -> {
                pages.add(new StoreCommand.Inherited(from.place(), page));
                records += page.lines().size() + page.coarse().size() + page.records().length / 8;
                return page.next() != 0
                    ? commit(false).thenCompose(_ -> fetch(origin, page.next()))
                    : goOn(from, page.settled());
              });
    }

    /** A record that never received its own inheritance could not pass it on. */
    CompletableFuture<Object> goOn(Lineage from, int settled) {
      if (settled < from.generation()) {
        if (from.origins().isEmpty()) {
          return CompletableFuture.failedFuture(
              new Refused(
                  Refusal.CONFLICT,
                  "It was moved too often while they could not be handed over. Check the device, and close its lines."));
        }
        origins.addAll(from.origins());
      }
      return records > RECORDS_PER_ENTRY && !origins.isEmpty()
          ? commit(false).thenCompose(_ -> run())
          : run();
    }

    CompletableFuture<Object> commit(boolean last) {
      var inherit =
          new StoreCommand.Inherit(
              heir.place().name(), heir.generation(), List.copyOf(pages), last);
      pages.clear();
      records = 0;
      return replica.submit(inherit);
    }
  }
}
