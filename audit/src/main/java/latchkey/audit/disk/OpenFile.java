package latchkey.audit.disk;

import static java.nio.file.StandardOpenOption.APPEND;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import java.util.Set;

/**
 * A file that records are added to. Writes and syncs still succeed once somebody has moved, deleted
 * or emptied it, so nothing may be acknowledged until it {@linkplain #isInPlace is seen in place}.
 *
 * @param key what the file system knows it by
 */
record OpenFile(Path path, FileChannel channel, Object key) implements Closeable {
  /** It appends, since a write at an offset would give a file that was emptied its length back. */
  static OpenFile open(Path path, OpenOption creation) throws IOException {
    FileChannel channel =
        FileChannel.open(path, Set.of(creation, APPEND), RotatingFile.PERMISSIONS);
    try {
      return new OpenFile(path, channel, attributesOf(path).fileKey());
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  /** Whether its name still leads to it, and it has this length. */
  boolean isInPlace(long length) throws IOException {
    try {
      BasicFileAttributes named = attributesOf(path);
      return Objects.equals(named.fileKey(), key) && named.size() == length;
    } catch (NoSuchFileException gone) {
      return false;
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private static BasicFileAttributes attributesOf(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class);
  }
}
