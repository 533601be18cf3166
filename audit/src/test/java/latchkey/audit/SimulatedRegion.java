package latchkey.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import latchkey.link.Identity;
import latchkey.link.Lane;
import latchkey.link.Link;
import latchkey.link.LinkException;
import latchkey.link.Service;
import latchkey.model.Settings;
import latchkey.model.layout.Layout;
import latchkey.simulation.machine.Machine;
import latchkey.simulation.machine.Network;
import latchkey.simulation.machine.Scheduler;
import latchkey.simulation.machine.SimulatedProcess;
import latchkey.wire.Level;

/** One server and three store members, whose real audit logic runs on simulated disks and links. */
final class SimulatedRegion {
  static final Layout LAYOUT =
      new Layout(Stream.of("west", "central", "east").map(it -> new Layout.Region(it, 1)).toList());
  static final long HUNG_MS = 1_000_000_000;

  final Scheduler scheduler;
  final Host server;
  final List<Host> members = new ArrayList<>();
  final List<Stored> acknowledged = new ArrayList<>();
  long longestWaitMs;
  int refused;
  int readLimit = 100;
  long replyMs = 1;
  boolean isOnOneMachine;
  boolean hasCommands;
  int level = Level.NEWEST;

  /** Whether a call to a process that is not running fails at once, as on a live machine. */
  boolean refusesAtOnce;

  /** Is shown each request that was answered, and its reply. */
  BiConsumer<byte[], byte[]> tap = (_, _) -> {};

  private Layout layout = LAYOUT;
  private final Settings settings;
  private final Network network;
  private final Map<String, Host> hosts = new LinkedHashMap<>();
  private long nextSeq = 1;

  SimulatedRegion(long seed, Map<String, String> settings) {
    this.settings = Settings.parse(settings);
    scheduler = new Scheduler(seed);
    network = new Network(scheduler, 80);
    server = new Host("west-server-0", Identity.Kind.SERVER);
    LAYOUT
        .members(LAYOUT.witnessOf("west"))
        .forEach(id -> members.add(new Host(id, Identity.Kind.STORE)));
    hosts().forEach(Host::start);
  }

  /** A second server, which writes nothing. */
  Host addServer() {
    var second = new Host("west-server-1", Identity.Kind.SERVER);
    second.start();
    return second;
  }

  /** Gives the region a second shard. */
  void grow() {
    growTo(2);
  }

  void growTo(int shards) {
    layout =
        new Layout(
            LAYOUT.regions().stream()
                .map(it -> new Layout.Region(it.name(), it.name().equals("west") ? shards : 1))
                .toList());
    for (String id : layout.membersIn("west")) {
      if (!hosts.containsKey(id)) {
        members.add(new Host(id, Identity.Kind.STORE));
        members.getLast().start();
      }
    }
  }

  List<Host> hosts() {
    return List.copyOf(hosts.values());
  }

  /** Has the server write a record every 20 ms. */
  void load(long forMs) {
    for (long ms = 0; ms < forMs; ms += 20) {
      write(false);
      scheduler.runFor(20);
    }
  }

  /** Stops every process. The server has so many records of release 0.1.0, which made no copies. */
  void stopWithOldFiles(int records) {
    hosts().forEach(host -> host.machine.process().kill());
    for (int i = 0; i < records; i++) {
      Stored record =
          Records.of(
              server.id, "run", nextSeq++, scheduler.wallMs(), Records.command("alice", "r1"));
      server.disk.put(record.place(), record);
      acknowledged.add(record);
      scheduler.runFor(20);
    }
    server.held = Extent.of(acknowledged).ranges();
  }

  CompletableFuture<Void> write(boolean vital) {
    long startMs = scheduler.nowMs();
    String fields =
        Records.command("alice", "r1")
            + (hasCommands ? ",\"command\":\"ping " + nextSeq % 50 + '"' : "");
    long timeMs = server.knowsGroupTime ? scheduler.wallMs() : server.clock.nowMs();
    Stored record = Records.of(server.id, "run", nextSeq++, timeMs, fields);
    Batch batch = Batch.of(List.of(record));
    return server
        .machine
        .process()
        .call(() -> server.copies.keep(batch, vital))
        .thenCompose(_ -> server.clock.vouchFor(batch.extent()))
        .whenComplete(
            (_, failure) -> {
              longestWaitMs = Math.max(longestWaitMs, scheduler.nowMs() - startMs);
              refused += failure == null ? 0 : 1;
              if (failure == null) {
                acknowledged.add(record);
                if (copiesOf(record, hosts()) < 2 && !anyWasJustDestroyed()) {
                  scheduler.fail(new AssertionError("acknowledged with one copy: " + record));
                }
              }
            });
  }

  ClusterSearch.Answer searchAll(Host from) {
    return searchAll(from, 1000);
  }

  ClusterSearch.Answer searchAll(Host from, int limit) {
    var search = new Search(List.of(), Place.before(0), Long.MAX_VALUE, limit);
    return settle(new ClusterSearch(() -> layout, from.channel).search(search, Set.of())).join();
  }

  List<String> tally(Census census, Consumer<Tally> reader) {
    var doubted =
        new ClusterSearch(() -> layout, server.channel).tally(census, reader, Runnable::run);
    assertThat(scheduler.runUntil(doubted::isDone, 60_000)).isTrue();
    return doubted.join();
  }

  <T> CompletableFuture<T> settle(CompletableFuture<T> result) {
    assertThat(scheduler.runUntil(result::isDone, 5000)).isTrue();
    return result;
  }

  static long copiesOf(Stored record, List<Host> among) {
    return among.stream().filter(host -> host.disk.containsKey(record.place())).count();
  }

  private boolean anyWasJustDestroyed() {
    return hosts().stream().anyMatch(host -> scheduler.nowMs() < host.destroyedAtMs + 1000);
  }

  /** A machine, its disk, and its link. */
  final class Host implements Holder, Link {
    final String id;
    final Machine machine;
    final TreeMap<Place, Stored> disk = new TreeMap<>();
    final SimulatedSegments segments = new SimulatedSegments();
    final Map<String, Integer> callsTo = new TreeMap<>();

    /** Its calls to these are lost. */
    final Set<String> cutOffFrom = new HashSet<>();

    int plainBatches;
    int stocksTaken;
    Copies copies;
    RecordClock clock;
    Channel channel;
    long syncMs = 2;
    long roomBytes = 500;
    boolean leads;

    /** Whether it takes records, but has yet to read its files. */
    boolean loading;

    boolean readsHang;
    boolean knowsGroupTime = true;
    boolean hasUnreadableFiles;
    boolean hasUnnumbered;

    /** Whether whatever it acknowledges is soon gone. */
    boolean forgetful;

    String kernel;
    private long destroyedAtMs = Long.MIN_VALUE;
    private Ranges held = Ranges.NONE;
    private Service service;
    private Writers written;

    Host(String id, Identity.Kind kind) {
      this.id = id;
      kernel = "kernel of " + id;
      machine = network.add(new Identity(id, kind, "west"), 0);
      hosts.put(id, this);
    }

    void start() {
      SimulatedProcess loop = machine.startProcess();
      channel = new Channel(loop, this, () -> level);
      boolean member = machine.identity().kind() == Identity.Kind.STORE;
      copies =
          new Copies(
              machine.identity(),
              isOnOneMachine ? "one kernel" : kernel,
              () -> layout,
              settings,
              () -> knowsGroupTime ? scheduler.wallMs() : 0,
              channel,
              channel,
              this,
              member);
      clock =
          new RecordClock(
              loop,
              () -> knowsGroupTime ? scheduler.wallMs() : 0,
              () -> layout.membersIn("west"),
              id -> loop.after(2).thenApply(_ -> hosts.get(id).machine.process().wallMs()));
      clock.start();
      if (written != null) {
        copies.writers().heard().addAll(written.heard());
        copies.writers().withOldFiles().addAll(written.withOldFiles());
        copies.writers().unfinished().addAll(written.unfinished());
      }
      copies.writers().recall(written == null ? Ranges.NONE : written.newest(), held);
      written = copies.writers();
      service = new HolderService("west", this, copies, () -> leads, scheduler.nowMs() * 1000 + 1);
      if (disk.isEmpty()) {
        copies.beginBlank();
      }
      copies.start();
    }

    void destroy() {
      machine.process().kill();
      destroyedAtMs = scheduler.nowMs();
      written = null;
      wipe();
    }

    /**
     * Saves its notes, as a member does twice a second, and is killed before it does so again. It
     * comes back with its files of records cut to the lengths that they had then.
     *
     * @param keepsNotes whether it still has those that it wrote before each later answer. A reboot
     *     loses them
     */
    void restartWithoutWhatItTakesDuring(boolean keepsNotes, Runnable moment) {
      var noted = new ArrayList<>(List.of(written.newest()));
      if (keepsNotes) {
        written.tell(noted::add);
      }
      Ranges heldThen = held;
      Map<String, String> filesThen = Map.copyOf(segments.files());
      moment.run();
      machine.process().kill();
      if (!segments.files().keySet().equals(filesThen.keySet())) {
        throw new IllegalStateException("a new segment would have left a sign of its own");
      }
      var saved = new Writers();
      saved.recall(Ranges.union(noted), held);
      saved.heard().addAll(written.heard());
      saved.unfinished().addAll(written.unfinished());
      if (!keepsNotes) {
        saved.mayHaveGoneBack();
      }
      written = saved;
      held = heldThen;
      disk.values().removeIf(record -> !held.contains(record));
      segments.files().putAll(filesThen);
      start();
    }

    void wipe() {
      disk.clear();
      segments.files().clear();
      held = Ranges.NONE;
    }

    @Override
    public CompletableFuture<Void> keep(Batch batch, boolean vital) {
      plainBatches++;
      return sync(vital, () -> Optional.of(batch.records()));
    }

    @Override
    public CompletableFuture<Void> append(Piece piece, boolean vital) {
      return sync(vital, () -> segments.append(piece));
    }

    private CompletableFuture<Void> sync(boolean vital, Supplier<Optional<List<Stored>>> write) {
      if (roomBytes <= 0 && !vital) {
        return failedFuture(new IOException("the disk is full"));
      }
      var synced = new CompletableFuture<Void>();
      Runnable sync =
          () ->
              write
                  .get()
                  .ifPresentOrElse(
                      records -> {
                        records.forEach(record -> disk.put(record.place(), record));
                        held = held.plus(Extent.of(records).ranges());
                        synced.complete(null);
                      },
                      () -> synced.completeExceptionally(new IOException("a gap")));
      machine.process().schedule(syncMs, sync);
      return synced;
    }

    @Override
    public Packer pack(String segment) {
      return SimulatedSegments.packer(segment);
    }

    @Override
    public List<Tail> tails() {
      return segments.tails();
    }

    @Override
    public CompletableFuture<Optional<Parcel>> parcel(Ranges wanted, Ranges owed) {
      return completedFuture(segments.parcel(wanted));
    }

    @Override
    public CompletableFuture<Optional<Piece>> after(Tail tail) {
      return completedFuture(segments.after(tail));
    }

    @Override
    public CompletableFuture<Stock> stock() {
      stocksTaken++;
      if (forgetful) {
        wipe();
      }
      return whenReadable(new Stock(hasUnnumbered ? Ranges.NONE : held, roomBytes, 1000, false));
    }

    @Override
    public boolean hasUnnumbered() {
      return hasUnnumbered;
    }

    @Override
    public boolean hasUnreadableFiles() {
      return hasUnreadableFiles;
    }

    private <T> CompletableFuture<T> whenReadable(T answer) {
      if (readsHang) {
        return new CompletableFuture<>();
      }
      return loading ? failedFuture(new IOException("not read yet")) : completedFuture(answer);
    }

    @Override
    public CompletableFuture<Batch> read(Ranges wanted) {
      return whenReadable(
          Batch.of(disk.values().stream().filter(wanted::contains).limit(readLimit).toList()));
    }

    @Override
    public CompletableFuture<Found> search(Search search) {
      var results = new Results(search.limit());
      disk.values().stream().filter(search::matches).forEach(results::add);
      return whenReadable(results.page());
    }

    /** Whoever is dead, or in another region, is silent. */
    @Override
    public CompletableFuture<byte[]> call(String to, Lane lane, byte[] request, long timeoutMs) {
      var reply = new CompletableFuture<byte[]>();
      SimulatedProcess caller = machine.process();
      caller.schedule(timeoutMs, () -> reply.completeExceptionally(new LinkException("timed out")));
      reply.thenAccept(bytes -> tap.accept(request, bytes));
      Host callee = cutOffFrom.contains(to) ? null : hosts.get(to);
      callsTo.merge(to, 1, Integer::sum);
      if (refusesAtOnce && (callee == null || callee.machine.process().isDead())) {
        caller.schedule(1, () -> reply.completeExceptionally(new LinkException("refused")));
      } else if (callee != null) {
        Runnable answer =
            () ->
                callee
                    .service
                    .handle(machine.identity(), request)
                    .whenComplete(
                        (bytes, failure) ->
                            caller.schedule(replyMs, () -> complete(reply, bytes, failure)));
        callee.machine.process().schedule(scheduler.between(1, 4), answer);
      }
      return reply;
    }

    private static void complete(CompletableFuture<byte[]> reply, byte[] bytes, Throwable failure) {
      if (failure == null) {
        reply.complete(bytes);
      } else {
        reply.completeExceptionally(new LinkException(failure.toString()));
      }
    }
  }
}
