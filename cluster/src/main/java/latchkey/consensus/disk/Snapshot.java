package latchkey.consensus.disk;

import static java.nio.file.StandardOpenOption.READ;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import latchkey.consensus.Position;
import latchkey.consensus.ReplicatedLog;

/** An open snapshot: a position, and the state there. It stays readable after it is replaced. */
public final class Snapshot implements Closeable {
  private static final FileFormat FORMAT = new FileFormat("LKSN", 1);
  private static final int STATE_AT = FileFormat.HEADER_BYTES + 2 * Long.BYTES;

  private final Path file;
  private final FileChannel channel;
  private final long size;

  Snapshot(Path file) throws IOException {
    this.file = file;
    this.channel = FileChannel.open(file, READ);
    this.size = channel.size();
  }

  static void writeDraft(Path draft, Position position, ReplicatedLog.Frozen state)
      throws IOException {
    FORMAT.writeDraft(
        draft,
        out -> {
          FileFormat.writePosition(out, position);
          state.writeTo(out);
        });
  }

  /** Reads the whole file to check it. */
  public void verify() throws IOException {
    FORMAT.verify(file, channel, size);
  }

  public Position position() throws IOException {
    ByteBuffer bytes = FileFormat.read(channel, FileFormat.HEADER_BYTES, 2 * Long.BYTES);
    return new Position(bytes.getLong(), bytes.getLong());
  }

  /** A piece of the file, for a peer to copy. Empty at the end. */
  public byte[] piece(long offset, int maxBytes) throws IOException {
    return FileFormat.read(channel, offset, Math.clamp(size - offset, 0, maxBytes)).array();
  }

  /** The state, exactly as it was written. */
  public InputStream state() {
    return new BufferedInputStream(new State(), FileFormat.BUFFER_BYTES);
  }

  long size() {
    return size;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private final class State extends InputStream {
    private long offset = STATE_AT;

    @Override
    public int read() throws IOException {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] into, int from, int length) throws IOException {
      int wanted = (int) Math.min(length, size - FileFormat.CHECKSUM_BYTES - offset);
      int got = wanted == 0 ? -1 : channel.read(ByteBuffer.wrap(into, from, wanted), offset);
      offset += Math.max(got, 0);
      return got;
    }
  }
}
