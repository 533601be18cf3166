package latchkey.simulation.world;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import latchkey.consensus.raft.Timing;
import latchkey.feed.View;
import latchkey.model.Settings;
import latchkey.model.credentials.Totp;
import latchkey.model.estate.Device;
import latchkey.model.layout.Growths;
import latchkey.model.layout.Layout;
import latchkey.simulation.Tally;
import latchkey.simulation.log.Group;
import latchkey.simulation.machine.Network;
import latchkey.simulation.machine.Scheduler;
import latchkey.wire.Level;

/** A whole cluster of the real logic, on simulated machines. The same seed gives the same run. */
public final class World {
  /** While it is bound, it gains each world that this thread makes. */
  public static final ScopedValue<List<World>> MADE = ScopedValue.newInstance();

  private static final int SERVERS_PER_REGION = 2;
  private static final long PATIENCE_MS = 60_000;

  static {
    // Thousands of starts and damaged snapshots are the point here, and no news.
    System.setProperty("org.slf4j.simpleLogger.log.latchkey.consensus.floor", "error");
    System.setProperty("org.slf4j.simpleLogger.log.latchkey.consensus.health", "error");
    System.setProperty("org.slf4j.simpleLogger.log.latchkey.consensus.LeaderSearch", "error");
    System.setProperty("org.slf4j.simpleLogger.log.latchkey.consensus.GroupClock", "error");
    System.setProperty("org.slf4j.simpleLogger.log.latchkey.server.snapshot", "error");
    System.setProperty("org.slf4j.simpleLogger.log.latchkey.store.RestoreWatch", "error");
    System.setProperty("org.slf4j.simpleLogger.log.latchkey.runtime.HealthLog", "error");
    System.setProperty("org.slf4j.simpleLogger.log.latchkey.store.migration.HandOvers", "error");
    System.setProperty("org.slf4j.simpleLogger.log.latchkey.consensus.Detours", "error");
  }

  private final Scheduler scheduler;
  private final Settings settings;
  private final Network network;
  private final Layout layout;

  /** With the shards that may be added. Their members run from the start. */
  private final Layout largest;

  private final Tally tally;
  private final History history = new History();
  private final List<Member> directory = new ArrayList<>();
  private final List<List<Member>> shards = new ArrayList<>();
  private final List<Server> servers = new ArrayList<>();
  private int firstLevel = Level.NEWEST;
  private long populatedIndex;

  /** Nothing runs until {@link #boot}. */
  public World(Scheduler scheduler, Settings settings, Tally tally) {
    this(scheduler, settings, tally, _ -> 0);
  }

  /** {@code spares} says how many shards each region can gain. */
  public World(Scheduler scheduler, Settings settings, Tally tally, ToIntFunction<Region> spares) {
    this.scheduler = scheduler;
    this.settings = settings;
    this.tally = tally;
    network = new Network(scheduler, scheduler.between(40, 150));
    layout =
        new Layout(
            Region.ALL.stream()
                .map(region -> new Layout.Region(region.label(), scheduler.oneIn(3) ? 2 : 1))
                .toList());
    var group = new Group(network, layout.directoryMembers(), Timing.WAN, tally);
    for (Region region : Region.ALL) {
      directory.add(new Member(this, Layout.directoryMember(region.label()), region, group, null));
      for (int number = 0; number < SERVERS_PER_REGION; number++) {
        servers.add(new Server(this, region.label() + "-server-" + number, region));
      }
    }
    largest =
        new Layout(
            Region.ALL.stream()
                .map(
                    it ->
                        new Layout.Region(
                            it.label(), layout.shardsIn(it.number()) + spares.applyAsInt(it)))
                .toList());
    largest.shards().forEach(this::addShard);
    if (MADE.isBound()) {
      MADE.get().add(this);
    }
  }

  /** Serving, with the default settings and the {@link Population}. */
  public static World threeRegions(long seed) {
    return threeRegions(seed, Map.of());
  }

  public static World threeRegions(long seed, Map<String, String> settings) {
    return serving(new World(new Scheduler(seed), Settings.parse(settings), new Tally()));
  }

  /** The same, with the members of this many more shards running in the west. */
  public static World withSpareShards(long seed, int spares) {
    return serving(
        new World(
            new Scheduler(seed),
            Settings.parse(Map.of()),
            new Tally(),
            region -> region == Region.WEST ? spares : 0));
  }

  /** The same as {@link #threeRegions}, for a cluster that an earlier release founded. */
  public static World foundedAt(int level, long seed, Map<String, String> settings) {
    var world = new World(new Scheduler(seed), Settings.parse(settings), new Tally());
    world.foundAt(level);
    return serving(world);
  }

  public static World foundedAt(int level, long seed) {
    return foundedAt(level, seed, Map.of());
  }

  private static World serving(World world) {
    world.boot();
    // Long enough for the leases of the start, which looked like a cut, to have run out.
    world.runFor(Duration.ofSeconds(10));
    return world;
  }

  /** Call it before {@link #boot}, for a cluster that an earlier release founded. */
  public void foundAt(int level) {
    firstLevel = level;
  }

  public int firstLevel() {
    return firstLevel;
  }

  public void boot() {
    nodes().forEach(Node::start);
    awaitServing();
    Change population = history.edits(Population.edits());
    population.sendTo(servers.getFirst()).awaitYes();
    history.changes.clear();
    populatedIndex = population.index();
    runUntil(() -> servers.stream().allMatch(all -> all.view().index() >= population.index()));
  }

  /** Starts more servers in a region that serves, and waits until they do. */
  public void addServers(Region region, int count) {
    for (int i = 0; i < count; i++) {
      servers.add(new Server(this, region.label() + "-server-" + servers(region).size(), region));
      servers.getLast().start();
    }
    awaitServing();
  }

  public Scheduler scheduler() {
    return scheduler;
  }

  public Network network() {
    return network;
  }

  public Tally tally() {
    return tally;
  }

  public Settings settings() {
    return settings;
  }

  /** As founded. */
  public Layout layout() {
    return layout;
  }

  /** With all the growth, and the newest drains, that any server has heard of. */
  public Layout grownLayout() {
    return new Layout(
        layout.regions(),
        servers.stream()
            .map(Server::view)
            .sorted(Comparator.comparingLong(View::index).reversed())
            .map(View::growths)
            .reduce(Growths::with)
            .orElseThrow());
  }

  public int mostShardsIn(Region region) {
    return largest.shardsIn(region.number());
  }

  public List<Member> shard(Region region, int number) {
    return shard(new Layout.Shard(region.number(), number));
  }

  private List<Member> shard(Layout.Shard shard) {
    return shards.get(largest.shards().indexOf(shard));
  }

  public History history() {
    return history;
  }

  /** Through the region's first server. */
  public Client region(Region region) {
    return server(region, 0);
  }

  public Client server(Region region, int number) {
    return new Client(this, servers(region).get(number));
  }

  public List<Server> servers() {
    return servers;
  }

  public List<Server> servers(Region region) {
    return servers.stream().filter(it -> it.region() == region).toList();
  }

  /** In the order of the regions. */
  public List<Member> directory() {
    return directory;
  }

  public List<Member> witness(Region region) {
    return shard(region, 0);
  }

  public List<Member> homeOf(Device device) {
    return shard(grownLayout().homeOf(device));
  }

  public List<List<Member>> groups() {
    return Stream.concat(Stream.of(directory), shards.stream()).toList();
  }

  public List<Node> nodes() {
    return Stream.<Node>concat(groups().stream().flatMap(List::stream), servers.stream()).toList();
  }

  public List<Node> nodes(Region region) {
    return nodes().stream().filter(node -> node.region() == region).toList();
  }

  /** Waits for one, if there is none. */
  public Member leaderOf(List<Member> group) {
    runUntil(() -> group.stream().filter(Member::leads).count() == 1);
    return group.stream().filter(Member::leads).findFirst().orElseThrow();
  }

  /** A new request with the code of the present step, or of one this far from it. */
  public History.Code code(String engineer, int steps) {
    long step = Totp.stepAt(scheduler.wallMs()) + steps;
    return new History.Code(engineer, step, history.nextNumber());
  }

  public void cutOff(Region region) {
    for (Region other : region.others()) {
      network.cut(region.number(), other.number());
      network.cut(other.number(), region.number());
    }
  }

  /** Ends every cut. */
  public void heal() {
    for (Region from : Region.ALL) {
      for (Region to : from.others()) {
        while (!network.isOpen(from.number(), to.number())) {
          network.mend(from.number(), to.number());
        }
      }
    }
  }

  public void runFor(Duration duration) {
    scheduler.runFor(duration.toMillis());
  }

  /** Stops at the very step that makes it true, which must come within a minute. */
  public void runUntil(BooleanSupplier condition) {
    if (!scheduler.runUntil(condition, PATIENCE_MS)) {
      throw new AssertionError("waited a minute in vain, until " + scheduler.nowMs() + " ms");
    }
  }

  /** Until every server has the first admin, and is current or waits only for the upgrade. */
  public void awaitServing() {
    runUntil(() -> servers.stream().allMatch(it -> it.isInTouch() && it.view().index() > 0));
  }

  /** A view from before this index has no devices. */
  long populatedIndex() {
    return populatedIndex;
  }

  private void addShard(Layout.Shard shard) {
    List<String> ids = layout.members(shard);
    var group = new Group(network, ids, Timing.REGION, tally);
    Region region = Region.ALL.get(shard.region());
    shards.add(ids.stream().map(id -> new Member(this, id, region, group, shard)).toList());
  }
}
