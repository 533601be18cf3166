package latchkey.node;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import latchkey.audit.Channel;
import latchkey.audit.ClusterSearch;
import latchkey.config.ClusterFolder;
import latchkey.config.ProcessConfig;
import latchkey.config.SecretFile;
import latchkey.config.ServerConfig;
import latchkey.consensus.Surroundings;
import latchkey.consensus.disk.DataDirectory;
import latchkey.directory.LockOrigins;
import latchkey.directory.NoticedDenials;
import latchkey.directory.RestoredLog;
import latchkey.feed.Backup;
import latchkey.feed.Eras;
import latchkey.feed.Knowledge;
import latchkey.feed.LoosePages;
import latchkey.feed.Mirror;
import latchkey.feed.Page;
import latchkey.feed.ServiceRules;
import latchkey.feed.View;
import latchkey.linux.DurableFile;
import latchkey.model.Refused;
import latchkey.model.credentials.Keyring;
import latchkey.model.estate.Resealing;
import latchkey.model.layout.Layout;
import latchkey.model.marks.LocalLocks;
import latchkey.model.marks.Subject;
import latchkey.restore.AuditSources;
import latchkey.restore.Basis;
import latchkey.restore.LaterRecords;
import latchkey.restore.Rebuilt;
import latchkey.restore.Replay;
import latchkey.restore.Survivors;
import latchkey.server.api.RecordedEdits;
import latchkey.server.snapshot.Folder;
import latchkey.server.snapshot.Seal;
import latchkey.server.snapshot.Union;
import latchkey.wire.Feature;
import latchkey.wire.MalformedException;

/**
 * One run of {@code latchkey restore}. It speaks as a server, since only servers have the keyring,
 * and it only reads from the cluster.
 */
public final class Restoring implements AutoCloseable {
  /** What one source holds. The index is 0 if it gave nothing. */
  public record Source(String name, long index) {}

  /**
   * What was found.
   *
   * @param index the restore has every change of the lost directory up to this one
   * @param replayed how many later changes the audit log told of
   * @param completeUntil changes that were saved after this may be missing
   * @param hadEarlierLoss an earlier restore or override may have lost changes from before that
   * @param notes what an operator must see to
   */
  public record Findings(
      List<Source> sources,
      long index,
      int replayed,
      Instant completeUntil,
      boolean hadEarlierLoss,
      List<String> notes) {}

  /** In a restored member's data directory, until the member has put it in the audit log. */
  static final String NOTE_FILE = "restored";

  /** Covers a long change, whose records are written first, and clocks that disagree. */
  static final Duration AUDIT_MARGIN = Duration.ofHours(1);

  private static final int STAND_IN_SECRET_BYTES = 32;

  private final ServerConfig server;
  private final ProcessConfig config;
  private final Keyring keyring;
  private final Node node;
  private final Surroundings around;
  private final Mirror mirror = new Mirror();
  private final LockOrigins origins = new LockOrigins();
  private final List<Source> sources = new ArrayList<>();
  private final List<String> notes = new ArrayList<>();
  private final Map<String, View> views = new LinkedHashMap<>();
  private final List<Page> finds = new ArrayList<>();
  private View backupView = View.EMPTY;
  private long backupTimeMs;
  private long completeUntilMs;
  private long newestIndex;

  public Restoring(Path serverConfig) throws IOException {
    server = ServerConfig.read(serverConfig);
    config = server.process();
    keyring = config.keys().keyring();
    node = Node.forCommand(config);
    around = node.around;
    around.level().follow(mirror::level);
    around.layouts().follow(() -> mirror.view().growths());
  }

  public void takeBackup(Path file) throws IOException {
    try (InputStream in = new BufferedInputStream(Files.newInputStream(file))) {
      Backup.Contents backup;
      try {
        backup = Backup.open(in, config.cluster(), keyring);
      } catch (IOException | MalformedException e) {
        throw new IOException(file + " cannot be restored: " + e.getMessage(), e);
      }
      take("backup " + file, backup.view());
      backup.ahead().forEach(mirror::accept);
      backupView = backup.view();
      backupTimeMs = backup.heading().timeMs();
      completeUntilMs = backupTimeMs;
    }
  }

  /** Throws unless the keyring opens every secret of the backup, and of the result. */
  public void requireSecretsOpen() {
    droppedKeyIn(backupView)
        .map(why -> "the backup would not serve: " + why)
        .or(() -> droppedKeyIn(mirror.view()).map(why -> "the result would not serve: " + why))
        .ifPresent(
            why -> {
              throw new IllegalStateException(why);
            });
  }

  /** Throws if a directory member still has its data, which is newer than any other. */
  public void requireDirectoryLost() {
    Map<String, Long> live = node.loop.call(new Survivors(around)::directoryMembers).join();
    if (!live.isEmpty()) {
      throw new IllegalStateException(
          "the directory is not lost: its data is still on %s. If the other members' disks are gone, use the override (see 'Lost disks' in the runbook). If an override has left no admin, stop all three members and restore again"
              .formatted(String.join(", ", live.keySet())));
    }
  }

  /** Adds all that is later: this server's snapshots, the witnesses, the audit log, and these. */
  public Findings gather(List<Path> snapshotFolders, List<Path> auditFiles) throws IOException {
    if (Files.isDirectory(server.snapshotDir())) {
      takeSnapshots(server.snapshotDir());
    }
    for (Path folder : snapshotFolders) {
      takeSnapshots(folder);
    }
    boolean allAnswered = hearWitnesses();
    if (mirror.index() == 0) {
      throw new IllegalStateException("no witness or snapshot has the directory. Give a backup");
    }
    if (!LoosePages.addTo(mirror, finds)) {
      notes.add(
          "A server's folder has changes that do not follow on from the other sources. Only their marks and their removals of principals and grants are taken.");
    }
    if (!Feature.BACKUPS.isOnAt(mirror.level())) {
      throw new IllegalStateException("a restore needs a cluster at feature level 3");
    }
    droppedKeyIn(mirror.view())
        .ifPresent(why -> notes.addFirst("The result does not serve as it is: " + why + "."));
    var basis = new Basis(mirror.view());
    Knowledge known = mirror.knowledge(LocalLocks.NONE);
    views.forEach((source, view) -> addDenials(source, view, basis));
    var standIn = new byte[STAND_IN_SECRET_BYTES];
    around.random().nextBytes(standIn);
    var planner = new RecordedEdits(keyring, config.layout(), HexFormat.of().formatHex(standIn));
    var replay = new Replay(mirror, origins, planner);
    LaterRecords later = readAudit(basis, auditFiles);
    int replayed = replay.run(later);
    if (Feature.LOCAL_LOCKS.isOnAt(mirror.level())) {
      replay.saveLocalLocks(later, node.loop.call(new Survivors(around)::localLocks).join());
    }
    newestIndex = Math.max(later.newestIndex(), known.outlook().reach());
    notes.addAll(replay.notes());
    new NoticedDenials(known)
        .addTo(mirror, basis.index(), origins)
        .forEach(
            step -> notes.add("A region in a catch-up knew of later changes, which add: " + step));
    if (!allAnswered) {
      for (Subject password : ServiceRules.holdPasswords(mirror)) {
        notes.addFirst(
            "%s is locked, because a region that gave nothing may know that this password or one of its shells was revoked. Unlock it once every region is current, or is known to be lost."
                .formatted(password.id()));
      }
    }
    Instant until = Instant.ofEpochMilli(completeUntilMs);
    return new Findings(sources, basis.index(), replayed, until, Eras.of(basis.index()) > 0, notes);
  }

  /** Throws unless {@link #write} would replace nothing. */
  public static void requireNew(ClusterFolder out) throws IOException {
    if (Files.exists(out.dir())) {
      throw new FileAlreadyExistsException(out.dir().toString());
    }
  }

  /** Writes each member's data directory and a new admin's key, and returns that admin's name. */
  public String write(Findings found, ClusterFolder out, String operator) throws IOException {
    requireNew(out);
    Rebuilt rebuilt =
        Rebuilt.from(mirror, origins, found.index(), newestIndex, backupTimeMs, around);
    RestoredLog log = rebuilt.log();
    String admin = rebuilt.adminKey().subject().principal();
    String note =
        "era %d begins from index %d and %d later changes, complete until %s, with the admin %s"
            .formatted(
                rebuilt.era(), found.index(), found.replayed(), found.completeUntil(), admin);
    // Under another name until it is whole, so that a failure leaves nothing that could be copied.
    Path parent = DurableFile.createFolder(out.dir().toAbsolutePath().resolve("..").normalize());
    var draft = new ClusterFolder(Files.createTempDirectory(parent, "restore.draft-"));
    SecretFile.write(draft.adminKey(), rebuilt.adminKey().text() + "\n");
    for (String member : config.layout().directoryMembers()) {
      Path data = draft.dataDir(member);
      DataDirectory.format(
          data, config.cluster(), member, log.standing(), log.position(), log.snapshot());
      DurableFile.replace(data.resolve(NOTE_FILE), operator + "\n" + note);
    }
    DurableFile.rename(draft.dir(), out.dir());
    return admin;
  }

  @Override
  public void close() {
    node.closeParts();
  }

  private void take(String source, View view) {
    sources.add(new Source(source, view.index()));
    views.put(source, view);
    if (view.index() > mirror.index()) {
      mirror.jumpTo(view);
    }
  }

  private void addDenials(String source, View view, Basis basis) {
    for (String step : basis.addDenials(view, mirror, origins)) {
      notes.add("From before an earlier restore or override, %s adds: %s".formatted(source, step));
    }
  }

  private Optional<String> droppedKeyIn(View view) {
    try {
      Resealing.of(view.estate(), keyring);
      return Optional.empty();
    } catch (Refused refused) {
      return Optional.of(
          "its secrets need a sealing key that has been dropped. %s Put that key back in the keyring"
              .formatted(refused.getMessage()));
    }
  }

  /** A snapshot opens only for the region that wrote it. */
  private void takeSnapshots(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      throw new NoSuchFileException(folder.toString());
    }
    View best = View.EMPTY;
    for (Layout.Region region : config.layout().regions()) {
      var seal = new Seal(keyring, config.cluster(), region.name());
      var union = Union.of(new Folder(folder), seal);
      finds.addAll(union.finds());
      View view = union.view();
      best = view.index() > best.index() ? view : best;
    }
    take("snapshots in " + folder, best);
  }

  /** Returns whether each gave something. */
  private boolean hearWitnesses() {
    boolean all = true;
    for (var heard : node.loop.call(() -> new Survivors(around).catchUp(mirror)).join()) {
      sources.add(new Source("witness of " + heard.region(), heard.index()));
      completeUntilMs = Math.max(completeUntilMs, heard.completeUntilMs());
      if (heard.index() == 0) {
        all = false;
        notes.add(
            "The witness of %s gave nothing. If it comes back knowing more, it adds its locks and removals. If it is lost, give its servers' folders with --snapshots and --audit."
                .formatted(heard.region()));
      }
    }
    return all;
  }

  private LaterRecords readAudit(Basis basis, List<Path> files) throws IOException {
    long sinceMs = Math.max(0, completeUntilMs - AUDIT_MARGIN.toMillis());
    var audit = new AuditSources(new LaterRecords(basis, sinceMs));
    for (Path path : files) {
      audit.read(path).forEach(file -> notes.add("Part of " + file + " could not be read."));
    }
    var channel = new Channel(node.loop, around.link(), around.level()::get);
    Set<String> unanswered = audit.search(new ClusterSearch(around.layouts(), channel)).regions();
    if (!unanswered.isEmpty()) {
      notes.add("Audit records of " + String.join(", ", unanswered) + " may be missing.");
    }
    if (basis.hasUnplacedRecords()) {
      notes.add(
          "Some audit records from before an earlier restore or override were not used, since nothing says which of them it lost. Give a backup or snapshots from before it.");
    }
    return audit.records();
  }
}
