package latchkey.audit.disk;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.List;
import latchkey.audit.Key;
import latchkey.audit.Page;
import latchkey.audit.columns.ColumnPage;

/** A file of records that is open for reading. Several threads may read pages at once. */
interface Pages extends Closeable {
  /** Every page that has all these keys, and perhaps others. Their ranges may be left out. */
  List<Page> with(List<Key> keys) throws IOException;

  /** In the file's order, with their ranges. */
  List<Page> all() throws IOException;

  FileChannel file();

  Encoding encoding();

  /** Only for {@link Encoding#COLUMNS}. */
  default ColumnPage columns(Page page) throws IOException {
    return new ColumnPage((offset, length) -> readAt(file(), page.offset() + offset, length));
  }

  /** The page's lines. */
  byte[] read(Page page) throws IOException;

  /** Throws what {@link #read} would. */
  default void check(Page page) throws IOException {
    read(page);
  }

  /** Takes the lines of a page that was read for its keys, so that {@link #with} can do better. */
  default void learn(Page page, byte[] lines) {}

  static byte[] readAt(FileChannel file, long offset, int length) throws IOException {
    var bytes = ByteBuffer.allocate(length);
    while (bytes.hasRemaining()) {
      if (file.read(bytes, offset + bytes.position()) < 0) {
        throw new EOFException("the file has been cut short");
      }
    }
    return bytes.array();
  }
}
