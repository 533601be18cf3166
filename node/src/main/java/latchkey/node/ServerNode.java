package latchkey.node;

import static java.util.concurrent.CompletableFuture.supplyAsync;

import io.netty.channel.EventLoop;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import latchkey.config.ProcessConfig;
import latchkey.config.SecretFile;
import latchkey.config.ServerConfig;
import latchkey.config.ServerOptions;
import latchkey.directory.DirectoryClient;
import latchkey.feed.Mirror;
import latchkey.feed.View;
import latchkey.link.Halt;
import latchkey.link.Tls;
import latchkey.link.Upkeep;
import latchkey.linux.CpuWait;
import latchkey.linux.Cpus;
import latchkey.linux.CrowdShare;
import latchkey.linux.Linux;
import latchkey.linux.Priority;
import latchkey.linux.Sodium;
import latchkey.linux.StartTurn;
import latchkey.model.Prefix;
import latchkey.model.credentials.Keyring;
import latchkey.model.layout.Layout;
import latchkey.server.Audit;
import latchkey.server.Broker;
import latchkey.server.api.ApiServer;
import latchkey.server.api.http.ServerTls;
import latchkey.server.audit.AuditWriter;
import latchkey.server.device.DevicePorts;
import latchkey.server.device.WarmUp;
import latchkey.server.disconnect.Disconnector;
import latchkey.server.metrics.BrokerMetrics;
import latchkey.server.metrics.CountingAudit;
import latchkey.server.metrics.MemberMetrics;
import latchkey.server.metrics.RequestMetrics;
import latchkey.server.metrics.UpkeepMetrics;
import latchkey.server.oidc.OidcOptions;
import latchkey.server.oidc.OidcProvider;
import latchkey.server.signin.Hashing;
import latchkey.server.signin.IdentityProvider;
import latchkey.server.snapshot.Folder;
import latchkey.server.snapshot.Neighbours;
import latchkey.server.snapshot.Rewrites;
import latchkey.server.snapshot.Seal;
import latchkey.server.snapshot.Snapshots;
import latchkey.tacacs.Threads;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Runs a server. */
public final class ServerNode {
  private static final int CPUS = Runtime.getRuntime().availableProcessors();

  private static final Duration SNAPSHOT_PATIENCE = Duration.ofSeconds(10);

  private static final long STALL_MS = 1000;

  /** A crowd then leaves its disk to the members for most of the time. */
  private static final long BETWEEN_BASES_MS = 1000;

  private static final long TRIM_PERIOD_MS = 10_000;

  /** They take half a megabyte of the kernel's. */
  private static final int RESERVED_DESCRIPTORS = 65_536;

  /** Set by the JVM flags for servers that have less than a core each. */
  private static final boolean CROWDED = Boolean.getBoolean("latchkey.crowded");

  /** Turned off by the JVM flags for processes that end soon. */
  private static final boolean WARMS_UP = !Boolean.getBoolean("latchkey.start_cold");

  private final ServerConfig config;
  private final Node node;
  private final Keyring keyring;
  private final PrometheusRegistry metrics = new PrometheusRegistry();
  private final Snapshots snapshots;
  private final Optional<IdentityProvider> provider;
  private volatile boolean portsOpen;

  /** What the snapshots prove. They are read while the rest of the server is put together. */
  private final CompletableFuture<View> restored;

  private ServerNode(ServerConfig config, Path configFile) throws IOException {
    this.config = config;
    provider = providerIn(config.options());
    ProcessConfig process = config.process();
    keyring =
        process
            .keys()
            .keyring()
            .with(Sodium::openAesGcm, Sodium::sealAesGcm)
            .drawingNoncesFrom(new SecureRandom());
    var seal = new Seal(keyring, process.cluster(), process.identity().region());
    snapshots = new Snapshots(new Folder(config.snapshotDir()), seal, metrics);
    if (CROWDED) {
      snapshots.borrowFrom(new Neighbours(config.snapshotDir(), process.identity().id()));
    }
    snapshots.onLoss(Halt::because);
    restored = supplyAsync(snapshots::restore, Thread.ofPlatform().daemon().name("restore")::start);
    node = Node.forProcess(process, configFile);
    node.credentials.rememberIn(snapshots.checkedChains());
  }

  /** It does as little as it can before its turn, and so has no static logger. */
  public static void run(Path configFile) throws IOException, InterruptedException {
    CrowdShare share = CROWDED ? CrowdShare.ofThisProcess() : null;
    try (var turn = StartTurn.await()) {
      Tls.preload();
      new ServerNode(ServerConfig.read(configFile), configFile).run(share, turn);
    }
  }

  private void run(@Nullable CrowdShare share, StartTurn turn)
      throws IOException, InterruptedException {
    node.loop.execute(this::dialWitness);
    showLifeWhileHeld(turn);
    Thread.ofPlatform().daemon().start(() -> Linux.reserveDescriptors(RESERVED_DESCRIPTORS));
    if (share != null) {
      node.loop.every(CrowdShare.PERIOD_MS, () -> share.tick(node.loop.monotonicMs()));
    }
    Priority.lowerOptimizingCompiler();
    var log = new ServerAudit(node, config.options(), metrics);
    if (CROWDED) {
      log.spreadOverMembers();
    }
    var audit = new CountingAudit(log.writer, metrics);
    // Leases and commands may wait for this thread, so it must not have a lower priority than they.
    Executor builder =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("views").factory());
    Broker broker =
        Broker.start(
            node.around,
            keyring,
            audit,
            restoreMirror(),
            builder,
            snapshots.finds(),
            hashing(),
            () -> portsOpen);
    if (CROWDED) {
      broker.joinACrowd();
      node.link.dialSparingly();
    } else {
      node.loop.execute(Priority::runBriefly);
      broker.mints().ways().allowShortcuts(thread -> node.surroundingsOn((EventLoop) thread));
    }
    log.start(broker::view, broker::timeMs);
    var apiTls = new ServerTls(node.config.keys().api());
    node.files.add(
        "API certificate",
        node.config.keys().apiFiles(),
        () -> apiTls.renew(node.config.keys().api()));
    node.warnOf(apiTls::expiry);
    Supplier<Upkeep> upkeep =
        () ->
            node.around
                .link()
                .upkeep()
                .orElseThrow()
                .and(apiTls.expiry())
                .under(node.config.settings());
    broker.report(() -> log.note().with(upkeep.get()));
    broker.servers().follow(log.acknowledged);
    String region = node.config.identity().region();
    passOnIfStalled(turn, broker);
    var requests = new RequestMetrics(metrics);
    if (WARMS_UP) {
      warmUp(log, broker, region);
    }
    broker.whenOpen().join();
    if (share != null) {
      share.serve(broker.authorizer()::permits);
    }
    if (!WARMS_UP || CROWDED) {
      broker.connectToItsShards().join();
    }
    broker.whenStillOpen().join();
    // A closed port sends a client on to its next server at once, where a slow one would hold it.
    boolean commandsFirst = broker.whenItKnowsItsDevices().isDone();
    if (commandsFirst) {
      node.own(DevicePorts.open(devicePorts(), broker, requests));
    }
    turn.close();
    BrokerMetrics.register(metrics, broker, audit, region);
    var upkeeps = new UpkeepMetrics(metrics, node.id(), upkeep);
    MemberMetrics.register(metrics, broker, log.inquiry, upkeeps, node.loop, region);
    new OverrideReader(node, broker, log.search).start();
    node.own(
        ApiServer.start(
            node.resolve(config.api()),
            apiTls,
            broker,
            log.search,
            provider,
            node.config.cluster(),
            node.id(),
            metrics,
            requests));
    Thread.ofPlatform().daemon().name("old-files").start(() -> readOldFiles(log));
    if (!commandsFirst) {
      broker.whenItKnowsItsDevices().join();
      node.own(DevicePorts.open(devicePorts(), broker, requests));
    }
    portsOpen = true;
    noteStart(audit);
    if (CROWDED) {
      Priority.lowerCompilersAndHandshakes();
      if (node.sharesItsMachineWithAMember()) {
        Cpus.leaveAQuarter();
      }
      node.loop.every(
          TRIM_PERIOD_MS, new HeapTrim(Runtime.getRuntime()::totalMemory, System::gc)::check);
    }
    node.own(
        Disconnector.start(
            broker, log.search, node.id(), region, node.resolve(config.radius()).getAddress()));
    node.runUntilStopped(
        "API " + config.api() + ", TACACS+ " + config.tacacs() + ", RADIUS " + config.radius());
  }

  /** No answer waits for these, so in a crowd they come after the other servers' starts. */
  private void readOldFiles(ServerAudit log) {
    try {
      if (CROWDED) {
        StartTurn.awaitALull();
      }
      log.readOldFiles();
      snapshots.readTheRest();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** A raised ceiling takes a restart of each server that is to serve by it, so this shows one. */
  private void noteStart(Audit audit) {
    audit.note(
        "start",
        node.config.settings().lifetimes().entrySet().stream()
            .flatMap(it -> Stream.of(it.getKey(), it.getValue()))
            .toArray(String[]::new));
  }

  private void showLifeWhileHeld(StartTurn turn) {
    node.loop.schedule(
        StartTurn.LIFE_PERIOD_MS,
        () -> {
          if (turn.isHeld()) {
            turn.showLife();
            showLifeWhileHeld(turn);
          }
        });
  }

  private static Optional<IdentityProvider> providerIn(ServerOptions options) throws IOException {
    OidcOptions oidc = options.oidc().orElse(null);
    if (oidc == null) {
      return Optional.empty();
    }
    Path file = oidc.clientSecretFile().orElse(null);
    Optional<String> secret = file == null ? Optional.empty() : Optional.of(SecretFile.read(file));
    return Optional.of(
        OidcProvider.of(oidc, secret, Thread.ofPlatform().daemon().name("oidc")::start));
  }

  /** A server that waits for its witness needs no CPU. */
  private static void passOnIfStalled(StartTurn turn, Broker broker) {
    var _ =
        broker
            .whenOpenOrStalledFor(STALL_MS)
            .thenRun(
                () -> {
                  if (!broker.whenOpen().isDone()) {
                    turn.close();
                  }
                });
  }

  /** A process's first handshakes are slow, and need not wait for the snapshots. */
  private void dialWitness() {
    Layout layout = node.around.layout();
    var client = new DirectoryClient(node.around);
    layout.members(layout.witnessOf(node.config.identity().region())).forEach(client::describe);
  }

  /** A server that cannot finish this still serves, if slowly at first. */
  private void warmUp(ServerAudit audit, Broker broker, String region) {
    try (AuditWriter log = audit.discarding(node.id())) {
      WarmUp.run(
          broker.auditedTo(new CountingAudit(log, new PrometheusRegistry())),
          region,
          CROWDED ? WarmUp.Extent.BRIEF : WarmUp.Extent.FULL);
    } catch (IOException e) {
      LoggerFactory.getLogger(ServerNode.class).info("The warm-up ended early: {}", e.getMessage());
    }
  }

  /** The snapshots may be old, so the broker serves this only under a lease (P9). */
  private Mirror restoreMirror() throws InterruptedException {
    var mirror = Mirror.ofServer();
    mirror.jumpTo(snapshots.await(restored, SNAPSHOT_PATIENCE));
    Executor writer =
        Executors.newSingleThreadExecutor(
            Priority.lowered(Thread.ofPlatform().daemon().name("snapshots").factory()));
    var rewrites = Rewrites.spreadBy(node.around.random(), new CpuWait()::isShort);
    snapshots.follow(
        mirror,
        node.loop,
        node.config.settings().snapshotInterval(),
        writer,
        CROWDED
            ? rewrites.inTurnsAt(this::turnAtTheDisk, node.around.random().nextDouble())
            : rewrites);
    return mirror;
  }

  private @Nullable Runnable turnAtTheDisk() {
    return StartTurn.ifFree("base")
        .<Runnable>map(turn -> () -> node.loop.schedule(BETWEEN_BASES_MS, turn::close))
        .orElse(null);
  }

  /**
   * The threads yield the CPU, so that a crowd signing in leaves it to devices. A crowded server
   * counts one CPU as its own, but may hash on any that are idle.
   */
  private static Hashing hashing() {
    Executor pool =
        Executors.newFixedThreadPool(
            Math.clamp((CROWDED ? Cpus.allowed().length : CPUS) / 2, 2, 4),
            Priority.lowered(Thread.ofPlatform().daemon().name("passwords-", 0).factory()));
    Executor wide =
        Executors.newFixedThreadPool(
            8, Priority.lowered(Thread.ofPlatform().daemon().name("passwords-", 10).factory()));
    Executor plain =
        Executors.newFixedThreadPool(
            4, Thread.ofPlatform().daemon().name("passwords-", 20).factory());
    return new Hashing(
        work ->
            (new java.io.File("/tmp/hash-wide").exists()
                    ? wide
                    : new java.io.File("/tmp/hash-plain").exists() ? plain : pool)
                .execute(work),
        Sodium::argon2id);
  }

  private DevicePorts.Options devicePorts() {
    ServerOptions options = config.options();
    Predicate<InetAddress> isBalancer =
        sender ->
            !options.proxySenders().isEmpty()
                && options.proxySenders().stream()
                    .anyMatch(listed -> listed.contains(Prefix.of(sender)));
    return new DevicePorts.Options(
        node.resolve(config.tacacs()),
        node.resolve(config.radius()),
        config.radiusAccounting().map(node::resolve).orElse(null),
        isBalancer,
        options.threads() > 0 ? Threads.exactly(options.threads()) : Threads.forCpus(CPUS));
  }
}
