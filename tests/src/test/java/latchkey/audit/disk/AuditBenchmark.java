package latchkey.audit.disk;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import latchkey.audit.Channel;
import latchkey.audit.Copies;
import latchkey.audit.Health;
import latchkey.audit.HolderService;
import latchkey.audit.VariedRecords;
import latchkey.audit.VariedRecords.Event;
import latchkey.audit.proof.Signer;
import latchkey.link.Authority;
import latchkey.link.Credentials;
import latchkey.link.Identity;
import latchkey.link.LinkListener;
import latchkey.link.NettyLoop;
import latchkey.link.TlsLink;
import latchkey.model.Settings;
import latchkey.model.layout.Layout;
import latchkey.server.Recorder;
import latchkey.server.audit.AuditWriter;
import latchkey.server.audit.Platforms;
import latchkey.server.audit.Remasking;
import org.jspecify.annotations.Nullable;

/**
 * Times the audit log alone: servers and three members in one JVM, with real files and TLS. It
 * writes {@link VariedRecords}, on a schedule that no answer moves.
 *
 * <p>Arguments: an empty folder, records a second, the feature level, and the number of servers.
 */
public final class AuditBenchmark {
  private static final int WARM_UP_S = 10;
  private static final int MEASURED_S = 10;
  private static final int DISTINCT_RECORDS = 200_000;
  private static final long TICK_NS = 50_000;
  private static final long FILE_BYTES = 128 << 20;
  private static final Layout LAYOUT =
      new Layout(Stream.of("west", "central", "east").map(it -> new Layout.Region(it, 1)).toList());

  /** Only a member has notes. */
  private record Keeping(@Nullable WritersFiles notes) implements Retention {
    @Override
    public boolean hasSegments() {
      return true;
    }

    @Override
    public boolean hasJournal() {
      return notes != null;
    }

    @Override
    public boolean packs() {
      return true;
    }

    @Override
    public boolean rests() {
      return notes == null;
    }

    @Override
    public void prepare() throws IOException {
      if (notes != null) {
        notes.save();
      }
    }
  }

  private final Authority authority = Authority.create("benchmark");
  private final Map<String, InetSocketAddress> addresses = new HashMap<>();
  private final Path dir;
  private final int level;

  private AuditBenchmark(Path dir, int level) {
    this.dir = dir;
    this.level = level;
  }

  public static void main(String[] args) throws Exception {
    var varied = new VariedRecords(1, 3000, VariedRecords.START_MS);
    List<Event> events = Stream.generate(varied::next).limit(DISTINCT_RECORDS).toList();
    var benchmark = new AuditBenchmark(Path.of(args[0]), Integer.parseInt(args[2]));
    List<AuditWriter> writers = benchmark.startRegion(Integer.parseInt(args[3]));
    int rate = Integer.parseInt(args[1]);
    load(writers, events, rate, WARM_UP_S);
    Map<String, Double> before = cpuSeconds();
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    long allocated = threads.getTotalThreadAllocatedBytes();
    int[] waitsUs = load(writers, events, rate, MEASURED_S);
    allocated = threads.getTotalThreadAllocatedBytes() - allocated;
    var cores = new TreeMap<String, Double>();
    cpuSeconds()
        .forEach((name, s) -> cores.put(name, (s - before.getOrDefault(name, 0.0)) / MEASURED_S));
    cores.forEach((name, share) -> System.out.printf("%s %.2f  ", name, share));
    System.out.printf(
        "%n%.2f cores, p50 %.2f ms, p99 %.2f ms, %d bytes allocated for a record%n",
        cores.values().stream().mapToDouble(it -> it).sum(),
        waitsUs[waitsUs.length / 2] / 1e3,
        waitsUs[waitsUs.length / 100 * 99] / 1e3,
        allocated / waitsUs.length);
    System.exit(0);
  }

  private List<AuditWriter> startRegion(int servers) throws IOException {
    var members = new LinkedHashMap<Identity, LinkListener>();
    for (String id : LAYOUT.members(LAYOUT.witnessOf("west"))) {
      var member = new Identity(id, Identity.Kind.STORE, "west");
      var listener = new LinkListener(credentials(member), () -> level);
      addresses.put(id, listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)));
      members.put(member, listener);
    }
    for (var member : members.entrySet()) {
      Shelf shelf = shelf(member.getKey());
      Channel watching = channel(member.getKey(), "audit-member-watch");
      Copies copies = copies(member.getKey(), watching, shelf);
      boolean leads = member.getKey().equals(members.lastEntry().getKey());
      var notes =
          new WritersFiles(
              dir.resolve(member.getKey().id()),
              dir.resolve(member.getKey().id()),
              copies.writers());
      copies.writers().tell(notes::note);
      shelf.start(new Keeping(notes));
      var service = new HolderService("west", shelf, copies, () -> leads, 1);
      var syncing = new NettyLoop("audit-records");
      shelf.syncSegmentsOn(syncing);
      member.getValue().serveRecords(syncing, service);
      member.getValue().serveAudit(new NettyLoop("audit-member"), service);
    }
    var writers = new ArrayList<AuditWriter>();
    for (int number = 0; number < servers; number++) {
      writers.add(startServer("west-server-" + number, servers > 1));
    }
    return writers;
  }

  private AuditWriter startServer(String id, boolean crowded) throws IOException {
    var server = new Identity(id, Identity.Kind.SERVER, "west");
    Channel keeping = channel(server, "audit-copies");
    Shelf shelf = shelf(server);
    shelf.start(new Keeping(null));
    Copies copies = copies(server, keeping, shelf);
    if (crowded) {
      copies.spreadOverMembers();
    }
    var writer =
        new AuditWriter(
            server.id(), Platforms.NONE, keeping.loop(), copies::keep, () -> Health.Room.OK, null);
    writer.signWith(
        new Signer(
            credentials(server)::own, () -> level, Optional.empty(), ForkJoinPool.commonPool()));
    return writer;
  }

  private Copies copies(Identity self, Channel keeping, Shelf shelf) throws IOException {
    boolean member = self.kind() == Identity.Kind.STORE;
    Channel watching = member ? keeping : channel(self, "audit-watch");
    var copies =
        new Copies(
            self,
            self.id(),
            () -> LAYOUT,
            Settings.parse(Map.of()),
            System::currentTimeMillis,
            keeping,
            watching,
            shelf,
            member);
    copies.start();
    return copies;
  }

  private Shelf shelf(Identity self) {
    var shelf = new Shelf(dir.resolve(self.id()), FILE_BYTES, Space.sampled());
    if (self.kind() == Identity.Kind.STORE) {
      shelf.siftWith(Remasking.OF_COMMANDS);
    }
    return shelf;
  }

  private Channel channel(Identity self, String name) throws IOException {
    var loop = new NettyLoop(name);
    return new Channel(loop, new TlsLink(loop, credentials(self), addresses), () -> level);
  }

  private Credentials credentials(Identity self) throws IOException {
    return new Credentials(List.of(authority.certificate()), authority.issue(self));
  }

  /** The waits, in order of size. */
  private static int[] load(List<AuditWriter> writers, List<Event> events, int rate, int seconds) {
    var waitsUs = new AtomicIntegerArray(rate * seconds);
    var random = new Random(1);
    List<Recorder> recorders = writers.stream().map(it -> it.recorder(Runnable::run)).toList();
    long appendingNs = 0;
    long startNs = System.nanoTime();
    Recorder.Waiter waiter =
        (number, kept) -> {
          long waitedNs = System.nanoTime() - startNs - number * 1_000_000_000L / rate;
          waitsUs.set((int) number, kept ? (int) (waitedNs / 1000) : Integer.MAX_VALUE);
        };
    for (int i = 0; i < waitsUs.length(); i++) {
      long dueNs = startNs + i * 1_000_000_000L / rate;
      while (System.nanoTime() < dueNs) {
        LockSupport.parkNanos(TICK_NS);
      }
      Event event = events.get(i % events.size());
      waitsUs.set(i, Integer.MAX_VALUE);
      long beganNs = System.nanoTime();
      Recorder recorder = recorders.get(random.nextInt(recorders.size()));
      recorder.begin(event.name());
      for (int at = 1; at < event.fields().length; at += 2) {
        recorder.field(event.fields()[at - 1], event.fields()[at]);
      }
      recorder.end(waiter, i);
      appendingNs += System.nanoTime() - beganNs;
    }
    System.out.printf("%.2f us to append  ", appendingNs / 1e3 / waitsUs.length());
    writers.stream().map(it -> it.record("account")).toList().forEach(CompletableFuture::join);
    return IntStream.range(0, waitsUs.length()).map(waitsUs::get).sorted().toArray();
  }

  private static Map<String, Double> cpuSeconds() {
    var threads = ManagementFactory.getThreadMXBean();
    var seconds = new HashMap<String, Double>();
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (thread.getName().startsWith("audit")) {
        String family = thread.getName().replaceAll("-[0-9]+", "");
        seconds.merge(family, threads.getThreadCpuTime(thread.threadId()) / 1e9, Double::sum);
      }
    }
    return seconds;
  }
}
