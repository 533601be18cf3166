package latchkey.consensus.disk;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.READ;

import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import latchkey.consensus.Position;
import latchkey.linux.DurableFile;

/** The frame of a member's files: four letters, a version, the content, and a CRC-32C of them. */
record FileFormat(String letters, int version) {
  static final int HEADER_BYTES = 8;
  static final int CHECKSUM_BYTES = 4;
  static final int BUFFER_BYTES = 1 << 16;

  /** Writes what lies between a file's header and its checksum. */
  interface Content {
    void writeTo(DataOutputStream out) throws IOException;
  }

  void write(OutputStream sink, int bufferBytes, Content content) throws IOException {
    var checked = new CheckedOutputStream(sink, new CRC32C());
    var out =
        new DataOutputStream(new BufferedOutputStream(checked, bufferBytes)) {
          @Override
          public void close() {
            // The content may close what it is given, but the checksum is still to come.
          }
        };
    out.writeInt(magic());
    out.writeInt(version);
    content.writeTo(out);
    out.flush();
    out.writeInt((int) checked.getChecksum().getValue());
    out.flush();
  }

  /** Writes and syncs a file that is still to be {@linkplain DurableFile#rename renamed}. */
  void writeDraft(Path draft, Content content) throws IOException {
    DurableFile.writeDraft(draft, out -> write(out, BUFFER_BYTES, content));
  }

  /** Checks the frame that takes up this many bytes at the start of a file. */
  void verify(Path file, FileChannel channel, long size) throws IOException {
    if (size < HEADER_BYTES + CHECKSUM_BYTES || channel.size() < size) {
      throw new DamagedFileException(file, "it is cut short");
    }
    ByteBuffer header = read(channel, 0, HEADER_BYTES);
    if (header.getInt() != magic()) {
      throw new DamagedFileException(file, "it does not start with " + letters);
    }
    int found = header.getInt();
    if (found != version) {
      throw new IOException(
          "%s has format version %d, and this release reads version %d. Run the release that wrote it."
              .formatted(file, found, version));
    }
    var checksum = new CRC32C();
    long end = size - CHECKSUM_BYTES;
    for (long at = 0; at < end; at += BUFFER_BYTES) {
      checksum.update(read(channel, at, (int) Math.min(BUFFER_BYTES, end - at)));
    }
    if (read(channel, end, CHECKSUM_BYTES).getInt() != (int) checksum.getValue()) {
      throw new DamagedFileException(file, "its checksum does not match");
    }
  }

  /** The verified content of a small file. */
  DataInput readContent(Path file) throws IOException {
    try (var channel = FileChannel.open(file, READ)) {
      verify(file, channel, channel.size());
      byte[] content = read(channel, HEADER_BYTES, (int) channel.size() - HEADER_BYTES).array();
      return new DataInputStream(new ByteArrayInputStream(content));
    }
  }

  static ByteBuffer read(FileChannel channel, long offset, int length) throws IOException {
    var bytes = ByteBuffer.allocate(length);
    while (bytes.hasRemaining()) {
      if (channel.read(bytes, offset + bytes.position()) < 0) {
        throw new EOFException("the file ends before byte " + (offset + length));
      }
    }
    return bytes.flip();
  }

  static void write(FileChannel channel, long offset, ByteBuffer bytes) throws IOException {
    while (bytes.hasRemaining()) {
      channel.write(bytes, offset + bytes.position());
    }
  }

  static void writePosition(DataOutput out, Position position) throws IOException {
    out.writeLong(position.term());
    out.writeLong(position.index());
  }

  static Position readPosition(DataInput in) throws IOException {
    return new Position(in.readLong(), in.readLong());
  }

  private int magic() {
    return ByteBuffer.wrap(letters.getBytes(US_ASCII)).getInt();
  }
}
