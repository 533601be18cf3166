package latchkey.audit.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import latchkey.audit.DamagedException;
import latchkey.audit.Key;
import latchkey.audit.Page;
import latchkey.audit.columns.Selection;

/**
 * A file with no index of keys: a plain one, or a segment that has not ended.
 *
 * @param checksums by offset, of the plain pages for which they are known
 */
record UnindexedPages(
    FileChannel file,
    List<Page> pages,
    Map<Long, Long> checksums,
    Encoding encoding,
    PageKeys known)
    implements Pages {
  /** Takes the lines of one page, and where they start. */
  interface Visitor {
    void visit(long offset, String lines) throws IOException;
  }

  /** Cuts the start of a file into pages. Each byte is one character, so none is changed. */
  static void cut(FileChannel file, long end, Visitor visitor) throws IOException {
    int size = Page.BYTES;
    for (long offset = 0; offset < end; ) {
      int length = (int) Math.min(size, end - offset);
      String text = new String(Pages.readAt(file, offset, length), ISO_8859_1);
      int whole = offset + length == end ? length : text.lastIndexOf('\n') + 1;
      if (whole > 0) {
        visitor.visit(offset, text.substring(0, whole));
      }
      offset += whole;
      size = whole > 0 ? Page.BYTES : 2 * size;
    }
  }

  static DamagedException changedFrom(long offset) {
    return new DamagedException("the lines from byte " + offset + " have changed");
  }

  @Override
  public List<Page> all() {
    return pages;
  }

  @Override
  public List<Page> with(List<Key> keys) {
    return keys.isEmpty() ? pages : pages.stream().filter(it -> known.mayHave(it, keys)).toList();
  }

  @Override
  public void learn(Page page, byte[] lines) {
    known.learn(page, lines);
  }

  @Override
  public byte[] read(Page page) throws IOException {
    if (encoding == Encoding.COLUMNS) {
      return new Selection(columns(page)).lines();
    }
    if (encoding == Encoding.FRAMES) {
      return Frames.read(file, page.offset(), page.length(), false);
    }
    byte[] lines = Pages.readAt(file, page.offset(), page.length());
    var sum = new CRC32C();
    sum.update(lines);
    if (checksums.getOrDefault(page.offset(), sum.getValue()) != sum.getValue()) {
      throw changedFrom(page.offset());
    }
    return lines;
  }

  @Override
  public void check(Page page) throws IOException {
    if (encoding == Encoding.FRAMES) {
      Frames.check(file, page.offset(), page.length(), false);
    } else {
      read(page);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
