package latchkey.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.BiFunction;
import latchkey.config.DirectoryConfig;
import latchkey.config.Endpoint;
import latchkey.config.Init;
import latchkey.config.SecretFile;
import latchkey.config.StoreConfig;
import latchkey.consensus.PromiseRecord;
import latchkey.consensus.ReplicatedLog;
import latchkey.consensus.disk.MemoryRecord;
import latchkey.consensus.raft.MemberOptions;
import latchkey.consensus.raft.RaftLog;
import latchkey.consensus.raft.Timing;
import latchkey.directory.DirectoryMember;
import latchkey.link.LinkListener;
import latchkey.link.Service;
import latchkey.linux.Priority;
import latchkey.model.credentials.JobKey;
import latchkey.model.estate.Account;
import latchkey.model.estate.Principal;
import latchkey.store.StoreClient;
import latchkey.store.StoreMember;
import latchkey.store.witness.PromiseInWitness;
import latchkey.wire.Level;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a directory or store member. Given a reason, the member may start without a floor. */
public final class MemberNode {
  private static final Logger LOG = LoggerFactory.getLogger(MemberNode.class);
  private static final long WAIT_REPORT_MS = 15_000;

  private static final long VOUCHING_PERIOD_MS = 500;

  private MemberNode() {}

  public static void runDirectory(Path configFile, @Nullable String overrideReason)
      throws IOException, InterruptedException {
    DirectoryConfig config = DirectoryConfig.read(configFile);
    var node = Node.forProcess(config.process(), configFile);
    List<String> members = node.config.layout().directoryMembers();
    var admin = new Principal(Init.FIRST_ADMIN, Principal.Kind.JOB, List.of(), true);
    var account = new Account(admin, Optional.empty(), List.of(config.firstAdminKey()));
    run(
        node,
        config.listen(),
        new MemberOptions(
            node.config.cluster(), members, config.dataDir(), Timing.WAN, overrideReason),
        new PromiseInWitness(node.around),
        null,
        (log, audit) -> {
          recordRestore(config.dataDir(), audit);
          return DirectoryMember.start(
              node.around,
              log,
              account,
              Level.NEWEST,
              (witness, lines) -> recordLate(witness, lines, audit),
              key ->
                  CompletableFuture.supplyAsync(
                      () -> keepKey(key, config.dataDir()), Thread::startVirtualThread),
              StoreClient.postOf(node.around));
        });
  }

  private static String keepKey(JobKey key, Path dataDir) {
    Path file = dataDir.resolve(key.subject().principal() + ".key").toAbsolutePath();
    try {
      SecretFile.write(file, key.text() + "\n");
      return file.toString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A restore runs elsewhere, and leaves its record for each member to keep at its first start. */
  private static void recordRestore(Path dataDir, MemberAudit audit) {
    Path note = dataDir.resolve(Restoring.NOTE_FILE);
    try {
      if (Files.exists(note)) {
        List<String> lines = Files.readAllLines(note);
        audit.record("restore", lines.getFirst(), lines.getLast());
        Files.delete(note);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** They are in force already, so a log that cannot keep them must not stop the member. */
  private static void recordLate(String witness, List<String> lines, MemberAudit audit) {
    LOG.warn(
        "After a restore or an override, {} has {} things to report. See: latchkey audit --event restore",
        witness,
        lines.size());
    Thread.ofPlatform()
        .daemon()
        .name("audit-restore")
        .uncaughtExceptionHandler((_, failure) -> LOG.warn("They were not audited", failure))
        .start(() -> audit.record("restore", witness, lines));
  }

  public static void runStore(Path configFile, @Nullable String overrideReason)
      throws IOException, InterruptedException {
    StoreConfig config = StoreConfig.read(configFile);
    RunFolder.prepare(config.runDir());
    var node = Node.forProcess(config.process(), configFile);
    List<String> members = node.config.layout().members(config.shard());
    run(
        node,
        config.listen(),
        new MemberOptions(
            node.config.cluster(), members, config.dataDir(), Timing.REGION, overrideReason),
        new MemoryRecord(config.runDir(), node.config.cluster(), node.id()),
        config.runDir(),
        (log, audit) ->
            StoreMember.start(
                node.around,
                config.shard(),
                log,
                Executors.newSingleThreadExecutor(
                    Thread.ofPlatform().daemon().name("views").factory()),
                Executors.newSingleThreadExecutor(
                    Thread.ofPlatform().daemon().name("patches").factory()),
                Runtime.getRuntime().maxMemory(),
                new ServersFile(
                    node.config.auditDir().resolve(".servers"), audit::expectOldFilesOf)));
  }

  private static void run(
      Node node,
      Endpoint listen,
      MemberOptions options,
      PromiseRecord record,
      @Nullable Path storesRunDir,
      BiFunction<ReplicatedLog, MemberAudit, Service> logic)
      throws IOException, InterruptedException {
    // A new leader runs much code for the first time, and on a full machine needs its whole share.
    Priority.lowerOptimizingCompiler();
    var audit = new MemberAudit(node);
    // The listener outlasts the log, which needs it to hand over a leadership.
    LinkListener listener =
        node.own(new LinkListener(node.credentials, node.around.level()::known));
    RaftLog log =
        node.own(
            RaftLog.open(
                options,
                node.loop,
                node.credentials,
                node.book,
                node.addresses,
                listener,
                record,
                what -> audit.record("floor_override", System.getProperty("user.name"), what)));
    listenForVouching(node, log, new Vouching(options.dataDirectory()), audit);
    audit.followTime(log::nowMs);
    if (storesRunDir != null) {
      audit.holdCopies(listener, storesRunDir, () -> node.id().equals(log.leader()));
      listener.carry(node.book, node::addressOf);
    }
    listener.bind(node.resolve(listen));
    listener.serve(node.loop, logic.apply(log, audit));
    node.loop.every(WAIT_REPORT_MS, () -> reportWait(node, log));
    node.runUntilStopped("link " + listen);
  }

  private static void listenForVouching(
      Node node, RaftLog log, Vouching vouching, MemberAudit audit) throws IOException {
    vouching.clear();
    node.loop.every(
        VOUCHING_PERIOD_MS,
        () -> {
          if (log.waitingFor() != null) {
            vouching.look(
                (operator, reason) ->
                    log.vouchForDisk(
                        what -> audit.record("vouch", operator, what + ": " + reason)));
          }
        });
  }

  /** A region whose members wait may be unable to sign in whoever would ask for its status. */
  private static void reportWait(Node node, RaftLog log) {
    String obstacle = log.waitingFor();
    if (obstacle != null) {
      LOG.warn("{} waits for {}", node.id(), obstacle);
    }
  }
}
