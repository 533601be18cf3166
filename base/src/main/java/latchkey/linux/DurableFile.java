package latchkey.linux;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;

/**
 * Changes to files that outlive a power loss once the call has returned. A loss before then leaves
 * the old file or the new one, and never a part of either.
 */
public final class DurableFile {
  /** Bytes that are made as they are written. */
  public interface Content {
    void writeTo(OutputStream out) throws IOException;
  }

  private DurableFile() {}

  /** Gives the file this text. One caller at a time may do so. */
  public static void replace(Path file, String text) throws IOException {
    Path draft = file.resolveSibling(file.getFileName() + ".draft");
    replace(file, draft, out -> out.write(text.getBytes(UTF_8)));
  }

  /** Replaces the file by way of a draft in the same folder, which is gone afterwards. */
  public static void replace(Path file, Path draft, Content content) throws IOException {
    try {
      writeDraft(draft, content);
      rename(draft, file);
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  /** Writes and syncs a file that is still to be {@linkplain #rename renamed}. */
  public static void writeDraft(Path draft, Content content) throws IOException {
    try (var channel = FileChannel.open(draft, CREATE, WRITE, TRUNCATE_EXISTING)) {
      content.writeTo(new SyncedInSteps(channel));
      Syncs.force(channel, false);
    }
  }

  /** Gives a synced file another name in its folder. */
  public static void rename(Path from, Path to) throws IOException {
    Files.move(from, to, ATOMIC_MOVE);
    syncName(to);
  }

  /** Creates the folder, and any that are missing above it. */
  public static Path createFolder(Path folder, FileAttribute<?>... attributes) throws IOException {
    Path parent = folder.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(folder)) {
      createFolder(parent, attributes);
      Files.createDirectories(folder, attributes);
      syncName(folder);
    }
    return folder;
  }

  /** Makes it durable that the file exists, or that it does not. */
  public static void syncName(Path file) throws IOException {
    try (var folder = FileChannel.open(file.toAbsolutePath().resolveSibling("."), READ)) {
      Syncs.force(folder, true);
    }
  }

  /** One sync of a whole large file would hold up every other sync on its disk meanwhile. */
  private static final class SyncedInSteps extends FilterOutputStream {
    private static final int STEP_BYTES = 512 << 10;

    private final FileChannel channel;
    private long unsynced;

    SyncedInSteps(FileChannel channel) {
      super(Channels.newOutputStream(channel));
      this.channel = channel;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      out.write(bytes, offset, length);
      unsynced += length;
      if (unsynced >= STEP_BYTES) {
        unsynced = 0;
        Syncs.force(channel, false);
      }
    }
  }
}
