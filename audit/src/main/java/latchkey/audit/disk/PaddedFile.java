package latchkey.audit.disk;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import latchkey.linux.DurableFile;
import latchkey.linux.Syncs;

/**
 * A new file that takes many small syncs, and keeps zeros ahead of its end. A sync then seldom has
 * to write the file's size too, which halves its time and its CPU. For one thread at a time.
 */
final class PaddedFile implements Closeable {
  private static final int PAGES_AHEAD = 16;

  /** Linux would take a larger write as one page of its cache, and each sync would go over it. */
  private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(4096).asReadOnlyBuffer();

  private final Path path;
  private final FileChannel channel;
  private long length;
  private long paddedLength;

  PaddedFile(Path path) throws IOException {
    this.path = path;
    channel = FileChannel.open(path, Set.of(CREATE_NEW, WRITE), RotatingFile.PERMISSIONS);
  }

  Path path() {
    return path;
  }

  /** Without the zeros. */
  long length() {
    return length;
  }

  /** Returns once the bytes are durable. After a failure, add no more. */
  void append(ByteBuffer bytes) throws IOException {
    if (length == 0) {
      DurableFile.syncName(path);
    }
    length = write(bytes, length);
    if (length > paddedLength) {
      paddedLength = length;
      for (int page = 0; page < PAGES_AHEAD; page++) {
        paddedLength = write(ZEROS.duplicate(), paddedLength);
      }
    }
    Syncs.force(channel, false);
    // Asking for its attributes would make Linux renew its times, and sync them, at each write.
    if (!Files.isWritable(path)) {
      throw new IOException(path + " has been taken away");
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private long write(ByteBuffer bytes, long from) throws IOException {
    long at = from;
    while (bytes.hasRemaining()) {
      at += channel.write(bytes, at);
    }
    return at;
  }
}
