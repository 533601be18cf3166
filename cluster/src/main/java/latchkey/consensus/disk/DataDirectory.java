package latchkey.consensus.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.function.UnaryOperator;
import latchkey.consensus.Position;
import latchkey.consensus.ReplicatedLog;
import latchkey.consensus.floor.Disk;
import latchkey.consensus.floor.Standing;
import latchkey.linux.DurableFile;

/** All that a member keeps on disk, locked against a second process and checked when opened. */
public final class DataDirectory implements Disk, Closeable {
  private final StandingFile standingFile;
  private final FileChannel lock;
  private final Snapshots snapshots;
  private final SegmentedLog log;
  private volatile Standing standing;

  private DataDirectory(StandingFile standingFile, FileChannel lock, long segmentBytes)
      throws IOException {
    this.standingFile = standingFile;
    this.lock = lock;
    Path directory = standingFile.directory();
    standing = Files.exists(standingFile.file()) ? standingFile.read() : Standing.EMPTY;
    if (!SegmentedLog.existsIn(directory)) {
      standing = standing.withWhole(false);
    }
    // This also syncs the names of files that a killed process had only just published.
    standingFile.write(standing);
    snapshots = new Snapshots(directory);
    log = SegmentedLog.open(directory, segmentBytes);
  }

  /** Makes the directory of a member of a new group. */
  public static void format(Path directory, String cluster, String member) throws IOException {
    var standingFile = new StandingFile(directory, cluster, member);
    if (Files.exists(standingFile.file())
        || (Files.exists(directory) && SegmentedLog.existsIn(directory))) {
      throw new IOException(directory + " already holds a member's data");
    }
    try (var _ = lock(directory)) {
      Segment.create(directory, 1).close();
      standingFile.write(Standing.FORMATTED);
    }
  }

  /** The same for a group that is restored, whose log goes on from this snapshot. */
  public static void format(
      Path directory,
      String cluster,
      String member,
      Standing standing,
      Position position,
      ReplicatedLog.Frozen state)
      throws IOException {
    format(directory, cluster, member);
    try (var data = open(directory, cluster, member, Long.MAX_VALUE)) {
      Path draft = data.snapshots.newDraft();
      data.snapshots.write(draft, position, state);
      data.snapshots.publish(draft);
      data.joinLogToSnapshot();
      data.update(_ -> standing);
    }
  }

  /** A directory that is missing or empty opens as that of a member that has lost its data. */
  public static DataDirectory open(Path directory, String cluster, String member, long segmentBytes)
      throws IOException {
    Closeable opened = null;
    try {
      var lock = lock(directory);
      opened = lock;
      var data =
          new DataDirectory(new StandingFile(directory, cluster, member), lock, segmentBytes);
      opened = data;
      data.joinLogToSnapshot();
      opened = null;
      return data;
    } finally {
      if (opened != null) {
        opened.close();
      }
    }
  }

  public SegmentedLog log() {
    return log;
  }

  public Snapshots snapshots() {
    return snapshots;
  }

  @Override
  public Standing standing() {
    return standing;
  }

  @Override
  public synchronized void update(UnaryOperator<Standing> change) {
    Standing changed = change.apply(standing);
    try {
      if (!changed.equals(standing)) {
        standingFile.write(changed);
        standing = changed;
      }
    } catch (IOException e) {
      throw failure(e);
    }
  }

  @Override
  public Position position() {
    Position end = log.end();
    Position snapshot = snapshots.position();
    return end.compareTo(snapshot) > 0 ? end : snapshot;
  }

  /** Removes entries that a leader has replaced. */
  public void truncateAfter(long index) throws IOException {
    update(old -> old.reaching(position()));
    log.truncateAfter(index);
  }

  /** Empties the log, for one that goes on from a leader's snapshot. */
  public void restartLogAt(long index) throws IOException {
    update(old -> old.reaching(position()));
    log.restartAt(index);
  }

  /** An error of this disk, in words for an operator. */
  public UncheckedIOException failure(IOException cause) {
    String message =
        cause instanceof DamagedFileException
            ? cause.getMessage()
            : "the disk of %s has failed (%s). Free some space or repair the disk, then start the member again."
                .formatted(standingFile.directory(), cause);
    return new UncheckedIOException(message, cause);
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      log.close();
    }
  }

  /** A crash can come between taking a leader's snapshot and dropping the log that it replaces. */
  private void joinLogToSnapshot() throws IOException {
    Position snapshot = snapshots.position();
    long next = snapshot.index() + 1;
    if (log.firstIndex() > next) {
      throw new DamagedFileException(
          snapshots.file(), "it is missing, or older than the log at " + log.firstIndex());
    }
    Entry covered = log.read(snapshot.index());
    if (log.firstIndex() < next && (covered == null || !covered.position().equals(snapshot))) {
      restartLogAt(next);
    }
  }

  private static FileChannel lock(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Files.createDirectories(directory);
      Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
      DurableFile.syncName(directory);
    }
    var channel = FileChannel.open(directory.resolve("lock"), CREATE, WRITE);
    try {
      if (channel.tryLock() != null) {
        return channel;
      }
    } catch (OverlappingFileLockException heldByThisProcess) {
      // Reported below, like a lock that another process holds.
    }
    channel.close();
    throw new IOException(directory + " is in use by another running member");
  }
}
