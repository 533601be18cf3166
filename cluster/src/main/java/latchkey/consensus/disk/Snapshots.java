package latchkey.consensus.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import latchkey.consensus.Position;
import latchkey.consensus.ReplicatedLog;
import latchkey.linux.DurableFile;
import org.jspecify.annotations.Nullable;

/** A member's one snapshot, and the drafts that may replace it. */
public final class Snapshots {
  private final Path file;
  private final AtomicLong drafts = new AtomicLong();
  private volatile Position position = Position.START;
  private volatile long size;

  Snapshots(Path directory) throws IOException {
    file = directory.resolve("snapshot");
    try (var unfinished = Files.newDirectoryStream(directory, "snapshot-*.draft")) {
      for (Path draft : unfinished) {
        Files.delete(draft);
      }
    }
    if (Files.exists(file)) {
      verify(file);
      note();
    }
  }

  /** Where the snapshot stands, or the start if there is none. */
  public Position position() {
    return position;
  }

  public long sizeBytes() {
    return size;
  }

  public @Nullable Snapshot open() throws IOException {
    return position.equals(Position.START) ? null : new Snapshot(file);
  }

  /** A name for a draft. The caller publishes or deletes what it writes there. */
  public Path newDraft() {
    return file.resolveSibling("snapshot-" + drafts.incrementAndGet() + ".draft");
  }

  public void write(Path draft, Position at, ReplicatedLog.Frozen state) throws IOException {
    Snapshot.writeDraft(draft, at, state);
  }

  /** Checks a draft that was copied from a peer. */
  public void verify(Path draft) throws IOException {
    try (var snapshot = new Snapshot(draft)) {
      snapshot.verify();
    }
  }

  /** Makes a synced draft the snapshot. */
  public synchronized void publish(Path draft) throws IOException {
    DurableFile.rename(draft, file);
    note();
  }

  Path file() {
    return file;
  }

  private void note() throws IOException {
    try (var snapshot = new Snapshot(file)) {
      size = snapshot.size();
      position = snapshot.position();
    }
  }
}
